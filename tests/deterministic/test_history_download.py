"""A coordinator that has lost its disk downloads the history while few optional bytes are left."""

import contextlib

import numpy as np

from peermoe.blobs.store import compute_digest
from peermoe.errors import RefusalError
from peermoe.protocol.control import Declaration
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network
from tests.deterministic.restart_loops import CLINIC_ALLOWANCE_BYTES, ServerByteCounter

CLINIC_COUNT, ROUND_COUNT, STALE_COUNT = 7, 30, 20


def submit_delta(node, expert, base, seed):
    """Return a task with the answer, after the checks of the HTTP API."""
    context = node.service.context
    layout = context.codec.layout
    delta = np.random.default_rng(seed).uniform(-1e-3, 1e-3, layout.element_count).astype(np.float32)
    data = context.codec.encode_delta(layout.split_vector(delta), is_dense=True)
    declaration = Declaration(expert, base.number, base.digest, compute_digest(data), 50, is_external=True)

    async def request_save():
        try:
            context.link.check_allowance()
            await node.service.author.request_save(declaration, data)
        except RefusalError as error:
            return str(error)
        return "saved"

    return node.process.run_function(node.tasks.start_task, request_save())


@contextlib.contextmanager
def open_network_with_stale_deltas(optional_bytes):
    """`optional_bytes` remain at the disk loss. Yield the network, its byte counter and the author."""
    with open_network(0, CLINIC_COUNT, 8, clinic_allowance_bytes=CLINIC_ALLOWANCE_BYTES) as network:
        counter, active = ServerByteCounter(network), find_active(network)
        next(node for node in network.coordinators if node is not active).stop_process()
        clinic, stale_base = network.clinics["clinic-0"], network.get_context().state.get_head(0)
        for _ in range(ROUND_COUNT):
            network.run_round()
            network.advance_time(1)
        used_bytes = active.service._get_bucket().count_optional_bytes() - optional_bytes
        counter.count_bytes([active.name], used_bytes)
        network.advance_time(5)
        active.stop_process()
        active.start_process({})
        network.advance_time(20)
        for seed in range(STALE_COUNT):
            submit_delta(clinic, 0, stale_base, seed)
        network.advance_time(60)
        assert not active.service.archive.has_history
        yield network, counter, clinic


def save_valid_delta(network, clinic):
    answer = submit_delta(clinic, 1, network.get_context().state.get_head(1), STALE_COUNT)
    network.run_until(answer.done)
    return answer.result()


def test_history_download_leaves_tokens_for_a_valid_delta_after_stale_ones():
    with open_network_with_stale_deltas(optional_bytes=440_000) as (network, counter, clinic):
        assert save_valid_delta(network, clinic) == "saved"
        for _ in range(3):
            network.run_round()
            network.advance_time(10)
        assert find_active(network).service.archive.has_history
        network.run_until(lambda: not clinic.service.author.core.submissions, timeout_s=400)
        assert counter.max_byte_count < CLINIC_COUNT * CLINIC_ALLOWANCE_BYTES


def test_stale_deltas_leave_some_of_the_first_tokens_for_a_valid_delta():
    with open_network_with_stale_deltas(optional_bytes=200_000) as (network, _, clinic):
        assert save_valid_delta(network, clinic) == "saved"
