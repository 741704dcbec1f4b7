"""The interface between the coordinator and a matching strategy."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Literal, Protocol

import msgspec

from peermoe.model.protocol import HeldOutScore, Signature

SignatureField = Literal["residual", "proxy"]


@dataclass(frozen=True)
class Cohorts:
    """The ledger's cohorts. A clinic without an assignment is on the expert's root lineage, whose
    number equals the expert's index. A root lineage is never closed; any other closes once it is empty.
    """

    # expert -> open lineage -> the round in which it was created
    lineages: Mapping[int, Mapping[int, int]]
    # clinic -> expert -> lineage, for non-root lineages only
    assignments: Mapping[str, Mapping[int, int]]

    def get_lineage(self, clinic: str, expert: int) -> int:
        return self.assignments.get(clinic, {}).get(expert, expert)


class SignatureRequest(msgspec.Struct, frozen=True, array_like=True):
    # The part of its signatures that the matcher reads. No other part may leave the clinic.
    field: SignatureField
    # The groups of the matcher's previous fit; see `peermoe.matching.profiles`.
    group_count: int = 0
    profiles: bytes = b""


@dataclass(frozen=True)
class MatchRequest:
    """What a clinic reports after the round's merges."""

    signature_request: SignatureRequest | None = None
    # expert -> lineages whose heads the clinic fetches and scores on held-out notes
    candidates: Mapping[int, Sequence[int]] | None = None


class MatchReport(msgspec.Struct, frozen=True, array_like=True):
    signatures: dict[int, Signature] = {}
    # expert -> lineage -> score, for an earlier round's request. Heads that could not be fetched are absent.
    scores: dict[int, dict[int, HeldOutScore]] = {}
    # The log-likelihood of the notes without a signature under each of the request's groups.
    group_scores: list[float] = []


@dataclass(frozen=True)
class Split:
    """Move `clinics`, all on `source`, to a new lineage that starts from the head of `source`."""

    expert: int
    source: int
    clinics: Sequence[str]


@dataclass(frozen=True)
class Move:
    """Move `clinics` to the open lineage `destination`. Moving all members is a rejoin."""

    expert: int
    destination: int
    clinics: Sequence[str]


class Matcher(Protocol):
    """A pure state machine. Its state is lost in a coordinator restart, and any report may be missing."""

    def create_requests(
        self, round_number: int, cohorts: Cohorts, usage: Mapping[str, Mapping[int, int]]
    ) -> dict[str, MatchRequest]:
        """`usage` maps each live clinic to its routed note count per expert. Absent clinics do nothing."""

    def decide_changes(
        self, round_number: int, cohorts: Cohorts, reports: Mapping[str, MatchReport]
    ) -> list[Split | Move]:
        """Called once after every round. Splits commit at once, and a move once its clinic is ready."""
