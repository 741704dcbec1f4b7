"""Lets `peermoe serve`, which has no ledger to ask, refuse the revoked tokens of a restored backup."""

import contextlib
import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec

from peermoe.errors import InputError, RefusalError
from peermoe.http_api.tokens import ADMIN_TOKEN, Token, TokenSet, TokenStore
from peermoe.storage.files import lock_path, replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file

logger = logging.getLogger(__name__)


class _ConfirmedTokens(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    digests: list[str]


class ConfirmedTokenStore(TokenStore):
    """A clinic's tokens. Its state directory, which no backup has, lists those that were created since that
    directory exists, or that the clinic has checked against the ledger."""

    def __init__(self, admin_token_file: Path, state_directory: Path) -> None:
        super().__init__(admin_token_file)
        self._confirmed_file = state_directory / "confirmed-tokens.json"

    def find_token(self, secret: bytes) -> Token | None:
        token = super().find_token(secret)
        if (
            token
            and token is not ADMIN_TOKEN
            and token not in self._select_confirmed(self._read_tokens()).values()
        ):
            raise RefusalError(
                "unauthorized",
                f"the token {token.name!r} is from a backup, and may have been revoked since; let the clinic "
                "join once, replace the token, or check `token list` and give `serve` the --token-file",
            )
        return token

    def read_importable_set(self, ledger_set: TokenSet) -> TokenSet:
        """Return the file's set, in which each token that only a backup has is revoked.

        The ledger has never known such a token, so no revocation since the backup can have named it.
        """
        with lock_path(self._path.parent):
            file_set = self.read_token_set()
            known = self._select_confirmed(file_set.tokens).keys() | ledger_set.tokens.keys()
        unknown = [token for digest, token in file_set.tokens.items() if digest not in known]
        revoked = {t.identifier: t.name for t in unknown if t.identifier and not ledger_set.is_revoked(t)}
        for name in revoked.values():
            logger.warning("the token %r is only in a backup, and is revoked; create it again", name)
        return file_set.merge_set(TokenSet(revoked=revoked))

    def confirm_tokens(self, ledger_set: TokenSet) -> None:
        self.add_revocations(ledger_set)
        with lock_path(self._path.parent):
            tokens = self.read_token_set().merge_set(ledger_set.select_revocations()).tokens
            if self._path.exists() and tokens.keys() != self._read_digests():
                self._write_digests(tokens)

    def _write_tokens(self, previous: TokenSet, token_set: TokenSet) -> None:
        super()._write_tokens(previous, token_set)
        if token_set.tokens.keys() - previous.tokens.keys():
            with contextlib.suppress(OSError):
                self._confirmed_file.parent.mkdir(mode=0o700)
        unconfirmed = previous.tokens.keys() - self._select_confirmed(previous.tokens).keys()
        self._write_digests({key: item for key, item in token_set.tokens.items() if key not in unconfirmed})

    def _select_confirmed(self, tokens: Mapping[str, Token]) -> dict[str, Token]:
        if not self._confirmed_file.exists() and any(self._confirmed_file.parent.glob("checkpoints/*")):
            # A clinic of release 0.2 or older has joined with this state, and so has updated its file.
            return {digest: token for digest, token in tokens.items() if not token.identifier}
        digests = self._read_digests() or set()
        return {digest: token for digest, token in tokens.items() if digest in digests}

    def _read_digests(self) -> set[str] | None:
        try:
            return set(read_json_file(self._confirmed_file, _ConfirmedTokens, "").digests)
        except InputError:
            return None

    def _write_digests(self, tokens: Mapping[str, Token]) -> None:
        # A write would create a state directory in the place of one that is only unmounted.
        if not self._confirmed_file.parent.is_dir():
            return
        try:
            replace_file(
                self._confirmed_file, encode_json_file(_ConfirmedTokens(digests=sorted(tokens))), 0o644
            )
        except InputError as error:
            logger.error("`peermoe serve` may refuse this clinic's new scoped tokens: %s", error)
