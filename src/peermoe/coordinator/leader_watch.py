"""Has the witnesses probe the active coordinator at the moment when it is needed. See journal/failover.md.

A small model's allowance covers only rare probes between rounds.
"""

import asyncio
import math
from collections.abc import Callable

from peermoe.coordinator.ledger_driver import LedgerDriver
from peermoe.durations import OPERATION_TIMEOUT_S, POLL_S, STALL_S

# Operators get this many checks in a round interval. Each costs about 700 bytes a witness.
_CHECK_COUNT = 8


class LeaderWatch:
    def __init__(self, ledger: LedgerDriver, interval_s: float, get_wall_time: Callable[[], float]) -> None:
        self._ledger = ledger
        # Until then the witnesses probe often by themselves.
        self._interval_s = max(interval_s, OPERATION_TIMEOUT_S)
        self._get_wall_time = get_wall_time
        self._checked_at = self._refilled_at = -math.inf

    def request_check(self) -> None:
        """An operator has had no answer from the active coordinator."""
        now = asyncio.get_running_loop().time()
        if now - self._checked_at >= STALL_S and self._refilled_at - now < self._interval_s:
            self._checked_at = now
            self._refilled_at = max(self._refilled_at, now) + self._interval_s / _CHECK_COUNT
            self._ledger.probe_leader()

    async def watch_rounds(self) -> None:
        """Check once for each round that does not open when it is due."""
        checked_round = 0
        while True:
            await asyncio.sleep(POLL_S / 4)
            record = self._ledger.get_followed_round()
            if record is None or record.round == checked_round:
                continue
            if self._get_wall_time() > record.opened_at + self._interval_s + POLL_S / 2:
                checked_round = record.round
                self._ledger.probe_leader()
