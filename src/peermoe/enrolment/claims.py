"""What lets a witness enrol while the ledger, which needs that witness, cannot run."""

import contextlib
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec

from peermoe.config import EnrolmentConfig
from peermoe.enrolment.cutoffs import compute_next_cutoff
from peermoe.ledger.records import ClaimsWithdrawn, NodeEnrolled
from peermoe.ledger.state import LedgerState
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file


class Claim(msgspec.Struct, frozen=True):
    """The use of a founding or recovery invitation. It makes the invitation single-use without the ledger."""

    clinic: NodeEnrolled
    witness: NodeEnrolled
    # Unix times of the invitation's issue and of its use.
    issued_at_ms: int = 0
    claimed_at_ms: int = 0
    # Unlike a recovery, it replaces no other key of the witness.
    is_founding: bool = False
    format_version: Literal[1] = 1

    def is_withdrawn(self, cutoffs_ms: Mapping[str, int]) -> bool:
        """A standby learns of a withdrawal only from the running ledger, possibly after the claim."""
        names = (self.clinic.name, self.witness.name)
        return any(self.issued_at_ms < cutoffs_ms.get(name, 0) <= self.claimed_at_ms for name in names)


def create_claim_withdrawal(state: LedgerState, name: str) -> ClaimsWithdrawn:
    """A revocation also covers the keys whose claims are still in another machine's files."""
    cutoff_ms = compute_next_cutoff([name], state.invitation_cutoffs_ms, state.claim_cutoffs_ms)
    return ClaimsWithdrawn(names=(name,), cutoff_ms=cutoff_ms)


class ClaimStore:
    """Lives beside the authority's key, because the coordinator's state directory may be lost."""

    def __init__(self, enrolment: EnrolmentConfig) -> None:
        self._directory = enrolment.ca_key_file.parent / "witnesses"

    def get_founding_key_file(self, witness: str) -> Path:
        """Only a network that release 0.1.0 created has this file, until the witness first connects."""
        return self._directory / f"{witness}.key"

    def remove_founding_key(self, witness: str) -> None:
        # A standby's directory may be read-only, and no `join` receives this key.
        with contextlib.suppress(OSError):
            self.get_founding_key_file(witness).unlink()

    def read_claims(self) -> list[Claim]:
        remedy = "restore it from a standby or a backup"
        return [read_json_file(path, Claim, remedy) for path in self._directory.glob("*.json")]

    def write_claim(self, identifier: str, claim: Claim) -> None:
        replace_file(self._directory / f"{identifier}.json", encode_json_file(claim))
