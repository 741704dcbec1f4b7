"""A node whose disk hangs keeps answering probes, but cannot read its small blobs or its ledger."""

import asyncio

import pytest

from peermoe.errors import RefusalError
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network


@pytest.mark.parametrize("root_index", [0, 1])
def test_contributions_are_merged_although_the_disk_of_one_holder_hangs(root_index):
    with open_network(0, 8, 8) as network:
        name = network.list_roots()[root_index]
        # As between hourly rounds, every request for a blob reaches the disk.
        for clinic in network.clinics.values():
            exchange = clinic.service.context.exchange
            exchange._cache_bytes, exchange.find_cached = 0, lambda _: None

        def hang_disk(_):
            assert any(pin.clinic for pin in network.clinics[name].pins)
            network.world.job_times_s[name, "blob-writer"] = 1e6
            return [name]

        assert network.run_round(hang_disk, None).inclusion == 1
        assert network.run_round(lambda _: [name]).inclusion == 1


@pytest.mark.parametrize("root_index", [0, 1, 2])
def test_contributions_are_merged_although_one_holder_never_finishes_a_read(root_index):
    with open_network(0, 10, 8) as network:
        name, requested_digests = network.list_roots()[root_index], []

        async def read_blob(digest):
            requested_digests.append(digest)
            await asyncio.Event().wait()

        context = network.clinics[name].service.context
        context.store.read_blob = read_blob
        context.exchange._cache_bytes, context.exchange.find_cached = 0, lambda _: None
        assert network.run_round(lambda _: [name]).inclusion == 1
        assert requested_digests


def test_replaced_coordinator_with_a_hung_disk_takes_over_again():
    with open_network(0, 5, 8) as network:
        first, second = network.coordinators
        network.world.job_times_s[first.name, "archive"] = 1e6
        network.run_round()
        first.process.pause(20)
        network.advance_time(30)
        assert find_active(network) is second
        second.stop_process()
        network.run_until(lambda: find_active(network) is first, timeout_s=5)
        network.advance_time(5)
        assert network.run_round().inclusion == 1


def test_coordinator_reports_a_hung_disk_and_refuses_reads_until_it_answers():
    with open_network(0, 5, 8) as network:
        world, node = network.world, find_active(network)

        def read_ledger():
            task = node.process.run_function(asyncio.ensure_future, node.service.read_records(0, 1 << 20))
            network.run_until(task.done, timeout_s=11)
            return task.result()

        world.job_times_s[node.name, "archive"] = 60
        network.run_round()
        with pytest.raises(RefusalError, match="has not answered"):
            read_ledger()
        network.advance_time(1)
        assert "has not answered" in node.service.archive.disk_fault
        world.job_times_s[node.name, "archive"] = 0
        network.advance_time(65)
        assert not node.service.archive.disk_fault
        assert len(read_ledger()) == node.service.progress.sequence
