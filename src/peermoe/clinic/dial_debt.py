"""The bytes that a node's connection attempts have cost each coordinator, outside its metered allowance.

A coordinator that is down or in a crash loop cannot count them, so the dialling node does. The count is
stored, because the dialling node may be the one in the crash loop.
"""

import contextlib
import sqlite3
from pathlib import Path

import msgspec

from peermoe.environment import Environment
from peermoe.protocol.link import DEBT_BYTES, Settlement
from peermoe.runtime.tasks import TaskOwner

_SCHEMA = "CREATE TABLE debt (state BLOB); INSERT INTO debt VALUES (NULL)"


class _State(msgspec.Struct):
    # This applies until a coordinator has stated the network's period.
    period_s: float = 60.0
    # Unix time
    updated_at: float = 0.0
    debt_bytes: dict[str, float] = {}


class DialDebt:
    def __init__(
        self, directory: Path, tasks: TaskOwner, environment: Environment, max_debt_bytes: int = DEBT_BYTES
    ) -> None:
        self._database = environment.open_database(directory / "dials.sqlite", _SCHEMA, is_durable=False)
        (stored,) = self._database.execute("SELECT state FROM debt").fetchone()
        self._state = msgspec.msgpack.decode(stored, type=_State) if stored else _State()
        self._max_debt_bytes = max_debt_bytes
        self._tasks = tasks
        self._get_time = environment.get_wall_time
        self._worker = environment.create_worker("dials")

    def compute_delay(self, address: str) -> float:
        """Return the seconds until `address` may be dialled."""
        state = self._expire_debts()
        return max(state.debt_bytes.get(address, 0) / self._max_debt_bytes - 1, 0) * state.period_s

    def count_debt_bytes(self) -> int:
        return int(sum(self._expire_debts().debt_bytes.values()))

    def add_debt(self, address: str, byte_count: int, *, is_stored: bool = True) -> None:
        """The debt is capped at twice the limit, so that `compute_delay` returns at most one period."""
        state = self._expire_debts()
        state.debt_bytes[address] = min(
            state.debt_bytes.get(address, 0) + byte_count, 2 * self._max_debt_bytes
        )
        if is_stored:
            self._store_state()

    def apply_settlement(self, settlement: Settlement) -> None:
        state = self._expire_debts()
        state.period_s = settlement.period_s
        if settlement.is_settled:
            state.debt_bytes.clear()
        self._store_state()

    def _expire_debts(self) -> _State:
        state, now = self._state, self._get_time()
        expired_bytes = max(now - state.updated_at, 0) / state.period_s * self._max_debt_bytes
        state.debt_bytes = {
            address: min(byte_count - expired_bytes, 2 * self._max_debt_bytes)
            for address, byte_count in state.debt_bytes.items()
            if byte_count > expired_bytes
        }
        state.updated_at = now
        return state

    def _store_state(self) -> None:
        self._tasks.start_task(self._worker.run_function(self._write_row))

    def _write_row(self) -> None:
        # The blob store reports a full or failing disk, and the count in memory still applies.
        with contextlib.suppress(sqlite3.Error), self._database:
            self._database.execute("UPDATE debt SET state = ?", (msgspec.msgpack.encode(self._state),))
