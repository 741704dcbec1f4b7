"""Reads and exports in a network with two cohorts of an expert, on the virtual clock."""

import asyncio
import contextlib

import msgspec
import pytest

from peermoe.errors import RefusalError
from peermoe.matching.protocol import Split
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.deterministic.test_background_moves import ScriptedMatcher
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def get_view(network):
    return find_active(network).service.get_core().view


@pytest.fixture
def network():
    """Between rounds. Six of its ten clinics have left the root lineage of expert 0."""
    matcher = ScriptedMatcher()
    with open_network(0, 10, 4, matcher=matcher) as network:
        names = sorted(network.clinics, key=network.list_plain_clinics().__contains__)
        network.split_names, network.root_names = names[:6], names[6:]
        matcher.changes = [Split(0, 0, network.split_names)]
        for _ in range(2):
            network.run_round()
        network.advance_time(3)
        yield network


def read_version(network, name, min_version):
    """Repeat a prediction's check as the client does, and return the version that would answer."""

    async def retry_check():
        while True:
            with contextlib.suppress(RefusalError):
                return (await latest.select_bundle({0: min_version})).versions[0]
            await asyncio.sleep(0.5)

    node = network.clinics[name]
    latest, task = node.service.latest, node.process.run_function(node.tasks.start_task, retry_check())
    network.run_until(task.done, 20)
    return task.result()


def restart_coordinators(network, live_count):
    for node in network.coordinators:
        node.start_process(node.stop_process())
    network.run_until(
        lambda: find_active(network) and get_view(network).count_live_clinics()[0] == live_count
    )
    network.advance_time(5)


def test_client_fails_over_between_cohorts_and_never_sees_a_lower_version(network):
    names, version = [network.split_names[0], network.root_names[0]], 0
    digests = {name: read_version(network, name, 0).digest for name in names}
    assert len(set(digests.values())) == 2
    for name in names * 3:
        served = read_version(network, name, version)
        assert (served.digest, served.version >= version) == (digests[name], True)
        version = served.version
    assert network.run_round().inclusion == 1


@mark_known_bug("Failover across cohorts needs the coordinator")
def test_client_fails_over_between_cohorts_without_a_coordinator(network):
    versions = {name: read_version(network, name, 0).version for name in network.clinics}
    assert len(set(versions.values())) == 2
    for node in network.coordinators:
        node.stop_process()
    with expect_known_bug():
        read_version(network, min(versions, key=versions.get), max(versions.values()))


def test_version_that_does_not_exist_adds_no_record(network):
    sequence = get_view(network).state.sequence
    with pytest.raises(AssertionError):
        read_version(network, network.root_names[0], 1000)
    assert get_view(network).state.sequence == sequence


@pytest.mark.parametrize("restarts_clinics", [False, True])
def test_export_takes_the_largest_cohort_after_a_coordinator_restart(network, restarts_clinics):
    name = network.root_names[0]
    expected = get_view(network).state.get_lineage(network.split_names[0], 0)
    for node in (network.clinics[name] for name in network.root_names if restarts_clinics):
        node.start_process(node.stop_process())
    restart_coordinators(network, 10)
    answer = get_view(network).list_shared_heads(name)
    assert ([head.lineage for head in answer.heads if head.expert == 0], answer.are_sizes_known) == (
        [expected],
        True,
    )


def test_export_says_so_if_absent_clinics_could_make_another_cohort_the_largest(network):
    for name in network.root_names:
        network.clinics[name].stop_process()
    restart_coordinators(network, 6)
    assert get_view(network).list_shared_heads(network.split_names[0]).are_sizes_known
    members = network.get_context().fleet.members
    for name in network.split_names[:3]:
        members[name].health = msgspec.structs.replace(members[name].health, used_experts=b"")
    assert not get_view(network).list_shared_heads(network.split_names[0]).are_sizes_known
