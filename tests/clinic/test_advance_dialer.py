"""Connections that no transfer needs yet are opened between rounds."""

import asyncio
import contextlib

import pytest

from peermoe.clinic import advance_dialer
from peermoe.clinic.advance_dialer import BATCH_LENGTH, MAX_POLL_COUNT, AdvanceDialer
from peermoe.transport.endpoint import Peer

PEERS = [Peer(f"clinic-{index}", "") for index in range(5 * BATCH_LENGTH)]


class Clinic:
    """It records the poll at which each peer is dialled."""

    def __init__(self, get_idle_round):
        self.dial_polls, self.poll_count = {}, 0
        self.dialer = AdvanceDialer(self, lambda: get_idle_round(self.poll_count))

    def find_connection(self, peer):
        return peer == PEERS[0]

    async def connect_peer(self, peer):
        self.dial_polls[peer] = self.poll_count
        if peer == PEERS[-1]:
            raise ConnectionRefusedError


@pytest.mark.parametrize(
    ("get_idle_round", "expected_polls"),
    [
        (lambda _: 7, [0, 1]),
        (lambda poll: 7 if poll >= 3 else None, [0, 4]),
        (lambda _: None, [index * MAX_POLL_COUNT for index in range(5)]),
        (lambda poll: poll, [index * MAX_POLL_COUNT for index in range(5)]),
    ],
    ids=["idle", "one round", "endless round", "rounds without a gap"],
)
async def test_one_batch_is_dialled_during_a_round_and_all_after_it(
    monkeypatch, get_idle_round, expected_polls
):
    clinic, sleep = Clinic(get_idle_round), asyncio.sleep

    async def count_poll(_):
        clinic.poll_count += 1
        await sleep(0)

    monkeypatch.setattr(advance_dialer.asyncio, "sleep", count_poll)
    clinic.dialer.add_peers(PEERS)
    task = asyncio.create_task(clinic.dialer.dial_peers())
    for _ in range(1000):
        await sleep(0)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
    assert list(clinic.dial_polls) == PEERS[:0:-1]
    assert sorted(set(clinic.dial_polls.values())) == expected_polls
