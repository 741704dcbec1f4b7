"""A rollback commits only on holders from which the clinics can download."""

import asyncio
import contextlib
import itertools
from types import MappingProxyType, SimpleNamespace

import pytest

from peermoe.coordinator.conversions import ConversionCalls
from peermoe.coordinator.core.events import Recorded, ReleaseRequested, RollbackRequested
from peermoe.coordinator.release_api import ReleaseApi
from peermoe.data.links import Link
from peermoe.http_api.operations import TOKEN_KEY
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network


@contextlib.contextmanager
def open_released_network():
    """Yield the network, and the three clinics that have the only copies of a version of the release."""
    with open_network(0, 10, 4, links=[Link(100, 100, True)] * 10) as network:
        node, context = find_active(network), network.get_context()
        node.process.run_function(node.service.get_core().send_event, ReleaseRequested("reviewed"))
        digest = context.state.get_head(0).blob_digest
        for _ in range(12):
            network.run_round()
        network.advance_time(70)
        holders = sorted(context.holdings.find_digest_holders(0, digest))
        assert len(holders) == 3
        yield network, holders


class OperatorRequest(dict):
    headers = MappingProxyType({})


def request_rollback(network):
    """Return the refusal's code, or None after a commit."""
    node = find_active(network)
    request = OperatorRequest({TOKEN_KEY: SimpleNamespace(name="admin")})
    coroutine = ReleaseApi(node.service)._commit_rollback(
        request, "reviewed", node.process.run_function(ConversionCalls, node.service)
    )
    task = node.process.run_function(asyncio.create_task, coroutine)
    network.run_until(task.done)
    network.advance_time(20)
    return task.exception() and task.exception().code


def block_peer_links(network, names, duration_s=1000):
    world = network.world
    for name in names:
        for other in network.clinics.keys() - {name}:
            world.blocked_until[name, other] = world.blocked_until[other, name] = world.now + duration_s


def isolate_clinics(network, names, duration_s=1000):
    block_peer_links(network, names, duration_s)
    network.run_round()
    network.run_until(lambda: network.get_context().fleet.isolated_names == set(names))


def list_restoring_clinics(network, excluded):
    clinics = network.clinics.items()
    return [name for name, node in clinics if name not in excluded and node.service.model.is_rolling_back]


@pytest.mark.parametrize("is_paused", [False, True], ids=["isolated", "paused"])
def test_a_rollback_is_refused_while_all_holders_are_unreachable(is_paused):
    with open_released_network() as (network, holders):
        if is_paused:
            network.pause_clinics(holders, 1000)
        else:
            isolate_clinics(network, holders)
        assert request_rollback(network) == "peers_unreachable"
        assert list_restoring_clinics(network, holders) == []


@pytest.mark.parametrize("are_linked", [False, True])
def test_a_rollback_is_refused_if_all_holders_were_cut_off_since_the_last_round(are_linked):
    with open_released_network() as (network, holders):
        block_peer_links(network, holders)
        for link in itertools.permutations(holders, 2) if are_linked else ():
            del network.world.blocked_until[link]
        assert request_rollback(network) == "peers_unreachable"
        assert list_restoring_clinics(network, holders) == []


def test_a_rollback_commits_if_one_holder_was_cut_off_since_the_last_round():
    with open_released_network() as (network, holders):
        block_peer_links(network, holders[:1])
        assert request_rollback(network) is None
        assert list_restoring_clinics(network, holders[:1]) == []


def test_a_rollback_replaces_one_isolated_holder():
    with open_released_network() as (network, holders):
        isolate_clinics(network, holders[:1])
        assert request_rollback(network) is None
        assert holders[0] not in network.get_context().state.get_head(0).holders[:2]
        assert list_restoring_clinics(network, holders[:1]) == []


def test_the_copy_that_replaces_an_isolated_holder_is_kept_for_the_next_attempt():
    with open_released_network() as (network, holders):
        isolate_clinics(network, holders[:2])
        node = find_active(network)
        send_event = node.service.get_core().send_event
        assert node.process.run_function(send_event, RollbackRequested("reviewed")) == []
        network.advance_time(20)
        effects = node.process.run_function(send_event, RollbackRequested("reviewed"))
        assert list(map(type, effects)) == [Recorded]


def test_a_rollback_commits_once_holders_without_tokens_are_reachable_again():
    with open_released_network() as (network, holders):
        isolate_clinics(network, holders, duration_s=100)
        limiters = {node: node.service.endpoint.link.limiter for node in network.list_nodes()}

        def spend_spare_tokens():
            for node, limiter in limiters.items():
                node.process.run_function(limiter.charge_bytes, max(limiter.count_spare_tokens(), 0))

        network.inject_faults = spend_spare_tokens
        network.advance_time(max(network.world.blocked_until.values()) - network.world.now + 45)
        assert network.get_context().fleet.isolated_names == set()
        assert request_rollback(network) is None


def test_a_rollback_stops_no_clinic_if_two_holders_are_cut_off_at_the_commit():
    with open_released_network() as (network, _):
        state, blocked = network.get_context().state, []

        def block_named_holders():
            if state.lineages[0].min_base_version and not blocked:
                blocked.extend(state.get_head(0).holders[:2])
                block_peer_links(network, blocked)

        network.inject_faults = block_named_holders
        assert request_rollback(network) is None
        assert len(blocked) == 2
        assert list_restoring_clinics(network, blocked) == []
