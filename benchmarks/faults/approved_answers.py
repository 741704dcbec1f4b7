"""The approval gate's promise, as rules on the answers of `/v1/predict` without a `channel`."""

from collections.abc import Iterator
from typing import Any

from benchmarks.faults.probes import Verdict


class ApprovedAnswers:
    """The requests to one clinic must be sequential, and have the same texts."""

    def __init__(self) -> None:
        self.last_answers: dict[str, dict[str, Any]] = {}

    def get_version(self, clinic: str) -> int:
        """Return 0 before the clinic's first approved answer."""
        return int(self.last_answers.get(clinic, {}).get("shared_version", 0))

    def check_answer(self, clinic: str, answer: dict[str, Any]) -> Iterator[Verdict]:
        previous, is_approved = self.last_answers.get(clinic), answer["channel"] == "approved"
        if is_approved:
            self.last_answers[clinic] = answer
        if previous is None:
            return
        detail, increase = (clinic, previous, answer), answer["shared_version"] - previous["shared_version"]
        if is_approved and increase:
            yield "approved_version_rises", increase > 0, detail
        else:
            yield "approved_answer_is_unchanged", answer == previous, detail
