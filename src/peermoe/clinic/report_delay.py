"""How long a holder's report waits for others to share its frame. No I/O."""

from collections import Counter

from peermoe.protocol.control import ClinicMessage, CollectReports, Finished, Held, Intent

# It is below two thirds, so that the last reports leave promptly even if a third of the authors are absent.
_EARLY_SHARE = 0.6
# A small count varies too much between rounds.
_MIN_PROMPT_COUNT = 16
_EARLY_DELAY_RATIO, _MAX_EARLY_DELAY_S = 6, 0.25


class GroupReports:
    """Collects the reports of a group's masked contributions, up to the count that the coordinator names."""

    def __init__(self) -> None:
        self._round_number = 0
        # Both by expert and base version.
        self._target_counts: dict[tuple[int, int], int] = {}
        self._report_counts = Counter[tuple[int, int]]()

    def set_counts(self, message: CollectReports) -> bool:
        """Return whether a lower count has made collected reports due."""
        if message.round != self._round_number:
            self._round_number, self._target_counts, self._report_counts = message.round, {}, Counter()
        previous = self._target_counts
        self._target_counts = {(expert, version): count for expert, version, count in message.counts}
        return any(
            self._target_counts.get(base, 0) <= count < previous.get(base, 0)
            for base, count in self._report_counts.items()
        )

    def add_report(self, held: Held) -> bool:
        """Return whether it waits for further reports of its group."""
        base = held.pin.expert, held.pin.base_version
        if not held.sketch or base not in self._target_counts:
            return False
        self._report_counts[base] += 1
        return self._report_counts[base] < self._target_counts[base]


class ReportDelay:
    """No merge waits for a round's early unmasked contributions, which the last round's count tells."""

    def __init__(self, delay_s: float) -> None:
        self._delay_s, self._early_delay_s = (
            delay_s,
            max(delay_s, min(_EARLY_DELAY_RATIO * delay_s, _MAX_EARLY_DELAY_S)),
        )
        self._report_count = self._early_count = 0

    def get_delay_s(self, idle_s: float) -> float:
        """`idle_s` has passed since the last frame, so the report of a straggler's upload leaves at once."""
        if self._report_count < self._early_count:
            return self._early_delay_s
        return max(self._delay_s - idle_s, 0.0)

    def count_message(self, message: ClinicMessage) -> None:
        match message:
            case Held():
                self._report_count += bool(message.pin.clinic and not message.sketch)
            case Intent():
                count, self._report_count = self._report_count, 0
                self._early_count = min(int(_EARLY_SHARE * count), count - _MIN_PROMPT_COUNT)
            case Finished():
                self._early_count = 0
