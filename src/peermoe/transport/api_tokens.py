"""Named API tokens with scopes. Only their SHA-256 is stored, in a file beside the administrator's token."""

import contextlib
import enum
import fcntl
import hashlib
import hmac
import os
import secrets
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Final, Literal

import msgspec

from peermoe.errors import InputError
from peermoe.storage.files import read_file, replace_file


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
        return self._read_tokens().get(hashlib.sha256(secret).hexdigest())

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
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=_TokenFile).tokens
        except FileNotFoundError:
            return {}
        except (OSError, msgspec.MsgspecError) as error:
            raise InputError(f"cannot read the scoped tokens in {self._path}: {error}") from error

    @contextlib.contextmanager
    def _edit_tokens(self) -> Iterator[dict[str, Token]]:
        # Without the lock, a concurrent creation could restore a revoked token.
        lock = os.open(self._path.parent, os.O_RDONLY)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield (tokens := self._read_tokens())
            replace_file(self._path, msgspec.json.encode(_TokenFile(tokens=tokens)))
        finally:
            os.close(lock)
