"""A member that knows a held contribution's digest, as every reader of the ledger does, cannot obtain it."""

import contextlib
from pathlib import Path
from unittest import mock

import pytest

from peermoe.blobs.access import compute_access_key
from peermoe.blobs.codec import get_encoding
from peermoe.blobs.download import Source, Transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.messages import PartialSum, Priority, Reduce, Sources
from peermoe.blobs.plan import SumNode, Term
from peermoe.blobs.store import Pin
from peermoe.blobs.upload import place_blobs
from peermoe.config import ClinicConfig, load_config
from peermoe.errors import RefusalError
from peermoe.ledger.records import MAX_STALENESS, load_genesis
from peermoe.runtime.tasks import TaskOwner, Worker
from peermoe.transport.endpoint import Endpoint, Peer
from tests.faults.fixtures import start_tracer_cluster  # noqa: F401
from tests.support.commands import wait_until


@contextlib.asynccontextmanager
async def open_exchange(cluster, name):
    """Yield an exchange without local blobs that has the credentials of the clinic `name`."""
    config, tasks = load_config(Path(cluster.nodes[name].config_file), ClinicConfig), TaskOwner()
    endpoint = Endpoint(load_genesis(config.genesis_file).network, config.credentials, config.link, tasks)
    endpoint.handlers = {
        "clinic": mock.Mock(
            max_frame_bytes=1 << 20, **{"handle_request.side_effect": RefusalError("not_found", "")}
        )
    }
    exchange = BlobExchange(
        endpoint,
        tasks,
        Worker("test"),
        mock.AsyncMock(return_value=None),
        max_blob_bytes=1 << 20,
        cache_bytes=0,
        slot_count=1,
    )
    try:
        yield exchange
    finally:
        endpoint.close()
        await tasks.cancel_tasks()


async def test_held_contribution_needs_its_access_key(start_tracer_cluster):  # noqa: F811
    cluster = start_tracer_cluster(encoding="float32", expert_bytes=64 << 10)
    author, member = cluster.outbound_names
    tracer = cluster.create_tracer(author, cluster.allocate_expert())
    cluster.save_tracer(tracer)
    record = cluster.get_saved_record(tracer)
    digest = record["digest"]
    content = get_encoding(cluster.encoding).encode_vector(tracer.delta)
    configs = {
        name: load_config(Path(cluster.nodes[name].config_file), ClinicConfig)
        for name in cluster.clinic_names
    }
    peers = {name: Peer(name, configs[name].listen_address) for name in cluster.inbound_names}
    holder = peers[record["holders"][0]]
    relay = next(peer for name, peer in peers.items() if name not in record["holders"])

    def fetch_blob(source, access_key=b""):
        return exchange.start_transfer(
            digest, len(content), [source], Priority.MERGE, 0, access_key
        ).wait_for_data()

    async with open_exchange(cluster, member) as exchange:
        for access_key in (b"", bytes(8)):
            for source in (
                Source(holder, Sources()),
                Source(holder, None),
                Source(relay, Sources(holders=(holder,))),
            ):
                with pytest.raises(RefusalError):
                    await fetch_blob(source, access_key)
        request = Reduce(SumNode((Term(tracer.contribution_id, digest, len(content), 1.0, (holder,)),)))
        with pytest.raises(RefusalError):
            await (await exchange.endpoint.connect_peer(holder)).call_peer(request, PartialSum)
        # Pinned as a version, it would be public.
        offer = Offer(Transfer(digest, len(content), Priority.MERGE), Priority.MERGE)
        offer.transfer.set_error(RefusalError("not_found", "the member does not have the content"))
        assert (
            await place_blobs(
                exchange, {Pin(tracer.expert, 0, digest, lineage=tracer.expert): offer}, [holder], 1
            )
            == []
        )

        assert await fetch_blob(Source(holder, Sources()), compute_access_key(content)) == content


async def test_restricted_blob_does_not_hide_the_step_with_its_digest(start_tracer_cluster):  # noqa: F811
    cluster = start_tracer_cluster(encoding="int2", inbound_count=3)
    (author, member), expert = cluster.outbound_names, cluster.allocate_expert()
    versions = [cluster.commit_version(author, expert) for _ in range(MAX_STALENESS + 3)]
    digest, holder = versions[0]["step_digest"], cluster.inbound_names[0]
    # Afterwards only `checkpoints/` has the step.
    wait_until(lambda: digest not in cluster.list_blobs(holder))
    tracer = cluster.create_tracer(author, expert)
    tracer.delta = cluster.tracers[0].delta
    cluster.save_tracer(tracer)
    wait_until(lambda: digest in cluster.list_blobs(holder))
    content = get_encoding(cluster.encoding).encode_vector(tracer.delta)
    # The restart empties the exchange's cache.
    cluster.restart_nodes(holder)

    address = load_config(Path(cluster.nodes[holder].config_file), ClinicConfig).listen_address
    async with open_exchange(cluster, member) as exchange:
        sources = [Source(Peer(holder, address), Sources())]
        transfer = exchange.start_transfer(digest, len(content), sources, Priority.MERGE, 10)
        assert await transfer.wait_for_data() == content
