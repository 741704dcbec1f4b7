"""Named API tokens with scopes. Only their SHA-256 is stored, in a file beside the administrator's token."""

import contextlib
import enum
import fcntl
import hashlib
import hmac
import logging
import os
import secrets
from collections.abc import Iterable, Iterator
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


class _TokenFile(msgspec.Struct):
    format_version: Literal[1] = 1
    # the SHA-256 of a secret -> its token
    tokens: dict[str, Token] = {}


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

    def list_tokens(self) -> list[Token]:
        return list(self._read_tokens().values())

    def create_token(self, name: str, scopes: Iterable[Scope]) -> str:
        """Return the secret, which cannot be read again."""
        secret = secrets.token_hex(24)
        with self._edit_tokens() as tokens:
            if name in (ADMIN_TOKEN.name, *(token.name for token in tokens.values())):
                raise InputError(f"a token named {name!r} exists; revoke it, or choose another name")
            tokens[hashlib.sha256(secret.encode()).hexdigest()] = Token(name, frozenset(scopes))
        return secret

    def revoke_token(self, name: str) -> None:
        with self._edit_tokens() as tokens:
            digest = next((digest for digest, token in tokens.items() if token.name == name), None)
            if digest is None:
                raise InputError(f"{self._path} has no token named {name!r}")
            del tokens[digest]

    def _read_tokens(self) -> dict[str, Token]:
        if not self._path.exists():
            return {}
        return read_json_file(self._path, _TokenFile, "delete it, and create the scoped tokens again").tokens

    @contextlib.contextmanager
    def _edit_tokens(self) -> Iterator[dict[str, Token]]:
        # Without the lock, a concurrent creation could restore a revoked token.
        lock = os.open(self._path.parent, os.O_RDONLY)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield (tokens := self._read_tokens())
            replace_file(self._path, encode_json_file(_TokenFile(tokens=tokens)))
        finally:
            os.close(lock)
