"""Committed records that a recovery from stale witnesses lacks. See journal/stale-recovery.md."""

from collections.abc import Mapping
from typing import Annotated

import msgspec

from peermoe.ledger.records import RecordsLost, format_expert

_MAX_LISTED_COUNT = 5
# Later versions are numbered above a clinic's report, and must still fit SQLite's and JSON's integers.
ReportedNumber = Annotated[int, msgspec.Meta(le=1 << 48)]


class Evidence(msgspec.Struct, frozen=True, array_like=True):
    """What a clinic has been told. A coordinator tells only what is committed."""

    # The highest sequence of its join and its receipts, or the version of its approved model.
    sequence: ReportedNumber = 0
    # expert -> the highest version number
    versions: dict[int, ReportedNumber] = {}
    # The last round that it has been told of. It ignores those up to this number.
    round: ReportedNumber = 0


class LossIndex(msgspec.Struct):
    # The highest `RecordsLost.seen_sequence`.
    seen_sequence: int = 0
    # expert -> a version number that a clinic may have served with other weights. Every head must exceed it.
    served_numbers: dict[int, int] = {}
    # Added to a promotion's sequence, so that its version exceeds those of the lost promotions.
    promotion_offset: int = 0
    # The newest loss, until the operator has accepted it.
    unaccepted: RecordsLost | None = None
    # The highest `RecordsLost.seen_round`, which every later round exceeds.
    seen_round: int = 0
    # The last `LossAccepted.epoch`. A copy of the ledger from before it may lose committed batches.
    accepted_epoch: int = 0

    def get_min_number(self, expert: int) -> int:
        return self.served_numbers.get(expert, -1) + 1


def find_loss(
    sequence: int,
    round_number: int,
    numbers: Mapping[int, int],
    index: LossIndex,
    evidence: Mapping[str, Evidence],
) -> RecordsLost | None:
    """Return what the clinics know beyond a ledger that ends at `sequence`, `round_number` and `numbers`."""
    known_sequence = max(sequence + index.promotion_offset, index.seen_sequence)
    clinics, served_numbers = set(), dict[int, int]()
    for name, item in evidence.items():
        for expert, number in item.versions.items():
            if number > numbers.get(expert, number):
                served_numbers[expert] = max(number, served_numbers.get(expert, 0))
                clinics.add(name)
        if item.sequence > known_sequence or item.round > max(round_number, index.seen_round):
            clinics.add(name)
    if not clinics:
        return None
    return RecordsLost(
        kept_sequence=sequence,
        seen_sequence=max(evidence[name].sequence for name in clinics),
        versions={expert: (numbers[expert], number) for expert, number in sorted(served_numbers.items())},
        clinics=tuple(sorted(clinics)[:_MAX_LISTED_COUNT]),
        seen_round=max(evidence[name].round for name in clinics),
    )


def create_loss(sequence: int, committed_sequences: Mapping[str, int]) -> RecordsLost:
    """`committed_sequences` has the last committed record of each copy that contradicts this ledger."""
    return RecordsLost(
        kept_sequence=sequence,
        seen_sequence=max(committed_sequences.values(), default=sequence),
        versions={},
        clinics=tuple(sorted(committed_sequences)[:_MAX_LISTED_COUNT]),
    )


def describe_loss(loss: RecordsLost) -> str:
    if not loss.clinics:
        return (
            f"the witnesses may lack committed records after record {loss.kept_sequence} ({loss.doubt}), and "
            "every save, promotion and revocation among them"
        )
    parts = [
        f"versions {kept + 1} to {served} of expert {format_expert(expert)}"
        for expert, (kept, served) in list(loss.versions.items())[:_MAX_LISTED_COUNT]
    ]
    if (unlisted_count := len(loss.versions) - _MAX_LISTED_COUNT) > 0:
        parts.append(f"versions of {unlisted_count} more experts")
    if loss.seen_sequence > loss.kept_sequence:
        parts.insert(0, f"at least records {loss.kept_sequence + 1} to {loss.seen_sequence}")
    if not parts:
        parts.append(
            f"up to round {loss.seen_round}" if loss.seen_round else f"up to record {loss.seen_sequence}"
        )
    return (
        f"the witnesses lack committed records that {', '.join(loss.clinics)} saw ({'; '.join(parts)}), and "
        "every save, promotion and revocation among them"
    )
