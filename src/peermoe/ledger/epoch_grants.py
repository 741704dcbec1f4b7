"""Counts the byte limiter's grants to new epochs, so that no restart repeats one."""

from typing import Final

import msgspec

from peermoe.ledger.records import EpochStarted

# No fleet has more grants in a period.
_MAX_GRANT_COUNT: Final = 4
# In periods. A span with twice as many grants then also has the allowance for them.
_WINDOW_RATIO: Final = 1.1


class EpochGrants(msgspec.Struct):
    """An epoch without a record may have taken a grant and crashed, so it counts as one."""

    # The Unix times of the newest grants.
    times: list[float] = []

    def add_epoch(self, record: EpochStarted, previous_epoch: int) -> None:
        if record.started_at is not None and previous_epoch:
            count = min(record.epoch - previous_epoch - 1 + record.has_grant, _MAX_GRANT_COUNT)
            self.times = (self.times + count * [record.started_at])[-_MAX_GRANT_COUNT:]

    def count_recent(self, now: float, period_s: float) -> int:
        return sum(time > now - _WINDOW_RATIO * period_s for time in self.times)
