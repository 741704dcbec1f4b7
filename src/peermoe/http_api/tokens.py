"""Named API tokens with scopes. Only their SHA-256 is stored, in a file beside the administrator's token."""

import contextlib
import copy
import enum
import hashlib
import hmac
import logging
import secrets
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Final, Literal

import msgspec

from peermoe.errors import InputError, RefusalError
from peermoe.storage.files import lock_path, read_file, replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file

logger = logging.getLogger(__name__)

# The identifier of a revocation that also covers the name's tokens which only the ledger has.
_WHOLE_NAME_PREFIX: Final = "name-"


class Scope(enum.StrEnum):
    PREDICT = "predict"
    CONTRIBUTE = "contribute"
    MONITOR = "monitor"
    APPROVE = "approve"
    ADMIN = "admin"


class Token(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    scopes: frozenset[Scope]
    # Random. A token of release 0.2 or older has a creation time instead.
    identifier: str = ""
    created_at_ms: int = 0


class TokenSet(msgspec.Struct):
    format_version: Literal[1, 2] = 2
    # the SHA-256 of a secret -> its token
    tokens: dict[str, Token] = {}
    # the identifier of a revoked token, or of a revocation -> its name
    revoked: dict[str, str] = {}
    # The revocations of release 0.2 or older: name -> the Unix time before which its tokens are revoked
    cutoffs_ms: dict[str, int] = {}

    def is_revoked(self, token: Token) -> bool:
        if token.identifier:
            return token.identifier in self.revoked
        return token.name in self.revoked.values() or token.created_at_ms < self.cutoffs_ms.get(token.name, 0)

    def has_name(self, name: str) -> bool:
        return any(token.name == name for token in self.tokens.values())

    def has_revocation(self, name: str) -> bool:
        return name in self.revoked.values() or name in self.cutoffs_ms

    def create_revocation(self, name: str, *, is_whole_name: bool = False) -> "TokenSet":
        """Return the set that revokes this one's tokens of `name`."""
        identifiers = [token.identifier for token in self.tokens.values() if token.name == name]
        own_identifier = _WHOLE_NAME_PREFIX * is_whole_name + secrets.token_hex(8)
        return TokenSet(revoked=dict.fromkeys(filter(None, [*identifiers, own_identifier]), name))

    def select_revocations(self) -> "TokenSet":
        return TokenSet(revoked=self.revoked, cutoffs_ms=self.cutoffs_ms)

    def merge_set(self, other: "TokenSet") -> "TokenSet":
        """Return all revocations of both sets, and the tokens that neither has revoked."""
        cutoffs_ms = self.cutoffs_ms | {
            name: max(cutoff_ms, self.cutoffs_ms.get(name, 0)) for name, cutoff_ms in other.cutoffs_ms.items()
        }
        merged = TokenSet(revoked=self.revoked | other.revoked, cutoffs_ms=cutoffs_ms)
        tokens = other.tokens | self.tokens
        merged.tokens = {digest: token for digest, token in tokens.items() if not merged.is_revoked(token)}
        return merged

    def import_file(self, file_set: "TokenSet") -> "TokenSet":
        """Merge a machine's file into the ledger's set. The file's own tokens follow its revocations."""
        names = {
            name
            for identifier, name in file_set.revoked.items()
            if identifier.startswith(_WHOLE_NAME_PREFIX) and identifier not in self.revoked
        }
        revoked = {
            token.identifier: token.name
            for digest, token in self.tokens.items()
            if token.identifier and token.name in names and digest not in file_set.tokens
        }
        return self.merge_set(file_set).merge_set(TokenSet(revoked=revoked))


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
        return list((ledger_set or TokenSet()).import_file(self.read_token_set()).tokens.values())

    def create_token(self, name: str, scopes: Iterable[Scope], ledger_set: TokenSet | None = None) -> str:
        """Return the secret, which cannot be read again. Only a coordinator has a `ledger_set`."""
        secret = secrets.token_hex(24)
        with self._edit_tokens() as token_set:
            if name == ADMIN_TOKEN.name or (ledger_set or TokenSet()).import_file(token_set).has_name(name):
                raise InputError(f"a token named {name!r} exists; revoke it, or choose another name")
            digest = hashlib.sha256(secret.encode()).hexdigest()
            token_set.tokens[digest] = Token(name, frozenset(scopes), secrets.token_hex(8))
        return secret

    def revoke_token(self, name: str) -> None:
        if not (token_set := self.read_token_set()).has_name(name):
            raise InputError(f"{self._path} has no token named {name!r}")
        self.add_revocations(token_set.create_revocation(name))

    def add_revocations(self, other: TokenSet) -> None:
        with self._edit_tokens() as token_set:
            merged = token_set.merge_set(other.select_revocations())
            token_set.tokens, token_set.revoked = merged.tokens, merged.revoked
            token_set.cutoffs_ms = merged.cutoffs_ms

    def read_token_set(self) -> TokenSet:
        if not self._path.exists():
            return TokenSet()
        return read_json_file(self._path, TokenSet, "delete it, and create the scoped tokens again")

    def _read_tokens(self) -> Mapping[str, Token]:
        return self.read_token_set().tokens

    @contextlib.contextmanager
    def _edit_tokens(self) -> Iterator[TokenSet]:
        # Without the lock, a concurrent creation could restore a revoked token.
        with lock_path(self._path.parent):
            previous = self.read_token_set()
            yield (token_set := copy.deepcopy(previous))
            if token_set != previous:
                token_set.format_version = 2
                self._write_tokens(previous, token_set)

    def _write_tokens(self, previous: TokenSet, token_set: TokenSet) -> None:
        replace_file(self._path, encode_json_file(token_set))
