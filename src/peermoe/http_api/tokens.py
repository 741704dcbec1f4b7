"""Named API tokens with scopes. Only their SHA-256 is stored, in a file beside the administrator's token."""

import contextlib
import enum
import fcntl
import hashlib
import hmac
import logging
import os
import secrets
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Final, Literal

import msgspec

from peermoe.errors import InputError, RefusalError
from peermoe.storage.files import read_file, replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file

logger = logging.getLogger(__name__)


class Scope(enum.StrEnum):
    PREDICT = "predict"
    CONTRIBUTE = "contribute"
    MONITOR = "monitor"
    ADMIN = "admin"


class Token(msgspec.Struct, frozen=True):
    name: str
    scopes: frozenset[Scope]
    created_at_ms: int = 0


class TokenSet(msgspec.Struct):
    format_version: Literal[1] = 1
    # the SHA-256 of a secret -> its token
    tokens: dict[str, Token] = {}
    # name -> the Unix time before which its tokens are revoked
    cutoffs_ms: dict[str, int] = {}

    def has_name(self, name: str) -> bool:
        return any(token.name == name for token in self.tokens.values())

    def compute_cutoff(self, name: str) -> int:
        # The cutoff must follow the creation even if the clock was set back.
        times_ms = [token.created_at_ms + 1 for token in self.tokens.values() if token.name == name]
        return max([time.time_ns() // 10**6, self.cutoffs_ms.get(name, 0) + 1, *times_ms])

    def revoke_name(self, name: str, cutoff_ms: int | None = None) -> None:
        """The default `cutoff_ms` revokes all tokens of `name`."""
        merged = self.merge_set(TokenSet(cutoffs_ms={name: cutoff_ms or self.compute_cutoff(name)}))
        self.tokens, self.cutoffs_ms = merged.tokens, merged.cutoffs_ms

    def merge_set(self, other: "TokenSet") -> "TokenSet":
        """Return the tokens of both sets that neither has revoked."""
        cutoffs_ms = self.cutoffs_ms | {
            name: max(cutoff_ms, self.cutoffs_ms.get(name, 0)) for name, cutoff_ms in other.cutoffs_ms.items()
        }
        tokens = {
            digest: token
            for digest, token in (other.tokens | self.tokens).items()
            if token.created_at_ms >= cutoffs_ms.get(token.name, 0)
        }
        return TokenSet(tokens=tokens, cutoffs_ms=cutoffs_ms)


ADMIN_TOKEN: Final = Token("admin", frozenset([Scope.ADMIN]))


class TokenStore:
    def __init__(self, admin_token_file: Path) -> None:
        self._admin_secret = read_file(admin_token_file).strip()
        if not self._admin_secret:
            raise InputError(f"the API token file {admin_token_file} is empty")
        self._path = admin_token_file.with_name(f"{admin_token_file.name}.scoped.json")

    def find_token(self, secret: bytes) -> Token | None:
        """The file is read for every request, so a revocation needs no restart."""
        if hmac.compare_digest(secret, self._admin_secret):
            return ADMIN_TOKEN
        try:
            return self._read_tokens().get(hashlib.sha256(secret).hexdigest())
        except InputError as error:
            logger.error("%s", error)
            raise RefusalError(
                "corrupt_file", "the scoped tokens are unreadable; see the node's log"
            ) from error

    async def confirm_token(self, token: Token) -> None:
        """Raise RefusalError if another machine may have revoked `token`, which `find_token` returned."""

    def list_tokens(self, ledger_set: TokenSet | None = None) -> list[Token]:
        return list(self.read_token_set().merge_set(ledger_set or TokenSet()).tokens.values())

    def create_token(self, name: str, scopes: Iterable[Scope], ledger_set: TokenSet | None = None) -> str:
        """Return the secret, which cannot be read again. Only a coordinator has a `ledger_set`."""
        secret = secrets.token_hex(24)
        with self._edit_tokens() as token_set:
            known = token_set.merge_set(ledger_set or TokenSet())
            if name == ADMIN_TOKEN.name or known.has_name(name):
                raise InputError(f"a token named {name!r} exists; revoke it, or choose another name")
            created_at_ms = max(time.time_ns() // 10**6, known.cutoffs_ms.get(name, 0))
            digest = hashlib.sha256(secret.encode()).hexdigest()
            token_set.tokens[digest] = Token(name, frozenset(scopes), created_at_ms)
        return secret

    def revoke_token(self, name: str, *, missing_ok: bool = False, cutoff_ms: int | None = None) -> None:
        """With `missing_ok`, the cutoff is also written for a token that only the ledger may have."""
        with self._edit_tokens() as token_set:
            if not (missing_ok or token_set.has_name(name)):
                raise InputError(f"{self._path} has no token named {name!r}")
            token_set.revoke_name(name, cutoff_ms)

    def merge_cutoffs(self, cutoffs_ms: dict[str, int]) -> None:
        with self._edit_tokens() as token_set:
            merged = token_set.merge_set(TokenSet(cutoffs_ms=cutoffs_ms))
            for digest in token_set.tokens.keys() - merged.tokens.keys():
                logger.warning(
                    "the API token %r is removed, because its revocation in the ledger is dated after its "
                    "creation; `token create` replaces it",
                    token_set.tokens[digest].name,
                )
            token_set.tokens, token_set.cutoffs_ms = merged.tokens, merged.cutoffs_ms

    def read_token_set(self) -> TokenSet:
        if not self._path.exists():
            return TokenSet()
        return read_json_file(self._path, TokenSet, "delete it, and create the scoped tokens again")

    def _read_tokens(self) -> Mapping[str, Token]:
        return self.read_token_set().tokens

    @contextlib.contextmanager
    def _edit_tokens(self) -> Iterator[TokenSet]:
        # Without the lock, a concurrent creation could restore a revoked token.
        lock = os.open(self._path.parent, os.O_RDONLY)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield (token_set := self.read_token_set())
            replace_file(self._path, encode_json_file(token_set))
        finally:
            os.close(lock)
