"""Holders take a burst of uploads at their own rate, over real connections."""

import asyncio
import logging
import random
import threading

import numpy as np
import pytest

from peermoe.blobs import admission
from peermoe.blobs.download import create_transfer
from peermoe.blobs.exchange import Offer
from peermoe.blobs.messages import Priority
from peermoe.blobs.store import Pin
from peermoe.blobs.upload import place_blobs
from peermoe.clinic import holder
from peermoe.masking.contribution import create_plaintext, mask_contribution
from tests.masking.test_peers import SHAPE, open_peers

PLAINTEXT = create_plaintext(np.ones(SHAPE.value_count, np.int16), np.ones(2, np.float32), 1.0)


@pytest.fixture(autouse=True)
def allow_blocked_writers(monkeypatch):
    monkeypatch.setattr("peermoe.blobs.store.OPERATION_TIMEOUT_S", 600)


def start_uploads(peers, authors, count):
    """Return the task of each upload, and the list to which the authors add their notifications."""
    keys, notifications, uploads = [peers[name].key_pair.public_key for name in "abc"], [], []
    for index in range(count):
        author = peers[name := authors[index % len(authors)]]
        author.handle_notification = lambda _, body: notifications.append(body)
        blob = mask_contribution(PLAINTEXT, keys, random.Random(index).randbytes, author.key_pair).blob
        offer = Offer(create_transfer(blob, Priority.UPLOAD), Priority.UPLOAD)
        offers, candidates = {Pin(0, 0, offer.transfer.digest, name): offer}, [peers[n].peer for n in "abc"]
        uploads.append(asyncio.create_task(place_blobs(author.exchange, offers, candidates, 2)))
    return uploads, notifications


async def wait_until(predicate):
    while not predicate():
        await asyncio.sleep(0.01)


def block_writer(node):
    is_released = threading.Event()
    node.store._writer._executor.submit(is_released.wait, 60)
    return is_released


async def test_forwards_beyond_a_connections_request_limit_wait_instead_of_failing(tmp_path, caplog):
    caplog.set_level(logging.INFO, "peermoe.blobs.upload")
    async with open_peers(tmp_path) as peers:
        is_released = block_writer(peers["c"])
        try:
            uploads, _ = start_uploads(peers, "dez", 1100)
            assert all(len(holders) >= 2 for holders in await asyncio.gather(*uploads))
        finally:
            is_released.set()
        assert "concurrent requests" not in caplog.text
        await wait_until(lambda: len(peers["c"].store.pins) == 1100)


async def test_a_full_holder_says_that_it_is_busy_and_pulls_the_queued_uploads_later(tmp_path, monkeypatch):
    monkeypatch.setattr(admission, "_MAX_ADMITTED_BYTES", 1)
    monkeypatch.setattr(admission, "_MIN_ADMITTED_COUNT", 4)
    async with open_peers(tmp_path) as peers:
        is_released = block_writer(peers["a"])
        try:
            uploads, notifications = start_uploads(peers, "z", 30)
            await wait_until(lambda: len(notifications) == 26 and len(peers["b"].store.pins) >= 4)
            assert len(peers["b"].store.pins) == 4
        finally:
            is_released.set()
        assert {holders[0] for holders in await asyncio.gather(*uploads)} == {"a"}
        state = peers["a"].holder._admission
        await wait_until(lambda: not (state._admitted_bytes or any(state._stage_counts)))


async def test_a_burst_is_checked_in_slices(tmp_path, monkeypatch):
    loop, check_counts, extend_key_share = asyncio.get_running_loop(), [0], holder.extend_key_share

    def count_iteration():
        check_counts.extend([0] * bool(check_counts[-1]))
        if not all(upload.done() for upload in uploads):
            loop.call_soon(count_iteration)

    def count_check(share, blob, key_pair, seeds):
        check_counts[-1] += key_pair.public_key == peers["a"].key_pair.public_key
        return extend_key_share(share, blob, key_pair, seeds)

    monkeypatch.setattr(holder, "extend_key_share", count_check)
    async with open_peers(tmp_path) as peers:
        uploads, _ = start_uploads(peers, "dez", 300)
        count_iteration()
        await asyncio.gather(*uploads)
    assert sum(check_counts) == 300 and max(check_counts) <= 2 * admission._CHECKS_PER_ITERATION
