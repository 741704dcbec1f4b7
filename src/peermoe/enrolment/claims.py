"""What lets a witness enrol while the ledger, which needs that witness, cannot run."""

from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec

from peermoe.config import EnrolmentConfig
from peermoe.ledger.records import NodeEnrolled
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file


class Claim(msgspec.Struct, frozen=True):
    """The use of a founding or recovery invitation. It makes the invitation single-use without the ledger."""

    clinic: NodeEnrolled
    witness: NodeEnrolled
    # Unix times of the invitation's issue and of its use.
    issued_at_ms: int = 0
    claimed_at_ms: int = 0
    format_version: Literal[1] = 1

    def is_withdrawn(self, cutoffs_ms: Mapping[str, int]) -> bool:
        """A standby learns of a withdrawal only from the running ledger, possibly after the claim."""
        names = (self.clinic.name, self.witness.name)
        return any(self.issued_at_ms < cutoffs_ms.get(name, 0) <= self.claimed_at_ms for name in names)


class ClaimStore:
    """Lives beside the authority's key, because the coordinator's state directory may be lost."""

    def __init__(self, enrolment: EnrolmentConfig) -> None:
        self._directory = enrolment.ca_key_file.parent / "witnesses"

    def get_founding_key_file(self, witness: str) -> Path:
        return self._directory / f"{witness}.key"

    def remove_founding_key(self, witness: str) -> None:
        self.get_founding_key_file(witness).unlink(missing_ok=True)

    def read_claims(self) -> list[Claim]:
        remedy = "restore it from a standby or a backup"
        return [read_json_file(path, Claim, remedy) for path in self._directory.glob("*.json")]

    def write_claim(self, identifier: str, claim: Claim) -> None:
        replace_file(self._directory / f"{identifier}.json", encode_json_file(claim))
