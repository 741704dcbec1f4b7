"""The coordinator's scoped tokens. The ledger decides, because a standby's or a backup's file is stale."""

import asyncio
import contextlib
from collections.abc import Mapping

import msgspec
from aiohttp import web

from peermoe.coordinator.attribution import read_attribution
from peermoe.coordinator.core.events import Attributed, EnrolmentDecided
from peermoe.coordinator.service import CoordinatorService
from peermoe.coordinator.token_lease import RevocationReader
from peermoe.durations import POLL_S
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.content import create_json_response, decode_body
from peermoe.http_api.operations import Operation
from peermoe.http_api.tokens import ADMIN_TOKEN, Token, TokenSet, TokenStore


class _TokenRevocation(msgspec.Struct):
    name: str


class LedgerTokenStore(TokenStore):
    """Merges this machine's file into the ledger. A revocation in either one prevails."""

    def __init__(self, service: CoordinatorService) -> None:
        super().__init__(service.config.api.token_file)
        self._service = service
        self._revocations = RevocationReader(service)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/tokens", self._get_tokens),
            web.post("/v1/tokens/imports", self._import_tokens),
            web.post("/v1/tokens/revocations", self._revoke_tokens),
        ]

    async def keep_file_imported(self) -> None:
        while True:
            with contextlib.suppress(InputError, RefusalError):
                self._revocations.get_lease()
                self._append_records(await asyncio.to_thread(self.read_token_set))
            await asyncio.sleep(POLL_S)

    async def confirm_token(self, token: Token) -> None:
        if token is ADMIN_TOKEN:
            return
        if (await self._revocations.fetch_revocations(token.name)).is_revoked(token):
            raise RefusalError("unauthorized", f"the token {token.name!r} is revoked")

    def _read_tokens(self) -> Mapping[str, Token]:
        state = self._service.ledger.get_known_state()
        if not state.epoch:
            raise RefusalError("catching_up", "this coordinator has no copy of the ledger to check the token")
        return state.api_tokens.create_set().import_file(self.read_token_set()).tokens

    def _append_records(self, token_set: TokenSet, actor: str = "token file", reason: str = "") -> TokenSet:
        """Return the ledger's tokens after the merge."""
        core = self._service.get_core()
        if records := core.view.state.api_tokens.list_missing_records(token_set):
            core.send_event(Attributed(EnrolmentDecided(records), actor, reason))
        return core.view.state.api_tokens.create_set()

    @Operation("The scoped tokens in the ledger", answer=TokenSet)
    async def _get_tokens(self, _: web.Request) -> web.Response:
        token_set = self._append_records(TokenSet())
        await self._service.wait_for_flush()
        return create_json_response(token_set)

    @Operation("Record the scoped tokens of this machine's file in the ledger")
    async def _import_tokens(self, _: web.Request) -> web.Response:
        try:
            self._append_records(self.read_token_set())
        except InputError as error:
            raise RefusalError("corrupt_file", str(error)) from error
        await self._service.wait_for_flush()
        return create_json_response({})

    @Operation("Revoke the scoped tokens of a name", body=_TokenRevocation)
    async def _revoke_tokens(self, request: web.Request) -> web.Response:
        name, token_set = (await decode_body(request, _TokenRevocation)).name, TokenSet()
        # A damaged file must not keep a token valid on the other machines.
        with contextlib.suppress(InputError):
            token_set = self.read_token_set()
        token_set = self._append_records(token_set)
        if has_token := token_set.has_name(name):
            token_set = self._append_records(token_set.create_revocation(name), *read_attribution(request))
        # The revocation of an interrupted or offline command may not be in force everywhere yet.
        if token_set.has_revocation(name):
            await self._service.wait_for_commit()
            await self._revocations.get_lease().wait_for_earlier_leases(name)
        if not has_token:
            raise RefusalError("not_found", f"the coordinator has no token named {name[:100]!r}")
        return create_json_response({})
