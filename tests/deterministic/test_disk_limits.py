"""Merges continue within the capacities that `disk_limit_mb` declares."""

import pytest
from msgspec.structs import replace

from peermoe.coordinator.core.events import ReleaseDeletionRequested
from peermoe.data.links import assign_links
from peermoe.enrolment.genesis import ModelSettings
from peermoe.errors import InputError
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.support.sweeps import mark_exhaustive

UNMASKED = ModelSettings(model="synthetic", expert_bytes=280, options={"expert_count": 8}, masking=False)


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
            assert context.state.retention_limit < context.state.genesis.retained_versions
            for _ in range(10):
                run_checked_round(network)
                unmerged_counts.append(sum(len(chain.pending) for chain in context.state.lineages.values()))
                network.advance_time(2)
        assert not context.fleet.problem_counts
        for name in names:
            restart_with_limit(network, name, 1e9)
        assert context.state.retention_limit is None
    return unmerged_counts


@pytest.mark.parametrize("seed", mark_exhaustive([0, 5], excluding=[5]))
def test_every_round_merges_its_saved_contributions_at_the_disk_limit(seed):
    assert not any(count_unmerged_contributions(seed))


def count_merged_contributions(limit_bytes, clinic_count=8, seed=0, **options):
    """Return one count for each round. By default, the heads and the release take 5,700 bytes a holder."""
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


def test_every_round_completes_a_batch_if_only_one_fits():
    assert all(count_merged_contributions(12_000))


@pytest.mark.parametrize(
    ("limit_bytes", "seed"),
    mark_exhaustive([(8000, 11), (7400, 0), (7400, 3), (7400, 4)], excluding=[(8000, 11)]),
)
def test_every_round_merges_while_heads_and_releases_leave_room_for_one_merge(limit_bytes, seed):
    assert all(count_merged_contributions(limit_bytes, seed=seed, settings=UNMASKED)[1:])


def test_merges_resume_once_the_releases_that_fill_the_limits_are_deleted():
    with open_network(0, 8, 8, settings=UNMASKED) as network:
        context, active = network.get_context(), find_active(network)
        for name in sorted(context.fleet.inbound_names):
            restart_with_limit(network, name, 6400)
        assert network.run_round().inclusion == 0
        for name in list(context.state.releases.by_name):
            active.process.run_function(active.service.get_core().send_event, ReleaseDeletionRequested(name))
        network.advance_time(5)
        network.run_round()
        assert any(item.merged_count for item in network.find_result(context.state.round_number).lineages)


def test_limit_below_one_merge_is_refused_at_start():
    with (
        open_network(0, 3, 8) as network,
        pytest.raises(InputError, match=r"is 0.002, but .* takes 0.00\d; raise"),
    ):
        restart_with_limit(network, "clinic-0", 2000)


def test_merges_of_large_experts_continue_at_a_low_limit():
    options = {"expert_count": 4, "used_expert_count": 4, "experts_per_round": 4, "row_count": 128}
    settings = ModelSettings(model="synthetic", expert_bytes=1 << 18, encoding="int4", options=options)
    link = next(link for link in assign_links("reference", 8, 0) if link.inbound)
    merged_counts = count_merged_contributions(2_250_000, 5, links=5 * [link], settings=settings)
    assert sum(merged_counts[5:]) >= 20
