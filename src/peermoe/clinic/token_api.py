"""A clinic's scoped tokens. They are also in the ledger, because a backup's file is stale."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

from aiohttp import web

from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.clinic.node import ClinicNode
from peermoe.durations import HTTP_TIMEOUT_S
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.confirmed_tokens import ConfirmedTokenStore
from peermoe.http_api.content import create_json_response
from peermoe.http_api.operations import Operation
from peermoe.http_api.tokens import ADMIN_TOKEN, Token, TokenSet, TokenStore
from peermoe.protocol.link import ApiTokens, ImportApiTokens
from peermoe.runtime.timeouts import limit_running_time

logger = logging.getLogger(__name__)


class ClinicTokenStore(TokenStore):
    def __init__(self, admin_token_file: Path, get_ledger_set: Callable[[], TokenSet | None]) -> None:
        """`get_ledger_set` returns None while the set is unknown. Any thread may call it."""
        super().__init__(admin_token_file)
        self._get_ledger_set = get_ledger_set

    def find_token(self, secret: bytes) -> Token | None:
        if (token := super().find_token(secret)) is None or token is ADMIN_TOKEN:
            return token
        if (ledger_set := self._get_ledger_set()) is None:
            raise RefusalError("catching_up", "this clinic has not read its revoked tokens from the ledger")
        return None if ledger_set.is_revoked(token) else token


class TokenRevocations:
    """Copies the file's tokens and revocations to the ledger, and the ledger's revocations to the file."""

    def __init__(self, node: ClinicNode) -> None:
        config = node.config
        self.store = ClinicTokenStore(config.api.token_file, self._require_ledger_set)
        self._file = ConfirmedTokenStore(config.api.token_file, config.state_directory)
        self._node = node
        self._run_function = node.context.environment.create_worker("tokens").run_function
        self._lock = asyncio.Lock()
        node.tasks.start_service(self._keep_synchronised())

    @property
    def _link(self) -> CoordinatorLink:
        return self._node.context.link

    def list_routes(self) -> list[web.RouteDef]:
        return [web.post("/v1/tokens/imports", self._import_revocations)]

    def _require_ledger_set(self) -> TokenSet:
        if (ledger_set := self._link.api_tokens) is None:
            raise RefusalError(
                "revoked" if self._link.is_revoked else "catching_up",
                "this clinic has not joined yet, so it cannot check a scoped token against the ledger",
            )
        return ledger_set

    async def _keep_synchronised(self) -> None:
        while True:
            await self._link.changed.wait_until(lambda: self._link.is_welcomed)
            with contextlib.suppress(RefusalError):
                await self._synchronise_tokens()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HTTP_TIMEOUT_S):
                    await self._link.changed.wait_until(lambda: not self._link.is_welcomed)

    async def _synchronise_tokens(self) -> None:
        """Raises RefusalError unless the ledger has all that the file has."""
        async with self._lock:
            ledger_set = self._require_ledger_set()
            try:
                file_set = await self._run_function(self._file.read_importable_set, ledger_set)
            except InputError as error:
                raise RefusalError("corrupt_file", str(error)) from error
            try:
                if ledger_set.import_file(file_set) != ledger_set:
                    await self._commit_file(file_set)
            finally:
                await self._update_file(file_set)

    async def _update_file(self, file_set: TokenSet) -> None:
        """`token list` and `peermoe serve` read only the file."""
        revocations = self._require_ledger_set().merge_set(file_set.select_revocations())
        try:
            await self._run_function(self._file.confirm_tokens, revocations)
        except InputError as error:
            logger.error("cannot store the ledger's revocations of API tokens: %s", error)

    async def _commit_file(self, file_set: TokenSet) -> None:
        if not self._link.is_welcomed:
            raise RefusalError("coordinator_unreachable", self._link.describe_wait())
        try:
            async with limit_running_time(HTTP_TIMEOUT_S / 2):
                answer = await self._link.call_coordinator(ImportApiTokens(file_set), ApiTokens)
        except OSError as error:
            message = f"the coordinator does not answer: {str(error) or type(error).__name__}"
            raise RefusalError("coordinator_unreachable", message) from error
        self._link.add_api_tokens(answer.token_set)

    @Operation("Record the tokens and revocations of this clinic's file in the ledger")
    async def _import_revocations(self, _: web.Request) -> web.Response:
        await self._synchronise_tokens()
        return create_json_response({})
