"""Twelve clinics are split 5/7 between peers, while all of them reach the coordinator."""

import contextlib
import random

import pytest

from peermoe.data.links import Link
from peermoe.model.aggregation import MIN_TERM_COUNT
from tests.deterministic.hourly_network import open_network

ROUND_COUNT = 5


@contextlib.contextmanager
def open_partitioned_network(seed, fault_delay_s):
    """Yield the network some rounds after the split, and the smaller side."""
    with open_network(seed, 12, 8, links=[Link(100, 100, True)] * 12) as network:
        minority, world = set(random.Random(seed).sample(sorted(network.clinics), 5)), network.world

        def split_network(_):
            for name in minority:
                for other in network.clinics.keys() - minority:
                    world.blocked_until[name, other] = world.blocked_until[other, name] = world.now + 200
            return ()

        network.run_round(split_network, fault_delay_s)
        for _ in range(ROUND_COUNT):
            network.advance_time(10)
            network.run_round()
        assert network.get_context().fleet.isolated_names == minority
        yield network, minority


def find_head_holders(context, expert):
    return context.holdings.find_digest_holders(expert, context.state.get_head(expert).blob_digest)


@pytest.mark.parametrize(("seed", "fault_delay_s"), [(0, 0.0), (4, 0.0), (5, None), (15, None)])
def test_each_expert_merges_on_the_side_that_has_its_head(seed, fault_delay_s):
    with open_partitioned_network(seed, fault_delay_s) as (network, minority):
        context = network.get_context()
        for result in network.find_result(context.state.round_number).lineages:
            if find_head_holders(context, result.lineage) <= minority:
                pending = context.state.lineages[result.lineage].pending
                authors = {key.split(":")[0] for key, item in pending.items() if minority & {*item.holders}}
                # A split before the round keeps the shared parts from that side's trainers, so that the few
                # who have them may be too few for a batch.
                assert len(authors) < (MIN_TERM_COUNT if fault_delay_s is None else 1)
                assert pending or fault_delay_s is None
            else:
                assert result.merged_count == 7
        network.advance_time(200)
        for _ in range(2):
            times = network.run_round()
        assert times.inclusion == 1
        assert not any(chain.pending for chain in context.state.lineages.values())


def test_authors_on_the_smaller_side_get_holders_on_that_side():
    with open_partitioned_network(0, 0.0) as (network, minority):
        context, author = network.get_context(), min(minority)
        context.fleet.unreachable_peers[author] = tuple(network.clinics.keys() - minority)
        assert {peer.name for peer in context.placement.rank_holders(author, 0)} == minority - {author}
