"""Lineages with several groups, whose batches are sealed and opened before the last author has saved."""

from collections import Counter

import pytest

from peermoe.blobs.plan import ROOT_COUNT
from peermoe.blobs.reducer import Reducer
from peermoe.coordinator.core import batches, placement
from peermoe.coordinator.core.merges import MergeTracker
from peermoe.model.synthetic import SyntheticTrainer
from tests.deterministic.hourly_network import open_network
from tests.deterministic.system_schedule import SystemSchedule, run_system_schedule


@pytest.fixture
def counts(monkeypatch):
    """Groups have four members. Counts the early requests, and the sums that a plan still needs."""
    monkeypatch.setattr(placement, "_MAX_GROUP_SIZE", 4)
    monkeypatch.setattr(batches, "_MIN_SEPARATE_CLINIC_COUNT", 3)
    monkeypatch.setattr(batches, "_MAX_VARIANT_SIZE", 3)
    counts = Counter()
    for name in ("_add_early_batches", "_obtain_child"):

        def count_call(*arguments, name=name, original=getattr(Reducer, name)):  # noqa: B008
            counts[name] += 1
            return original(*arguments)

        monkeypatch.setattr(Reducer, name, count_call)
    return counts


def test_roots_need_only_the_last_group_after_the_last_save(counts):
    with open_network(0, 20, 1) as network:
        network.throttle_node(network.list_plain_clinics()[0], 3, ["trainer"])
        counts.clear()
        assert network.run_round().inclusion == 1
    assert counts["_add_early_batches"] >= 3 * ROOT_COUNT
    assert counts["_obtain_child"] == ROOT_COUNT


@pytest.mark.parametrize("factor", [0.1, 10])
def test_early_seals_keep_the_coefficients_if_other_counts_were_announced(counts, monkeypatch, factor):
    select_experts, commit_merge, sums = SyntheticTrainer.select_experts, MergeTracker._commit_merge, []

    def announce_counts(*arguments):
        return {expert: round(factor * count) for expert, count in select_experts(*arguments).items()}

    def record_sum(tracker, merge, *arguments):
        sums.append(sum(term.coefficient for term in merge.attempt.terms))
        commit_merge(tracker, merge, *arguments)

    monkeypatch.setattr(SyntheticTrainer, "select_experts", announce_counts)
    for max_group_count in (0, 5):
        monkeypatch.setattr(batches, "_MAX_EARLY_GROUP_COUNT", max_group_count)
        with open_network(0, 20, 1) as network, monkeypatch.context() as patch:
            patch.setattr(MergeTracker, "_commit_merge", record_sum)
            counts.clear()
            assert network.run_round().inclusion == 1
        assert bool(counts["_add_early_batches"]) == bool(max_group_count)
    expected_sum, early_sum = sums
    assert early_sum == pytest.approx(expected_sum, rel=0.01)


def test_random_faults_keep_the_promises(counts, monkeypatch):
    monkeypatch.setattr(SystemSchedule, "CLINIC_COUNTS", (12,))
    for seed in range(4):
        run_system_schedule(seed, variant="masked")
    assert counts["_add_early_batches"]
