"""Merges continue while the retention window shrinks to fit `disk_limit_mb`."""

from msgspec.structs import replace

from peermoe.coordinator.core.merges import MergeTracker
from tests.deterministic.hourly_network import open_network


def restart_with_limit(network, name, limit_bytes):
    clinic = network.clinics[name]
    clinic.config = replace(clinic.config, disk_limit_mb=limit_bytes / 1e6)
    clinic.start_process(clinic.stop_process())
    network.advance_time(5)


def test_every_round_merges_its_saved_contributions_at_the_disk_limit(monkeypatch):
    """A contribution that is saved after its lineage's last plan is late work, and enters the next round."""
    planned_sequences, start_merge = {}, MergeTracker.start_merge

    def record_plan(tracker, lineage, *arguments):
        planned_sequences[lineage] = context.state.sequence
        start_merge(tracker, lineage, *arguments)

    with open_network(0, 8, 8) as network:
        context, limit_bytes = network.get_context(), 25_000
        monkeypatch.setattr(MergeTracker, "start_merge", record_plan)
        names = sorted(context.fleet.inbound_names)
        for restarted_names in (names, names[:1]):
            for name in restarted_names:
                restart_with_limit(network, name, limit_bytes)
            assert context.state.retention_limit is None
            for _ in range(10):
                assert network.run_round().inclusion > 0
                for lineage, chain in context.state.lineages.items():
                    planned_sequence = planned_sequences.pop(lineage, context.state.sequence)
                    assert all(pending.sequence > planned_sequence for pending in chain.pending.values())
                network.advance_time(2)
            assert context.state.retention_limit < context.state.genesis.retained_versions


def count_merged_contributions(limit_bytes):
    """Return one count for each round. Two copies of the heads and the release take 5,300 bytes a holder."""
    with open_network(0, 8, 8) as network:
        context, merged_counts = network.get_context(), []
        for name in sorted(context.fleet.inbound_names):
            restart_with_limit(network, name, limit_bytes)
        for _ in range(10):
            network.run_round()
            result = network.find_result(context.state.round_number)
            merged_counts.append(sum(lineage.merged_count for lineage in result.lineages))
            network.advance_time(2)
        assert context.state.retention_limit == 0
        return merged_counts


def test_unmerged_contributions_leave_space_for_their_merges():
    assert sum(count_merged_contributions(12_000)[5:]) > 0
