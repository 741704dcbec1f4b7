"""What lets a witness enrol while the ledger, which needs that witness, cannot run."""

from pathlib import Path
from typing import Literal

import msgspec

from peermoe.config import EnrolmentConfig
from peermoe.errors import InputError
from peermoe.ledger.records import NodeEnrolled
from peermoe.storage.files import read_file, replace_file


class Claim(msgspec.Struct, frozen=True):
    """The use of a founding or recovery invitation. It makes the invitation single-use without the ledger."""

    clinic: NodeEnrolled
    witness: NodeEnrolled
    format_version: Literal[1] = 1


class ClaimStore:
    """Lives beside the authority's key, because the coordinator's state directory may be lost."""

    def __init__(self, enrolment: EnrolmentConfig) -> None:
        self._directory = enrolment.ca_key_file.parent / "witnesses"

    def get_founding_key_file(self, witness: str) -> Path:
        return self._directory / f"{witness}.key"

    def remove_founding_key(self, witness: str) -> None:
        self.get_founding_key_file(witness).unlink(missing_ok=True)

    def read_claims(self) -> list[Claim]:
        try:
            return [
                msgspec.json.decode(read_file(path), type=Claim) for path in self._directory.glob("*.json")
            ]
        except msgspec.MsgspecError as error:
            raise InputError(f"a claim in {self._directory} is damaged: {error}") from error

    def write_claim(self, identifier: str, claim: Claim) -> None:
        replace_file(self._directory / f"{identifier}.json", msgspec.json.encode(claim))
