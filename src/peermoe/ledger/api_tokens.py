"""The scoped tokens of the coordinator's API, and the revocations of the clinics' tokens."""

from collections.abc import Mapping

import msgspec

from peermoe.ledger.records import TokenCreated, TokenRevoked


class TokenIndex(msgspec.Struct):
    by_digest: dict[str, TokenCreated] = {}
    # name -> the Unix time before which its tokens are void, also those that only some machine's file has
    cutoffs_ms: dict[str, int] = {}
    clinic_cutoffs_ms: dict[str, dict[str, int]] = {}

    def list_missing_revocations(
        self, clinic: str, cutoffs_ms: Mapping[str, int]
    ) -> tuple[TokenRevoked, ...]:
        known_ms = self.clinic_cutoffs_ms.get(clinic, {})
        return tuple(
            TokenRevoked(name=name, cutoff_ms=cutoff_ms, clinic=clinic)
            for name, cutoff_ms in cutoffs_ms.items()
            if cutoff_ms > known_ms.get(name, 0)
        )

    def add_record(self, record: TokenCreated | TokenRevoked) -> None:
        if isinstance(record, TokenCreated):
            self.by_digest[record.digest] = record
        else:
            known_ms = (
                self.clinic_cutoffs_ms.setdefault(record.clinic, {}) if record.clinic else self.cutoffs_ms
            )
            known_ms[record.name] = max(record.cutoff_ms, known_ms.get(record.name, 0))
        self.by_digest = {digest: token for digest, token in self.by_digest.items() if self.is_valid(token)}

    def is_valid(self, token: TokenCreated) -> bool:
        return token.created_at_ms >= self.cutoffs_ms.get(token.name, 0)
