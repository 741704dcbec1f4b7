"""Opens the connections that a clinic may need later, mostly between rounds. See journal/default-round.md."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from typing import Final

from peermoe.durations import POLL_S
from peermoe.runtime.tasks import Signal
from peermoe.transport.endpoint import Endpoint, Peer

BATCH_LENGTH: Final = 8
# While rounds follow each other without a gap, a batch is dialled after this many polls.
MAX_POLL_COUNT: Final = 40


class AdvanceDialer:
    """A root of 1,000 clinics has over 100 such peers, whose handshakes would delay a running round."""

    def __init__(self, endpoint: Endpoint, get_idle_round: Callable[[], int | None]) -> None:
        """`get_idle_round` returns the last round's number between rounds, and None during one."""
        self._endpoint = endpoint
        self._get_idle_round = get_idle_round
        # By name. The last one is dialled first.
        self._pending: dict[str, Peer] = {}
        self._changed = Signal()

    def add_peers(self, peers: Iterable[Peer]) -> None:
        for peer in peers:
            self._pending.pop(peer.name, None)
            if not self._endpoint.find_connection(peer):
                self._pending[peer.name] = peer
        self._changed.notify_waiters()

    async def dial_peers(self) -> None:
        # The round after which the clinic has been idle for a whole poll.
        idle_round = None
        while True:
            await self._changed.wait_until(lambda: self._pending)
            batch = [self._pending.popitem()[1] for _ in range(min(BATCH_LENGTH, len(self._pending)))]
            await asyncio.gather(*(open_connection(self._endpoint, peer) for peer in batch))
            for _ in range(MAX_POLL_COUNT * len(batch) // BATCH_LENGTH):
                if idle_round is not None and idle_round == self._get_idle_round():
                    break
                idle_round = self._get_idle_round()
                await asyncio.sleep(POLL_S)


async def open_connection(endpoint: Endpoint, peer: Peer) -> None:
    with contextlib.suppress(ConnectionError):
        await endpoint.connect_peer(peer)
