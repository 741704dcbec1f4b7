"""What a clinic of a private network withholds: all that its notes determine, besides its noisy update.

tests/privacy/test_withholding.py classifies every field of every message that a clinic sends.
"""

from typing import Any, Final, TypeVar

import msgspec

from peermoe.matching.protocol import MatchReport
from peermoe.protocol import control

MessageT = TypeVar("MessageT", bound=msgspec.Struct)

WITHHELD_MESSAGES: Final = (control.Problem, control.Declare)
# The coordinator's calls whose answers or refusals depend on the notes.
REFUSED_CALLS: Final = (control.EvaluateRelease, control.CompareRelease, control.CheckModel)
CONSTANT_FIELDS: Final[dict[type, dict[str, Any]]] = {
    control.Hello: {"has_training_notes": False},
    control.Intent: {"example_counts": {}, "usage": None, "next_experts": []},
    control.Health: {
        "note_count": None,
        "exported_at": None,
        "export_problem": None,
        "incompatible_columns": (),
        "used_experts": None,
        "has_test_notes": None,
    },
    control.SharedOffer: {"example_count": 1, "scalars": {}},
    control.Finished: {
        "accuracy": None,
        "match_report": MatchReport(),
        "comparison": None,
        "quality": None,
        "shifts": (),
    },
}


def withhold_fields(message: MessageT) -> MessageT:
    return msgspec.structs.replace(message, **CONSTANT_FIELDS.get(type(message), {}))


class MessageFilter:
    """One for each session."""

    def __init__(self) -> None:
        self._health: control.Health | None = None

    def filter_message(self, message: control.ClinicMessage) -> control.ClinicMessage | None:
        """A repeated `Health` would show that the exports have changed."""
        if isinstance(message, WITHHELD_MESSAGES) or (message := withhold_fields(message)) == self._health:
            return None
        if isinstance(message, control.Health):
            self._health = message
        return message
