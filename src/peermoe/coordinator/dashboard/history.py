"""What the dashboard remembers across restarts of the coordinator. It may be lost at any time."""

import logging
import statistics
from collections.abc import Collection
from pathlib import Path
from typing import Final, Literal

import msgspec

from peermoe.coordinator.dashboard.overview import RoundSummary, summarise_round
from peermoe.protocol.control import Health
from peermoe.protocol.reports import RoundResult

logger = logging.getLogger(__name__)

ROUND_COUNT: Final = 64


class ClinicHistory(msgspec.Struct, kw_only=True, gc=False):
    health: Health | None = None
    accuracy: float | None = None
    accuracy_round: int | None = None
    # The last round in which it set out to contribute, and that round's counts.
    contribution_round: int | None = None
    contribution_count: int = 0
    included_count: int = 0
    total_included_count: int = 0


class History(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    rounds: list[RoundSummary] = []
    clinics: dict[str, ClinicHistory] = {}

    def get_clinic(self, name: str) -> ClinicHistory:
        return self.clinics.get(name) or self.clinics.setdefault(name, ClinicHistory())

    def add_round(self, result: RoundResult, members: Collection[str]) -> None:
        """A clinic that was not measured counts with its last accuracy, so that absences move no mean."""
        for name, outcome in result.clinics.items():
            clinic = self.get_clinic(name)
            if outcome.accuracy is not None:
                clinic.accuracy, clinic.accuracy_round = outcome.accuracy, result.round
            if outcome.contribution_count:
                clinic.contribution_round, clinic.contribution_count = (
                    result.round,
                    outcome.contribution_count,
                )
                clinic.included_count = outcome.included_count
                clinic.total_included_count += outcome.included_count
        self.clinics = {name: clinic for name, clinic in self.clinics.items() if name in members}
        accuracies = [clinic.accuracy for clinic in self.clinics.values() if clinic.accuracy is not None]
        summary = summarise_round(result)
        summary.accuracy = statistics.fmean(accuracies) if accuracies else None
        summary.accuracy_clinic_count = len(accuracies)
        # The page shows only the last round's notices.
        earlier = [msgspec.structs.replace(item, notices=[]) for item in self.rounds[1 - ROUND_COUNT :]]
        self.rounds = [*earlier, summary]


def load_history(path: Path) -> History:
    try:
        return msgspec.json.decode(path.read_bytes(), type=History)
    except FileNotFoundError:
        return History()
    except (OSError, msgspec.MsgspecError) as error:
        logger.warning("the dashboard starts without its history, because %s is unreadable: %s", path, error)
        return History()
