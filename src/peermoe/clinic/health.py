"""Keeps the coordinator informed of this clinic's software and the state of its exports."""

from collections.abc import Collection, Sequence
from importlib.metadata import version

import msgspec

from peermoe.blobs.store import compute_digest
from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.config import NoteFormat
from peermoe.data.exports import ExportSnapshot
from peermoe.data.table import normalise_name
from peermoe.model.protocol import ModelSpec
from peermoe.protocol.control import MAX_REPORTED_COLUMN_COUNT, Health
from peermoe.text.vocabulary import Vocabulary

_SOFTWARE_VERSION = version("peermoe")
# In hexadecimal digits. Too short to identify a clinic's added words.
_DIGEST_LENGTH = 4


def compute_input_digests(network: ModelSpec, local: ModelSpec, note_format: NoteFormat) -> tuple[str, str]:
    """Return `Health.input_digests`. A network that records its columns refuses others at the start."""

    def compute_short_digest(value: object) -> str:
        return compute_digest(msgspec.msgpack.encode(value))[:_DIGEST_LENGTH]

    network_words, local_words = (
        (vocabulary.is_closed, sorted(vocabulary.additions))
        for vocabulary in (network.vocabulary or Vocabulary(), local.vocabulary or Vocabulary())
    )
    columns = [] if network.columns else sorted(map(normalise_name, note_format.text_columns[1:]))
    return (
        "" if local_words == network_words else compute_short_digest(local_words),
        compute_short_digest(columns) if columns else "",
    )


class HealthReporter:
    def __init__(
        self, link: CoordinatorLink, witness: str | None, input_digests: tuple[str, str], is_training: bool
    ) -> None:
        self._link = link
        # It stays at the clinic.
        self.sql_error = ""
        self.health = Health(_SOFTWARE_VERSION, witness, is_training=is_training, input_digests=input_digests)

    def send_health(self) -> None:
        self._link.send_message(self.health)

    def handle_exports(self, snapshot: ExportSnapshot, is_training: bool) -> None:
        self.sql_error = snapshot.sql_error
        self.health = msgspec.structs.replace(
            self.health,
            note_count=len(snapshot.train.texts),
            exported_at=None if snapshot.modified_at is None else max(int(snapshot.modified_at), 0),
            export_problem=snapshot.problem if is_training else None,
            is_training=is_training,
            has_test_notes=bool(snapshot.test and snapshot.test.texts),
        )
        self.send_health()

    def set_used_experts(self, experts: Collection[int], *, is_reported: bool) -> None:
        """For a coordinator that starts between rounds. `is_reported` if an `Intent` has them."""
        mask = sum(1 << expert for expert in experts)
        content = mask.to_bytes((mask.bit_length() + 7) // 8, "little")
        is_first = self.health.used_experts is None
        self.health = msgspec.structs.replace(self.health, used_experts=content)
        if is_first and not (is_reported and experts):
            self.send_health()

    def set_incompatible_columns(self, names: Sequence[str]) -> None:
        columns = tuple(names[:MAX_REPORTED_COLUMN_COUNT])
        if columns != self.health.incompatible_columns:
            self.health = msgspec.structs.replace(self.health, incompatible_columns=columns)
            self.send_health()
