"""Keeps the coordinator informed of this clinic's software and the state of its exports."""

from collections.abc import Collection, Sequence
from importlib.metadata import version

import msgspec

from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.data.exports import ExportSnapshot
from peermoe.protocol.control import MAX_REPORTED_COLUMN_COUNT, Health

_SOFTWARE_VERSION = version("peermoe")


class HealthReporter:
    def __init__(self, link: CoordinatorLink, witness: str | None) -> None:
        self._link = link
        self._health = Health(_SOFTWARE_VERSION, witness)

    def send_health(self) -> None:
        self._link.send_message(self._health)

    def handle_exports(self, snapshot: ExportSnapshot, is_training: bool) -> None:
        self._health = msgspec.structs.replace(
            self._health,
            note_count=len(snapshot.train.texts),
            exported_at=None if snapshot.modified_at is None else max(int(snapshot.modified_at), 0),
            export_problem=snapshot.problem if is_training else None,
            is_training=is_training,
        )
        self.send_health()

    @property
    def health(self) -> Health:
        return self._health

    def set_used_experts(self, experts: Collection[int], *, is_reported: bool) -> None:
        """For a coordinator that starts between rounds. `is_reported` if an `Intent` has them."""
        mask = sum(1 << expert for expert in experts)
        content = mask.to_bytes((mask.bit_length() + 7) // 8, "little")
        is_first = self._health.used_experts is None
        self._health = msgspec.structs.replace(self._health, used_experts=content)
        if is_first and not (is_reported and experts):
            self.send_health()

    def set_incompatible_columns(self, names: Sequence[str]) -> None:
        columns = tuple(names[:MAX_REPORTED_COLUMN_COUNT])
        if columns != self._health.incompatible_columns:
            self._health = msgspec.structs.replace(self._health, incompatible_columns=columns)
            self.send_health()
