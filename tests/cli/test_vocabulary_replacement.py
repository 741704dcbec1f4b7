"""`model replace --vocabulary` on a network whose spec this release would not create."""

from unittest import mock

import msgspec

from peermoe.cli import model as commands
from peermoe.ledger.records import ModelDescription
from peermoe.model.conversion import keeps_encoding
from peermoe.model.protocol import SHARED
from peermoe.model.registry import create_spec


def test_new_vocabulary_keeps_the_weights_of_the_first_releases_gate(tmp_path):
    old = create_spec("builtin", "12345")
    del old.shared_shapes["word_frequencies"]
    current = mock.Mock(model=ModelDescription(old, {SHARED: "digest"}))
    (path := tmp_path / "words.txt").write_text("cardarr\n")
    with (
        mock.patch.object(commands, "_fetch_model", return_value=current),
        mock.patch.object(commands, "_change_model") as change_model,
    ):
        commands.replace_model(vocabulary=str(path))
    new = change_model.call_args.args[2]
    assert new.spec.vocabulary.additions == ("cardarr",)
    assert keeps_encoding(old, new.spec, SHARED)
    assert msgspec.structs.replace(new, spec=old) == current.model
