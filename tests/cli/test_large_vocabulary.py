"""A model change sends the model's description, with its whole vocabulary."""

import itertools
import string

from tests.support.cluster import LocalCluster
from tests.support.commands import run_peermoe


def test_model_with_a_vocabulary_of_the_maximum_size_can_be_changed(tmp_path):
    # Short words take the most bytes of JSON for the file's 256 KiB.
    words = itertools.islice(itertools.product(string.ascii_lowercase, repeat=4), (256 << 10) // 5)
    (tmp_path / "words.txt").write_text("\n".join(map("".join, words)))
    arguments = ("--vocabulary", tmp_path / "words.txt", "--round-interval", 10)
    with LocalCluster(tmp_path, *arguments, clinic_count=3, note_limit=40) as cluster:
        run_peermoe("model", "set", "routed_precision=0.75", "--cluster", cluster.manifest_file)
        assert len(cluster.read_ledger("model_replaced")) == 1
