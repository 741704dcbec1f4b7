"""A clinic's scoped tokens. Their revocations are in the ledger, because a backup's file is stale."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Mapping
from pathlib import Path

from aiohttp import web

from peermoe.clinic.context import ClinicContext
from peermoe.durations import HTTP_TIMEOUT_S
from peermoe.enrolment.cutoffs import select_later_cutoffs
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.content import create_json_response
from peermoe.http_api.operations import Operation
from peermoe.http_api.tokens import ADMIN_TOKEN, Token, TokenStore
from peermoe.protocol.link import ApiTokenCutoffs, RevokeApiTokens
from peermoe.runtime.timeouts import limit_running_time

logger = logging.getLogger(__name__)

# Upper estimates of server bytes: the call with its commit, and each record on five witnesses.
_CALL_BYTES, _RECORD_BYTES = 4000, 1000


class ClinicTokenStore(TokenStore):
    def __init__(self, admin_token_file: Path, get_cutoffs: Callable[[], Mapping[str, int] | None]) -> None:
        """`get_cutoffs` returns the ledger's, or None while they are unknown. Any thread may call it."""
        super().__init__(admin_token_file)
        self._get_cutoffs = get_cutoffs

    def find_token(self, secret: bytes) -> Token | None:
        if (token := super().find_token(secret)) is None or token is ADMIN_TOKEN:
            return token
        if (cutoffs_ms := self._get_cutoffs()) is None:
            raise RefusalError("catching_up", "this clinic has not read its revoked tokens from the ledger")
        return token if token.created_at_ms >= cutoffs_ms.get(token.name, 0) else None


class TokenRevocations:
    """Copies later cutoffs from the file to the ledger, and from the ledger to the file."""

    def __init__(self, context: ClinicContext, admin_token_file: Path) -> None:
        self.store = ClinicTokenStore(admin_token_file, self._require_cutoffs)
        self._link = context.link
        self._run_function = context.environment.create_worker("tokens").run_function
        self._lock = asyncio.Lock()
        context.tasks.start_service(self._keep_synchronised())

    def list_routes(self) -> list[web.RouteDef]:
        return [web.post("/v1/tokens/imports", self._import_revocations)]

    def _require_cutoffs(self) -> Mapping[str, int]:
        if (cutoffs_ms := self._link.token_cutoffs_ms) is None:
            raise RefusalError(
                "revoked" if self._link.is_revoked else "catching_up",
                "this clinic has not joined yet, so it cannot check a scoped token against the ledger",
            )
        return cutoffs_ms

    async def _keep_synchronised(self) -> None:
        while True:
            await self._link.changed.wait_until(lambda: self._link.is_welcomed)
            with contextlib.suppress(RefusalError):
                await self._synchronise_cutoffs()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HTTP_TIMEOUT_S):
                    await self._link.changed.wait_until(lambda: not self._link.is_welcomed)

    async def _synchronise_cutoffs(self) -> None:
        """Raises RefusalError unless the ledger has every revocation of the file."""
        async with self._lock:
            ledger_ms = self._require_cutoffs()
            try:
                local_ms = (await self._run_function(self.store.read_token_set)).cutoffs_ms
            except InputError as error:
                raise RefusalError("corrupt_file", str(error)) from error
            # `token list` and `peermoe serve` read only the file.
            if later_ms := select_later_cutoffs(ledger_ms, local_ms):
                try:
                    await self._run_function(self.store.merge_cutoffs, later_ms)
                except InputError as error:
                    logger.error("cannot store the ledger's revocations of API tokens: %s", error)
            if later_ms := select_later_cutoffs(local_ms, ledger_ms):
                await self._commit_cutoffs(later_ms)

    async def _commit_cutoffs(self, cutoffs_ms: dict[str, int]) -> None:
        if not self._link.is_welcomed:
            raise RefusalError("coordinator_unreachable", self._link.describe_wait())
        byte_count = _CALL_BYTES + _RECORD_BYTES * len(cutoffs_ms)
        try:
            async with limit_running_time(HTTP_TIMEOUT_S / 2):
                await self._link.call_coordinator(RevokeApiTokens(cutoffs_ms), ApiTokenCutoffs, byte_count)
        except OSError as error:
            message = f"the coordinator does not answer: {str(error) or type(error).__name__}"
            raise RefusalError("coordinator_unreachable", message) from error
        self._link.add_token_cutoffs(cutoffs_ms)

    @Operation("Record the token revocations of this clinic's file in the ledger")
    async def _import_revocations(self, _: web.Request) -> web.Response:
        await self._synchronise_cutoffs()
        return create_json_response({})
