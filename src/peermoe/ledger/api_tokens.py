"""The scoped tokens of the coordinator's API."""

import msgspec

from peermoe.ledger.records import TokenCreated, TokenRevoked


class TokenIndex(msgspec.Struct):
    by_digest: dict[str, TokenCreated] = {}
    # name -> the Unix time before which its tokens are void, also those that only some machine's file has
    cutoffs_ms: dict[str, int] = {}

    def add_record(self, record: TokenCreated | TokenRevoked) -> None:
        if isinstance(record, TokenCreated):
            self.by_digest[record.digest] = record
        else:
            self.cutoffs_ms[record.name] = max(record.cutoff_ms, self.cutoffs_ms.get(record.name, 0))
        self.by_digest = {digest: token for digest, token in self.by_digest.items() if self.is_valid(token)}

    def is_valid(self, token: TokenCreated) -> bool:
        return token.created_at_ms >= self.cutoffs_ms.get(token.name, 0)
