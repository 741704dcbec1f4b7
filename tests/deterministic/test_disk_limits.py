"""Merges continue while the retention window shrinks to fit `disk_limit_mb`."""

from unittest import mock

from msgspec.structs import replace

from peermoe.coordinator.core.merges import MergeTracker
from peermoe.data.links import assign_links
from peermoe.enrolment.genesis import ModelSettings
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


def count_merged_contributions(limit_bytes, clinic_count=8, links=None):
    """Return one count for each round. By default, the heads and the release take 5,300 bytes a holder."""
    with open_network(0, clinic_count, 8, links=links) as network:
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


def test_every_round_merges_while_heads_and_releases_take_two_thirds_of_the_limits():
    # The first round's refusals shorten the window, and its contributions enter the second.
    assert all(count_merged_contributions(8000)[1:])


def test_merges_of_large_experts_continue_at_a_low_limit():
    options = {"expert_count": 4, "used_expert_count": 4, "experts_per_round": 4, "row_count": 128}
    settings = ModelSettings(model="synthetic", expert_bytes=1 << 18, encoding="int4", options=options)
    link = next(link for link in assign_links("reference", 8, 0) if link.inbound)
    with mock.patch("tests.deterministic.hourly_network.ModelSettings", return_value=settings):
        merged_counts = count_merged_contributions(2_250_000, 5, 5 * [link])
    assert sum(merged_counts[5:]) >= 20
