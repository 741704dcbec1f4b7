"""Merges continue while the retention window shrinks to fit `disk_limit_mb`."""

from msgspec.structs import replace

from peermoe.data.links import assign_links
from peermoe.enrolment.genesis import ModelSettings
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network


def restart_with_limit(network, name, limit_bytes):
    clinic = network.clinics[name]
    clinic.config = replace(clinic.config, disk_limit_mb=limit_bytes / 1e6)
    clinic.start_process(clinic.stop_process())
    network.advance_time(5)


def run_checked_round(network):
    """Only late work, which is saved after its lineage's merge has started, may stay unmerged."""
    state, merges = (
        network.get_context().state,
        find_active(network).service.get_core().view._scheduler.merges,
    )
    start_sequences, previous_sequence = {}, state.sequence

    def record_merge_starts():
        nonlocal previous_sequence
        for lineage in merges.list_merging_lineages():
            start_sequences.setdefault(lineage, previous_sequence)
        previous_sequence = state.sequence

    network.inject_faults = record_merge_starts
    assert network.run_round().inclusion > 0
    for result in network.find_result(state.round_number).lineages:
        assert not (result.deferral and state.lineages[result.lineage].pending)
    for lineage, chain in state.lineages.items():
        assert all(
            item.sequence > start_sequences.get(lineage, state.sequence) for item in chain.pending.values()
        )


def count_unmerged_contributions(seed=0):
    """Return one count for each round."""
    unmerged_counts = []
    with open_network(seed, 8, 8) as network:
        context, limit_bytes = network.get_context(), 25_000
        names = sorted(context.fleet.inbound_names)
        for restarted_names in (names, names[:1]):
            for name in restarted_names:
                restart_with_limit(network, name, limit_bytes)
            assert context.state.retention_limit is None
            for _ in range(10):
                run_checked_round(network)
                unmerged_counts.append(sum(len(chain.pending) for chain in context.state.lineages.values()))
                network.advance_time(2)
            assert context.state.retention_limit < context.state.genesis.retained_versions
    return unmerged_counts


def test_every_round_merges_its_saved_contributions_at_the_disk_limit():
    assert not any(count_unmerged_contributions())


def count_merged_contributions(limit_bytes, clinic_count=8, seed=0, **options):
    """Return one count for each round. By default, the heads and the release take 5,300 bytes a holder."""
    with open_network(seed, clinic_count, 8, **options) as network:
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


def test_merges_of_large_experts_continue_at_a_low_limit():
    options = {"expert_count": 4, "used_expert_count": 4, "experts_per_round": 4, "row_count": 128}
    settings = ModelSettings(model="synthetic", expert_bytes=1 << 18, encoding="int4", options=options)
    link = next(link for link in assign_links("reference", 8, 0) if link.inbound)
    merged_counts = count_merged_contributions(2_250_000, 5, links=5 * [link], settings=settings)
    assert sum(merged_counts[5:]) >= 20
