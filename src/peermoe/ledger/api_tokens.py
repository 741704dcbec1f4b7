"""The scoped API tokens of the coordinator and of each clinic, and their revocations."""

import msgspec

from peermoe.http_api.tokens import Scope, Token, TokenSet
from peermoe.ledger.records import Record, TokenCreated, TokenRevoked


class TokenIndex(msgspec.Struct):
    """`clinic` is None for the coordinator."""

    by_digest: dict[str, TokenCreated] = {}
    clinic_tokens: dict[str, dict[str, TokenCreated]] = {}
    # clinic, or "" for the coordinator -> `TokenSet.revoked`
    revoked: dict[str, dict[str, str]] = {}
    cutoffs_ms: dict[str, int] = {}
    clinic_cutoffs_ms: dict[str, dict[str, int]] = {}

    def create_set(self, clinic: str | None = None) -> TokenSet:
        records = self.clinic_tokens.get(clinic, {}) if clinic else self.by_digest
        return TokenSet(
            tokens={digest: _convert_record(record) for digest, record in records.items()},
            revoked=dict(self.revoked.get(clinic or "", {})),
            cutoffs_ms=dict(self.clinic_cutoffs_ms.get(clinic, {}) if clinic else self.cutoffs_ms),
        )

    def list_missing_records(self, file_set: TokenSet, clinic: str | None = None) -> list[Record]:
        known = self.create_set(clinic)
        merged = known.import_file(file_set)
        identifiers: dict[str, list[str]] = {
            name: [] for name, value in merged.cutoffs_ms.items() if value != known.cutoffs_ms.get(name)
        }
        for identifier in sorted(merged.revoked.keys() - known.revoked.keys()):
            identifiers.setdefault(merged.revoked[identifier], []).append(identifier)
        revocations: list[Record] = [
            TokenRevoked(
                name=name, cutoff_ms=merged.cutoffs_ms.get(name, 0), clinic=clinic, identifiers=tuple(items)
            )
            for name, items in identifiers.items()
        ]
        return revocations + [
            TokenCreated(
                name=token.name,
                digest=digest,
                scopes=tuple(sorted(map(str, token.scopes))),
                created_at_ms=token.created_at_ms,
                identifier=token.identifier,
                clinic=clinic,
            )
            for digest, token in merged.tokens.items()
            if digest not in known.tokens
        ]

    def add_record(self, record: TokenCreated | TokenRevoked) -> None:
        clinic = record.clinic
        if isinstance(record, TokenCreated):
            (self.clinic_tokens.setdefault(clinic, {}) if clinic else self.by_digest)[record.digest] = record
        else:
            if record.identifiers:
                self.revoked.setdefault(clinic or "", {}).update(
                    dict.fromkeys(record.identifiers, record.name)
                )
            if record.cutoff_ms:
                known_ms = self.clinic_cutoffs_ms.setdefault(clinic, {}) if clinic else self.cutoffs_ms
                known_ms[record.name] = max(record.cutoff_ms, known_ms.get(record.name, 0))
        token_set = self.create_set(clinic)
        for digest, token in token_set.tokens.items():
            if token_set.is_revoked(token):
                del (self.clinic_tokens[clinic] if clinic else self.by_digest)[digest]


def _convert_record(record: TokenCreated) -> Token:
    return Token(record.name, frozenset(map(Scope, record.scopes)), record.identifier, record.created_at_ms)
