"""A holder whose disk hangs keeps answering probes, but cannot read its small blobs."""

import asyncio

import pytest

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
