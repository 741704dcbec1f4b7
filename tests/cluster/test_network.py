"""The options with which a stored local network may resume."""

from types import SimpleNamespace

import pytest

from peermoe.enrolment.genesis import ModelSettings, create_genesis, write_genesis
from peermoe.errors import InputError
from peermoe.testing.cluster.network import NetworkFiles, StoredNetwork, check_resumption


def test_option_that_an_earlier_release_lacked_is_a_mismatch_only_if_it_is_given(tmp_path):
    files, genesis = NetworkFiles(tmp_path), create_genesis("local", ModelSettings(), {})
    del genesis.model.options["reveal_single_note_terms"]
    write_genesis(files.genesis_file, genesis)
    stored = StoredNetwork(settings=ModelSettings(), witness_hosts={})
    options = SimpleNamespace(state_directory=tmp_path, clinics=[], declarations=(), text_columns=())

    check_resumption(files, stored, ModelSettings(options={"bigrams": True}), options)
    for name, value in (("bigrams", False), ("reveal_single_note_terms", True)):
        with pytest.raises(InputError, match=name):
            check_resumption(files, stored, ModelSettings(options={name: value}), options)
