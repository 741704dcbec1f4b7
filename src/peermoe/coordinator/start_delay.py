"""Keeps a coordinator that is killed in a loop from spending the last reconnections of a period."""

import contextlib
from itertools import takewhile
from pathlib import Path

import msgspec

from peermoe.environment import Environment

_FILE_NAME = "starts.v1"
# A loop is this many processes in a row whose successor started within this time of their listener.
_LOOP_LENGTH, _MAX_UPTIME_S = 2, 20.0
# The delay is this multiple of the longest among this many of the loop's last uptimes.
_UPTIME_RATIO, _MAX_UPTIME_COUNT = 1.5, 16
# Of a period. With a short period, the back-off that the delay prevents is short too.
_MAX_DELAY_SHARE = 0.01
# A slow loop has this many longer uptimes, each under this share of a period. An operator may cause a few.
_SLOW_LOOP_LENGTH, _MAX_SLOW_UPTIME_SHARE = 4, 0.1


class _StartRecord(msgspec.Struct, frozen=True):
    # Unix times. `listened_at` is None if the last process ended before it listened.
    listened_at: float | None = None
    low_until: float = 0.0
    max_delay_s: float = 0.0
    # Of the last processes that listened.
    uptimes_s: tuple[float, ...] = ()


def _compute_delay(uptimes_s: tuple[float, ...], max_delay_s: float) -> float:
    def list_last_uptimes(limit_s: float) -> list[float]:
        return list(takewhile(lambda uptime_s: uptime_s < limit_s, reversed(uptimes_s)))

    max_slow_s = _MAX_SLOW_UPTIME_SHARE * max_delay_s / _MAX_DELAY_SHARE
    slow_uptimes_s = [uptime_s for uptime_s in list_last_uptimes(max_slow_s) if uptime_s >= _MAX_UPTIME_S]
    if len(slow_uptimes_s) >= _SLOW_LOOP_LENGTH:
        return _UPTIME_RATIO * max(slow_uptimes_s[:_SLOW_LOOP_LENGTH])
    if len(fast_uptimes_s := list_last_uptimes(_MAX_UPTIME_S)) >= _LOOP_LENGTH:
        return min(_UPTIME_RATIO * max(fast_uptimes_s), max_delay_s)
    return 0.0


class StartDelay:
    """Once few reconnections are left, a process in a loop listens only after outliving its predecessors."""

    def __init__(self, state_directory: Path, environment: Environment) -> None:
        self._get_time = environment.get_wall_time
        self._cache = environment.open_cache(state_directory / "reconnects")
        self._worker = environment.create_worker("reconnects")
        record, now = _StartRecord(), self._get_time()
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            record = msgspec.json.decode(self._cache.read_file(_FILE_NAME), type=_StartRecord)
        self._stored_record, uptimes_s = record, record.uptimes_s
        if record.listened_at is not None:
            uptimes_s = (*uptimes_s, abs(now - record.listened_at))[-_MAX_UPTIME_COUNT:]
        self._record = msgspec.structs.replace(record, listened_at=None, uptimes_s=uptimes_s)
        self.delay_s = _compute_delay(uptimes_s, record.max_delay_s) if now < record.low_until else 0.0

    def record_listening(self) -> None:
        self._record = msgspec.structs.replace(self._record, listened_at=self._get_time())

    def record_level(self, is_low: bool, period_s: float) -> None:
        """`is_low` means that the token bucket may not cover another restart."""
        if is_low != ((now := self._get_time()) < self._record.low_until):
            self._record = msgspec.structs.replace(
                self._record, low_until=is_low * (now + period_s), max_delay_s=_MAX_DELAY_SHARE * period_s
            )

    async def store_changes(self) -> None:
        if self._record != self._stored_record:
            self._stored_record, content = self._record, msgspec.json.encode(self._record)
            with contextlib.suppress(OSError):
                await self._worker.run_function(self._cache.write_file, _FILE_NAME, content)
