"""The ledger's history after compaction. It is the longest schedule, so it starts first."""

import sqlite3
from contextlib import closing
from pathlib import Path

from benchmarks.faults.directed import register_schedule
from peermoe.ledger.log import SEGMENT_BYTES, compute_segment_bytes
from tests.support.commands import wait_until

PADDING_TIMEOUT_S = 120


def count_segments(network, name):
    path = Path(network.nodes[name].state_directory, "witness.sqlite")
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
        return database.execute("SELECT count(*) FROM segments").fetchone()[0]


@register_schedule(interval_s=0)
def lose_disks_after_compaction(network):
    """History that survives only in the witnesses' segments is served whole, and still yields receipts."""
    author, hosts = network.outbound_names[0], network.witness_host_names
    tracer = network.save_tracer(author, 17)
    with network.open_rounds():
        network.read_base(author, 17, 1)
    for _ in range(10):
        network.commit_version(author, 17)
    # The segments must hold 8 MB of records, and each of these rollbacks adds one for every lineage.
    network.pause_training()
    network.call_coordinator("POST", "/v1/releases", {"name": "padding"})
    network.resume_training()

    segment_count = SEGMENT_BYTES / compute_segment_bytes(len(network.clinic_names))

    def is_compacted():
        for _ in range(20):
            network.call_coordinator("POST", "/v1/rollbacks", {"release": "padding"})
        network.wait_for_rounds(1)
        return all(count_segments(network, name) >= segment_count for name in hosts)

    wait_until(is_compacted, PADDING_TIMEOUT_S, "8 MB in segments on every witness")
    network.wait_for_repair()
    network.wipe_nodes(hosts[0], *network.coordinator_names)
    assert network.resolve_tracer(tracer, network.outbound_names[1]) == 200
