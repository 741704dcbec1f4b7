"""Clients that use up the byte allowance through the clinics' API."""

from types import SimpleNamespace

import numpy as np

from peermoe.blobs.store import compute_digest
from peermoe.errors import RefusalError
from peermoe.protocol.control import Declaration

UNKNOWN_BASE = SimpleNamespace(number=1000, digest="0" * 64)


def submit_delta(node, expert, base, seed):
    """Return a task with the answer, after the checks of the HTTP API."""
    context = node.service.context
    layout = context.codec.layout
    delta = np.random.default_rng(seed).uniform(-1e-3, 1e-3, layout.element_count).astype(np.float32)
    data = context.codec.encode_delta(layout.split_vector(delta), is_dense=True)
    declaration = Declaration(expert, base.number, base.digest, compute_digest(data), 50, is_external=True)

    async def request_save():
        try:
            context.link.check_allowance(declaration)
            await node.service.author.request_save(declaration, data)
        except RefusalError as error:
            return str(error)
        return "saved"

    return node.process.run_function(node.tasks.start_task, request_save())


def save_valid_delta(network, node, timeout_s=0):
    """Repeat the request after each refusal, for `timeout_s`. Return the last answer."""
    head, deadline = network.get_context().state.get_head(1), network.world.now + timeout_s
    while True:
        answer = submit_delta(node, 1, head, seed=1 << 30)
        network.run_until(answer.done)
        if answer.result() == "saved" or network.world.now >= deadline:
            return answer.result()
        network.advance_time(1)


def flood_with_deltas(network, nodes=None):
    """Send deltas on an unknown base to each clinic, until all of them answer that the allowance is used."""
    for seed in range(2000):
        answers = [submit_delta(node, 0, UNKNOWN_BASE, seed) for node in nodes or network.clinics.values()]
        network.advance_time(0.3)
        if all(answer.done() and "allowance is used up" in answer.result() for answer in answers):
            return
    raise AssertionError("no clinic refuses the flood")
