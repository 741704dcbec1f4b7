"""Holders store their shares, restore lost ones, and open batches over real connections."""

import asyncio
import contextlib
import itertools
import random
from functools import partial
from types import SimpleNamespace
from unittest import mock

import msgspec
import numpy as np
import pytest

from peermoe.blobs import mask_sums as mask_sums_module
from peermoe.blobs.access import compute_digest_and_key
from peermoe.blobs.download import Transfer
from peermoe.blobs.exchange import BlobExchange, Offer
from peermoe.blobs.mask_sums import MaskSums, get_masked_shape
from peermoe.blobs.messages import Fetch, PartialSum, Priority, Reduce, Store, SumSeeds
from peermoe.blobs.plan import UNAVAILABLE_CODE, Term, build_reduction, compute_plan_hash, create_batch_node
from peermoe.blobs.reducer import Reducer
from peermoe.blobs.store import BlobStore, Pin
from peermoe.blobs.upload import place_blobs
from peermoe.clinic.holder import Holder
from peermoe.clinic.key_shares import find_seeds
from peermoe.errors import RefusalError
from peermoe.masking.contribution import MaskedBlob, create_plaintext, mask_contribution
from peermoe.masking.norms import estimate_norms, verify_norm
from peermoe.masking.primitives import KeyPair
from peermoe.masking.shares import get_share_seeds
from peermoe.protocol.control import SendShare
from peermoe.runtime.tasks import Worker
from tests.blobs.deltas import create_codec, create_delta
from tests.transport.nodes import open_network

SHAPES = {"bias": (100,), "variance": (2,), "weight": (16, 64)}
CODEC = create_codec(SHAPES, exact_tensors=("variance",))
SHAPE, SUM_UNIT = get_masked_shape(CODEC, 0), 2.0**-20


class PeerNode:
    max_frame_bytes = 1 << 20

    def __init__(self, network, directory, name):
        endpoint, self.peer = network.start_endpoint(name, {"clinic": self})
        (directory / name).mkdir()
        self.store, worker = BlobStore(directory / name, None, network.tasks), Worker("test")
        self.key_pair, self.is_paused = KeyPair(name.encode() * 32), False
        self.exchange = BlobExchange(
            endpoint,
            network.tasks,
            worker,
            self.store.read_blob,
            max_blob_bytes=1 << 20,
            cache_bytes=0,
            slot_count=64,
        )
        self.context = mock.Mock(
            codec=CODEC,
            tasks=network.tasks,
            worker=worker,
            store=self.store,
            exchange=self.exchange,
            key_pair=self.key_pair,
        )
        self.context.name, self.context.genesis.initial_digests = name, {0: ""}
        self.context.layout.max_file_size = self.context.layout.expert.file_size = 1000
        self.context.link.report_delay_s = 0.0
        self.holder = Holder(self.context, [bytes(32), name.encode() * 32])
        seeds = partial(find_seeds, self.store.pins)
        self.mask_sums = MaskSums(self.exchange, CODEC, network.tasks, worker, self.key_pair, seeds)
        self.reducer = Reducer(self.exchange, CODEC, network.tasks, worker, self.mask_sums)

    def get_report(self, pin):
        return next((held for held in self.holder.list_held_blobs() if held.pin == pin), None)

    def handle_request(self, connection, body):
        request = msgspec.msgpack.decode(body, type=Fetch | Store | Reduce | SumSeeds)
        if isinstance(request, Fetch):
            return self.exchange.serve_fetch(connection, request)
        if isinstance(request, Store):
            return self.holder.serve_store(connection, request)
        if self.is_paused:
            return asyncio.Event().wait()
        if isinstance(request, Reduce):
            return self.reducer.serve_reduce(request)
        return self.mask_sums.serve_seed_sum(connection, request)


class Peers(dict):
    """By name. `z` uploads for every author, and has no share."""

    async def upload_contribution(self, index, holder_names):
        source = CODEC.quantise_delta(create_delta(SHAPES, index), 0, 0)
        plaintext = create_plaintext(source.values, np.full(2, index + 1, np.float32), source.unit)
        keys = [self[name].key_pair.public_key for name in holder_names]
        masked = mask_contribution(plaintext, keys, random.Random(index).randbytes)
        digest, access_key = compute_digest_and_key(masked.blob)
        pin = Pin(0, 0, digest, f"author-{index}")
        offer = Offer(Transfer(digest, len(masked.blob), Priority.UPLOAD, masked.blob), Priority.UPLOAD)
        await place_blobs(self["z"].exchange, {pin: offer}, [self[name].peer for name in holder_names], 2)
        while not all(self[name].get_report(pin) for name in holder_names):
            await asyncio.sleep(0.005)
        values = MaskedBlob(masked.blob, SHAPE).remove_masks(masked.seeds).values.view(np.int32)
        return SimpleNamespace(
            pin=pin, access_key=access_key, masked=masked, unit=plaintext.unit, values=values
        )

    def create_batch(self, contributions, multipliers, is_authorised=True, late_count=0):
        terms = []
        for item, multiplier in zip(contributions, multipliers, strict=True):
            is_late = len(terms) < late_count
            reports = {node.peer: held for node in self.values() if (held := node.get_report(item.pin))}
            known_seeds = tuple(held.known_seeds for held in reports.values())
            fields = (item.pin.digest, len(item.masked.blob), 1.0, tuple(reports), item.access_key, is_late)
            terms.append(Term(f"{item.pin.clinic}:0:{int(not is_late)}", *fields, multiplier, known_seeds))
        keys = {name: node.key_pair.public_key for name, node in self.items()}
        node = create_batch_node(terms, SUM_UNIT, 0, keys, [])
        for peer in self.values() if is_authorised else ():
            peer.mask_sums.authorise_batch(compute_plan_hash(node))
        return node

    async def request_seed_sum(self, opener, node, responders):
        connection = await self[opener].exchange.endpoint.connect_peer(self[responders[0]].peer)
        return await connection.call_peer(SumSeeds(node, list(responders)), PartialSum)


@contextlib.asynccontextmanager
async def open_peers(directory):
    async with open_network(directory) as network, asyncio.timeout(60):
        yield Peers({name: PeerNode(network, directory, name) for name in "abcdez"})


def check_sum(result, contributions, multipliers):
    expected = sum(
        item.values * multiplier for item, multiplier in zip(contributions, multipliers, strict=True)
    )
    assert np.array_equal(result.coordinates[0], expected * (SUM_UNIT / 256))


async def test_three_holders_store_one_blob_and_any_two_verify_its_norm(tmp_path):
    async with open_peers(tmp_path) as peers:
        item = await peers.upload_contribution(0, "abc")
        reports = [peers[name].get_report(item.pin) for name in "abc"]
        assert [held.known_seeds for held in reports] == list(map(get_share_seeds, range(3)))
        for pair in itertools.combinations(reports, 2):
            (estimate,) = estimate_norms([{held.known_seeds: held.sketch for held in pair}])
            assert verify_norm(item.masked.norm, item.unit, estimate) == item.masked.norm


@pytest.mark.parametrize("holder_lists", [["abc", "bca", "cab"], ["abc", "cde", "eab", "dbc"]])
async def test_every_peer_opens_the_same_exact_sum(tmp_path, holder_lists):
    async with open_peers(tmp_path) as peers:
        contributions = [await peers.upload_contribution(*item) for item in enumerate(holder_lists)]
        multipliers = [1, 20, 7, 3][: len(contributions)]
        batch = peers.create_batch(contributions, multipliers)
        for node in peers.values():
            check_sum(await node.reducer.sum_node(batch), contributions, multipliers)
        root = build_reduction([], ["z"], 3, 1, batches=[batch])
        check_sum(await peers["z"].reducer.sum_node(root), contributions, multipliers)


@pytest.mark.parametrize("min_redundant_count", [3, 4])
async def test_a_batch_opens_although_a_holder_never_answers(tmp_path, monkeypatch, min_redundant_count):
    monkeypatch.setattr(mask_sums_module, "_MIN_REDUNDANT_TERM_COUNT", min_redundant_count)
    async with open_peers(tmp_path) as peers:
        contributions = [await peers.upload_contribution(index, "abc") for index in range(3)]
        batch, peers["b"].is_paused = peers.create_batch(contributions, [1, 1, 1]), True
        for result in await asyncio.gather(*(peers[name].reducer.sum_node(batch) for name in "ac")):
            check_sum(result, contributions, [1, 1, 1])


async def test_holders_answer_only_for_a_whole_authorised_and_concealing_batch(tmp_path, monkeypatch):
    monkeypatch.setattr(mask_sums_module, "OPERATION_TIMEOUT_S", 0.01)
    async with open_peers(tmp_path) as peers:
        contributions = [await peers.upload_contribution(index, "abc") for index in range(4)]
        sealed = peers.create_batch(contributions, [1, 1, 1, 1])
        await peers.request_seed_sum("a", sealed, "b")
        for node, opener, reason in [
            (peers.create_batch(contributions[:3], [1, 1, 1], is_authorised=False), "a", "not authorised"),
            (peers.create_batch(contributions, [2, 1, 1, 1], is_authorised=False), "a", "not authorised"),
            (peers.create_batch(contributions[:2], [1, 1]), "a", "three clinics"),
            (peers.create_batch(contributions, [1000, 1, 1, 1]), "a", "comparable weight"),
            (sealed, "z", "lack a seed"),
        ]:
            with pytest.raises(RefusalError, match=reason):
                await peers.request_seed_sum(opener, node, "b")


async def test_an_opener_removes_no_mask_for_an_unauthorised_batch(tmp_path, monkeypatch):
    monkeypatch.setattr(mask_sums_module, "OPERATION_TIMEOUT_S", 0.01)
    async with open_peers(tmp_path) as peers:
        contributions = [await peers.upload_contribution(index, "ab") for index in range(3)]
        batch = peers.create_batch(contributions, [1, 1, 1], is_authorised=False)
        peers["b"].mask_sums.authorise_batch(compute_plan_hash(batch))
        connection = await peers["b"].exchange.endpoint.connect_peer(peers["a"].peer)
        with pytest.raises(RefusalError, match="not authorised"):
            await connection.call_peer(Reduce(batch), PartialSum)


async def test_the_answer_of_one_of_several_responders_is_blinded(tmp_path):
    async with open_peers(tmp_path) as peers:
        contributions = [await peers.upload_contribution(*item) for item in enumerate(["abc", "cde", "cde"])]
        batch = peers.create_batch(contributions, [1, 1, 1])
        # `b` supplies only the seed that `a` lacks of the first contribution.
        answer = np.frombuffer(
            (await peers.request_seed_sum("a", batch, "bde")).data, "<u4", SHAPE.value_count
        )
        first = contributions[0]
        known = MaskedBlob(first.masked.blob, SHAPE).remove_masks(
            {index: first.masked.seeds[index] for index in (0, 1)}
        )
        assert np.std((known.values - answer).view(np.int32)) > 2**29


async def test_two_holders_restore_a_share_that_then_opens_the_batch(tmp_path):
    async with open_peers(tmp_path) as peers:
        contributions = [await peers.upload_contribution(index, "abc") for index in range(3)]
        for item in contributions:
            message = SendShare(item.pin, peers["d"].peer, 2)
            await asyncio.gather(*(peers[name].holder.send_share(message) for name in "ab"))
            assert peers["d"].get_report(item.pin).known_seeds == get_share_seeds(2)
            await peers["a"].holder.send_share(SendShare(item.pin, peers["d"].peer, 0))
            assert peers["d"].get_report(item.pin).known_seeds == get_share_seeds(2)
        del peers["b"], peers["c"]
        check_sum(
            await peers["d"].reducer.sum_node(peers.create_batch(contributions, [1, 2, 3])),
            contributions,
            [1, 2, 3],
        )


async def test_a_batch_without_two_shares_names_an_unavailable_contribution(tmp_path):
    async with open_peers(tmp_path) as peers:
        contributions = [await peers.upload_contribution(index, "abc") for index in range(3)]
        batch = peers.create_batch(contributions, [1, 1, 1])
        for name in "bc":
            peers[name].store.release_pins([contributions[1].pin])
        with pytest.raises(RefusalError) as error:
            await peers["a"].reducer.sum_node(batch)
        assert error.value.code == UNAVAILABLE_CODE


async def test_a_tree_of_opened_sums_equals_the_sum_of_all_batches(tmp_path):
    async with open_peers(tmp_path) as peers:
        groups = ["abc", "cde", "eab", "bcd", "dea"]
        contributions = [await peers.upload_contribution(index, groups[index // 3]) for index in range(15)]
        batches = [
            peers.create_batch(contributions[index : index + 3], [1, 2, 3]) for index in range(0, 15, 3)
        ]
        root = build_reduction([], ["z"], 3, 1, batches=batches)
        assert len(root.children) == 2
        check_sum(await peers["z"].reducer.sum_node(root), contributions, [1, 2, 3] * 5)


@pytest.mark.parametrize(
    ("late_count", "summed_indices"), [(0, [0, 1, 2, 3]), (1, [1, 2, 3]), (2, []), (4, [])]
)
async def test_late_terms_add_no_buffers_and_the_others_only_if_they_are_three(
    tmp_path, late_count, summed_indices
):
    async with open_peers(tmp_path) as peers:
        contributions = [await peers.upload_contribution(index, "abc") for index in range(4)]
        batch = peers.create_batch(contributions, [1, 2, 3, 4], late_count=late_count)
        result = await peers["a"].reducer.sum_node(batch)
        check_sum(result, contributions, [1, 2, 3, 4])
        expected = sum((index + 1) ** 2 * SUM_UNIT / contributions[index].unit for index in summed_indices)
        np.testing.assert_allclose(result.exact, [expected] * 2, rtol=1e-6)
