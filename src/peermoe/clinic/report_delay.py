"""How long a holder's report waits for others to share its frame. No I/O."""

from peermoe.protocol.control import ClinicMessage, Finished, Held, Intent

# It is below two thirds, so that the last reports leave promptly even if a third of the authors are absent.
_EARLY_SHARE = 0.6
# A small count varies too much between rounds.
_MIN_PROMPT_COUNT = 16
_EARLY_DELAY_RATIO, _MAX_EARLY_DELAY_S = 6, 0.25


class ReportDelay:
    """No seal waits for a round's early reports. The previous round's count tells which ones are early."""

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
                self._report_count += bool(message.pin.clinic)
            case Intent():
                count, self._report_count = self._report_count, 0
                self._early_count = min(int(_EARLY_SHARE * count), count - _MIN_PROMPT_COUNT)
            case Finished():
                self._early_count = 0
