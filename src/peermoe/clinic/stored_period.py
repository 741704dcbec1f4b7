"""Keeps the byte limiter's period across restarts, if the coordinator's differs from `clinic.toml`."""

import contextlib
import math
import zlib
from pathlib import Path

from peermoe.clinic.coordinator_dialer import CoordinatorDialer
from peermoe.environment import Environment

_FILE_NAME = "period.v1"
# The default deadline varies a little with the clinics' uplinks.
_TOLERANCE = 0.1


class StoredPeriod:
    def __init__(self, state_directory: Path, environment: Environment, configured_s: float) -> None:
        self._cache = environment.open_cache(state_directory / "limiter")
        self._worker = environment.create_worker("limiter")
        self.period_s = configured_s
        with contextlib.suppress(OSError, ValueError, zlib.error):
            self.period_s = float(zlib.decompress(self._cache.read_file(_FILE_NAME)))

    async def store_changes(self, dialer: CoordinatorDialer) -> None:
        limiter = dialer.limiter
        while await dialer.changed.wait_until(
            lambda: not math.isclose(limiter.period_s, self.period_s, rel_tol=_TOLERANCE)
        ):
            self.period_s = limiter.period_s
            with contextlib.suppress(OSError):
                content = zlib.compress(str(self.period_s).encode())
                await self._worker.run_function(self._cache.write_file, _FILE_NAME, content)
