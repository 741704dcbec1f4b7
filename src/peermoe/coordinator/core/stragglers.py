"""Which live clinics are slow, and how long a round waits for them. See journal/round-tail.md."""

import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping

from peermoe.coordinator.core.fleet import Member

# The finished clinics show how long the work takes once they outnumber the others by this ratio.
_FINISHED_RATIO = 9
# Scheduling noise alone delays a clinic by up to this much.
_MIN_GRACE_S = 1.1
# One straggler may delay this many clinics for the whole grace period, and more clinics for a part of it.
_MAX_DELAYED_COUNT = 150
# The seals may omit one in this many contributions: of all clinics, of those with the slowest uplinks, and of
# each other large link class. The first two stay above 99% although a clinic is wrongly taken for absent.
_MIN_SAVED_PER_OMITTED, _MIN_SLOWEST_SAVED_PER_OMITTED, _MIN_CLASS_SAVED_PER_OMITTED = 150, 200, 100
# A smaller class could never spare a single slow clinic.
_MIN_CLASS_SIZE = 50
# Their authors are at most one in this many clinics.
_MAX_OMITTED_CLINIC_RATIO = 50
# Those clinics get this part of the grace period, less the time that the remaining seals take anyway.
_OMITTED_GRACE_FRACTION, _SEALING_S_PER_CLINIC = 1 / 40, 0.00004
# A clinic is slow if it trains for longer than this multiple of the median, plus the margin.
_SLOW_RATIO, _SLOW_MARGIN_S = 3, 0.3
_MAX_BACKOFF_EXPONENT = 6
_EXCESS_UNIT_S = 1 / 16


class StragglerTimer:
    """Once 90% of the clinics have finished, the others get as much time again."""

    def __init__(self, started_at: float) -> None:
        self.deadline = math.inf
        self._started_at = started_at
        self._grace_s = math.inf
        self._progress = (0, started_at)
        self._omission_deadline = math.inf

    def has_expired(self, now: float, finished_count: int, awaited_count: int) -> bool:
        if finished_count != self._progress[0]:
            self._progress = finished_count, now
        if self.deadline == math.inf and finished_count >= _FINISHED_RATIO * max(awaited_count, 1):
            self._grace_s = max(now - self._started_at, _MIN_GRACE_S)
            self.deadline = now + self._grace_s
        return now >= self.deadline

    def allow_retry(self, now: float) -> None:
        """A clinic must upload again because its holder has failed, which does not make it a straggler."""
        self.deadline = max(self.deadline, now + _MIN_GRACE_S)

    def delays_too_many(self, now: float, awaited_count: int) -> bool:
        """Whether no clinic has finished for the awaited ones' part of the grace period.

        A large fleet has a straggler in nearly every round, and would otherwise always wait to the deadline.
        """
        finished_count, finished_at = self._progress
        return (now - finished_at) * finished_count > self._grace_s * _MAX_DELAYED_COUNT * awaited_count

    def can_omit_clinics(
        self,
        now: float,
        unfinished: set[str],
        finished: set[str],
        members: Mapping[str, Member],
        count_unsaved: Callable[[str], int | None],
    ) -> bool:
        """Whether the unsaved work fits the budgets, and has had its part of the grace period.

        `count_unsaved` returns None for a clinic that has not announced its experts.
        """
        is_near = max(_MAX_OMITTED_CLINIC_RATIO * len(unfinished), _MIN_SAVED_PER_OMITTED) <= len(finished)
        if self._omission_deadline == math.inf and is_near:
            all_members = [members[name] for name in (*finished, *unfinished)]
            # A link class is an octave of uplink rates.
            classes: dict[int, list[Member]] = defaultdict(list)
            for member in all_members:
                classes[int(member.uplink_mbps).bit_length()].append(member)
            budgets = [
                (all_members, _MIN_SAVED_PER_OMITTED),
                (classes[min(classes)], _MIN_SLOWEST_SAVED_PER_OMITTED),
                *(
                    (group, _MIN_CLASS_SAVED_PER_OMITTED)
                    for group in classes.values()
                    if len(group) >= _MIN_CLASS_SIZE
                ),
            ]
            max_count = max(len(member.example_counts) for member in all_members)
            unsaved = {name: count_unsaved(name) or max_count for name in unfinished}
            if all(
                ratio * sum(unsaved.get(member.name, 0) for member in group)
                <= sum(len(member.example_counts) for member in group if member.name in finished)
                for group, ratio in budgets
            ):
                sealing_s = _SEALING_S_PER_CLINIC * len(finished)
                self._omission_deadline = now + _OMITTED_GRACE_FRACTION * self._grace_s - sealing_s
        return now >= self._omission_deadline


def list_overdue_members(served_s: Mapping[Member, float], committed_s: float) -> list[Member]:
    """Return the clinics that served their merges over a median round time after the last commit.

    The list is empty if they are many, because then the cause is not theirs.
    """
    limit_s = committed_s + max(statistics.median(served_s.values() or [0.0]), _MIN_GRACE_S)
    overdue = [member for member, duration_s in served_s.items() if duration_s > limit_s]
    return overdue if (_FINISHED_RATIO + 1) * len(overdue) <= len(served_s) else []


def update_speeds(
    round_number: int,
    trained_s: Mapping[Member, float],
    untrained: list[Member],
    elapsed_s: float,
    overdue: Collection[Member] = (),
) -> None:
    """Mark the clinics that trained far slower than the fleet. `untrained` had not finished at `elapsed_s`.

    `overdue` are marked too: they have slowed down after their training.

    Every clinic trains whatever its roles, so a recovery shows too. Each slow round doubles the time until a
    clinic gets roles again, and only an equally long time without one resets that.
    """
    limit_s = _SLOW_RATIO * statistics.median(trained_s.values() or [math.inf]) + _SLOW_MARGIN_S
    slow = [member for member, duration_s in trained_s.items() if duration_s > limit_s]
    slow += [member for member in untrained if elapsed_s > limit_s or member.missed_round_count]
    for member in dict.fromkeys([*slow, *overdue]):
        if round_number > member.slow_until_round + 2**member.slow_round_count:
            member.slow_round_count = 0
        member.slow_round_count = min(member.slow_round_count + 1, _MAX_BACKOFF_EXPONENT)
        member.slow_until_round = round_number + 2**member.slow_round_count
    for member in (*trained_s, *untrained):
        member.is_slow = round_number < member.slow_until_round
        member.trained_s = trained_s.get(member, 0.0)
        # It is 0 for most clinics, so that noise moves no role.
        excess_s = min(max(member.trained_s - limit_s / 2, 0.0), limit_s / 2)
        member.excess_training_s = (
            (member.excess_training_s + excess_s) / 2 // _EXCESS_UNIT_S * _EXCESS_UNIT_S
        )
