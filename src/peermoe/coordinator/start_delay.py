"""Keeps a coordinator that is killed in a loop from spending the last reconnections of a period."""

import contextlib
from itertools import takewhile, zip_longest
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
# The uptime is stored each time it has grown by this factor, so an idle process seldom writes.
_UPTIME_STORE_RATIO = 1.05


class _StartRecord(msgspec.Struct, frozen=True):
    # Unix times. `listened_at` is None if the last process ended before it listened.
    listened_at: float | None = None
    low_until: float = 0.0
    max_delay_s: float = 0.0
    # Of the last processes that listened, each until its successor's start.
    uptimes_s: tuple[float, ...] = ()
    # The part of each of the last `uptimes_s` in which no process ran. Release 0.2.1 stores none.
    downtimes_s: tuple[float, ...] = ()
    # The last process ran at least this long after `listened_at`.
    min_uptime_s: float | None = None


def _compute_delay(record: _StartRecord) -> float:
    def list_last_uptimes(limit_s: float) -> list[float]:
        return list(takewhile(lambda uptime_s: uptime_s < limit_s, reversed(record.uptimes_s)))

    max_slow_s = _MAX_SLOW_UPTIME_SHARE * record.max_delay_s / _MAX_DELAY_SHARE
    durations_s = zip_longest(list_last_uptimes(max_slow_s), reversed(record.downtimes_s), fillvalue=0.0)
    # The rate of starts identifies a loop, but a process has to outlive only its predecessors' running time.
    slow_uptimes_s = [total_s - down_s for total_s, down_s in durations_s if total_s >= _MAX_UPTIME_S]
    if len(slow_uptimes_s) >= _SLOW_LOOP_LENGTH:
        return _UPTIME_RATIO * max(_MAX_UPTIME_S, *slow_uptimes_s[:_SLOW_LOOP_LENGTH])
    if len(fast_uptimes_s := list_last_uptimes(_MAX_UPTIME_S)) >= _LOOP_LENGTH:
        return min(_UPTIME_RATIO * max(fast_uptimes_s), record.max_delay_s)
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
        self._stored_record, uptimes_s, downtimes_s = record, record.uptimes_s, record.downtimes_s
        if record.listened_at is not None:
            elapsed_s = abs(now - record.listened_at)
            downtime_s = 0.0 if record.min_uptime_s is None else max(elapsed_s - record.min_uptime_s, 0.0)
            uptimes_s = (*uptimes_s, elapsed_s)[-_MAX_UPTIME_COUNT:]
            downtimes_s = (*downtimes_s, downtime_s)[-_MAX_UPTIME_COUNT:]
        self._record = msgspec.structs.replace(
            record, listened_at=None, uptimes_s=uptimes_s, downtimes_s=downtimes_s
        )
        self.delay_s = _compute_delay(self._record) if now < record.low_until else 0.0

    def record_listening(self) -> None:
        self._record = msgspec.structs.replace(self._record, listened_at=self._get_time(), min_uptime_s=0.0)

    def record_level(self, is_low: bool, period_s: float) -> None:
        """`is_low` means that the token bucket may not cover another restart."""
        if is_low != ((now := self._get_time()) < self._record.low_until):
            self._record = msgspec.structs.replace(
                self._record, low_until=is_low * (now + period_s), max_delay_s=_MAX_DELAY_SHARE * period_s
            )

    async def store_changes(self) -> None:
        self._record_uptime()
        if self._record != self._stored_record:
            self._stored_record, content = self._record, msgspec.json.encode(self._record)
            with contextlib.suppress(OSError):
                await self._worker.run_function(self._cache.write_file, _FILE_NAME, content)

    def _record_uptime(self) -> None:
        if self._record.listened_at is not None:
            uptime_s = self._get_time() - self._record.listened_at
            if uptime_s > max(_UPTIME_STORE_RATIO * (self._record.min_uptime_s or 0.0), _MAX_UPTIME_S):
                self._record = msgspec.structs.replace(self._record, min_uptime_s=uptime_s)
