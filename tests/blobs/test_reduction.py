import asyncio
from collections import Counter

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import Fetch, Reduce
from peermoe.blobs.plan import UNAVAILABLE_CODE, Term, build_reduction
from peermoe.blobs.reducer import Reducer
from peermoe.blobs.store import compute_digest
from peermoe.errors import RefusalError
from peermoe.runtime.tasks import Worker
from peermoe.transport.endpoint import Peer
from tests.blobs.deltas import create_codec, create_delta
from tests.transport.nodes import open_network

SHAPES = {"bias": (100,), "weight": (128, 512)}


def list_nodes(node):
    return [node, *(descendant for child in node.children for descendant in list_nodes(child))]


def compute_depth(node):
    return 1 + max(map(compute_depth, node.children), default=0)


@settings(derandomize=True, deadline=None, max_examples=120, database=None)
@given(
    st.integers(1, 700),
    st.integers(2, 120),
    st.integers(3, 32),
    st.integers(2, 5),
    st.integers(0, 999),
)
def test_plan_covers_each_term_once_on_one_of_its_holders(
    term_count, peer_count, fan_in, min_leaf_size, seed
):
    generator = np.random.default_rng(seed)
    peers = [Peer(f"peer-{index}", "") for index in range(peer_count)]
    pairs = generator.integers(peer_count, size=(term_count, 2)).tolist()
    terms = [
        Term(str(index), "", 1, 0.5, tuple(peers[i] for i in sorted(set(pair))))
        for index, pair in enumerate(pairs)
    ]
    root = build_reduction(terms, [], fan_in, min_leaf_size)
    assert Counter(root.list_terms()) == Counter(terms)
    for node in list_nodes(root)[1:]:
        assert all(node.reducers[0] in term.holders for term in node.terms)
        assert node.children or len(node.terms) >= min_leaf_size
    assert max(len(node.children) for node in list_nodes(root)) <= fan_in
    assert fan_in ** (compute_depth(root) - 2) <= peer_count


def test_contributions_that_the_roots_hold_are_not_summed_by_a_peer():
    terms = [Term(str(index), "", 200, 0.5, (Peer(f"peer-{index // 128}", ""),)) for index in range(300)]
    root = build_reduction(terms, ["peer-0"], 6, 10_000)
    assert root.terms == (*terms[:128], *terms[256:])
    assert [child.terms for child in root.children] == [tuple(terms[128:256])]


class ReducerNode:
    max_frame_bytes = 1 << 20

    def __init__(self, network, name, codec):
        self.blobs = {}
        self.is_reducing = True
        self.reduce_count = 0
        endpoint, self.peer = network.start_endpoint(name, {"clinic": self})
        worker = Worker("test")
        self._exchange = BlobExchange(
            endpoint,
            network.tasks,
            worker,
            self._read_blob,
            max_blob_bytes=1 << 20,
            cache_bytes=0,
            slot_count=256,
        )
        self.reducer = Reducer(self._exchange, codec, network.tasks, worker, None)

    async def _read_blob(self, digest):
        return self.blobs.get(digest)

    def handle_request(self, connection, body):
        request = msgspec.msgpack.decode(body, type=Fetch | Reduce)
        if isinstance(request, Fetch):
            return self._exchange.serve_fetch(connection, request)
        if not self.is_reducing:
            raise RefusalError("catching_up", "this reducer is switched off")
        self.reduce_count += 1
        return self.reducer.serve_reduce(request)


def distribute_terms(network, codec):
    """Return nine holders, 34 terms on pairs of them, and the terms' direct sum."""
    nodes = [ReducerNode(network, f"holder-{index}", codec) for index in range(9)]
    terms, expected = [], np.zeros(codec.layout.element_count)
    for index in range(34):
        blob = bytes(codec.encode_delta(create_delta(SHAPES, index)))
        holders = [nodes[index % 9], nodes[(index + 1) % 9]] if index else nodes[:1]
        for holder in holders:
            holder.blobs[compute_digest(blob)] = blob
        coefficient = (index + 1) / 64
        terms.append(
            Term(
                str(index), compute_digest(blob), len(blob), coefficient, tuple(node.peer for node in holders)
            )
        )
        expected += coefficient * codec.decode_update(blob)
    return nodes, terms, expected


@pytest.mark.parametrize(
    ("encoding_name", "tolerance"), [("float32", 2e-6), ("int4", 5e-4), ("lowrank", 5e-4)]
)
async def test_reduction_equals_the_direct_sum_on_every_peer(tmp_path, encoding_name, tolerance):
    codec = create_codec(SHAPES, encoding_name)
    async with open_network(tmp_path) as network:
        nodes, terms, expected = distribute_terms(network, codec)
        plan = build_reduction(terms, [], 3, 1)
        first, second = (ReducerNode(network, name, codec).reducer for name in ("first", "second"))
        distributed = await first.sum_node(plan)
        assert sum(node.reduce_count for node in nodes) >= 6
        for node in nodes:
            node.is_reducing = False
        local = await second.sum_node(plan)
    blob = codec.encode_sum(distributed)
    np.testing.assert_allclose(codec.decode_sum(blob), expected, atol=tolerance, rtol=0)
    assert codec.encode_sum(local) == blob


async def test_contribution_that_no_holder_delivers_is_named(tmp_path):
    async with open_network(tmp_path) as network:
        nodes, terms, _ = distribute_terms(network, create_codec(SHAPES, "int4"))
        nodes[5].blobs[terms[5].digest] = bytes(len(nodes[6].blobs.pop(terms[5].digest)) + 1)
        with pytest.raises(RefusalError) as refusal:
            await asyncio.wait_for(nodes[0].reducer.sum_node(build_reduction(terms, [], 3, 1)), 60)
    assert (refusal.value.code, str(refusal.value)) == (UNAVAILABLE_CODE, "5")
