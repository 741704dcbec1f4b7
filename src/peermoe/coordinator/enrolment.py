"""HTTPS for `join`, certificate renewal and `doctor`, on both ports. A client certificate is optional."""

import asyncio
import contextlib
import logging
import ssl
import time
from collections import defaultdict
from datetime import UTC, datetime
from typing import Final

from aiohttp import web
from aiohttp.typedefs import Handler
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePublicKey

from peermoe.config import format_address
from peermoe.coordinator.core.events import Attributed, EnrolmentDecided
from peermoe.coordinator.service import CoordinatorService
from peermoe.coordinator.standby_feed import ReadClaims
from peermoe.durations import HTTP_TIMEOUT_S, MAX_SLEEP_S, OPERATION_TIMEOUT_S, POLL_S
from peermoe.enrolment import authority, messages
from peermoe.enrolment.client import REPLY_TIMEOUT_S, EnrolmentClient, create_node_context
from peermoe.enrolment.offline_store import OfflineChanges, OfflineStore
from peermoe.enrolment.registrar import Registrar
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.content import create_json_response, decode_body
from peermoe.http_api.server import create_runner, describe_route
from peermoe.ledger.records import Record
from peermoe.ledger.state import LedgerState
from peermoe.protocol.byte_limits import compute_deadline
from peermoe.runtime.tasks import TaskOwner
from peermoe.runtime.timeouts import limit_running_time
from peermoe.transport import tls
from peermoe.transport.allowance import HANDSHAKE_BYTES
from peermoe.transport.command_limit import Source
from peermoe.transport.connection import PROTOCOL_VERSION
from peermoe.transport.connection_limit import ConnectionLimit
from peermoe.transport.dial import connect_socket
from peermoe.transport.protocol_adapter import serve_protocol
from peermoe.transport.stream import TlsStream

logger = logging.getLogger(__name__)

# Anyone can connect, so the number and the lifetime of connections are bounded.
_MAX_CONNECTION_COUNT: Final = 256
# A node's request has a fixed size, and may be read before its sender is authenticated.
_MAX_NODE_BYTES: Final = 1 << 16
_DIAGNOSTIC_PATHS: Final = ("/v1/network", "/v1/probes")
_STATUS_BY_CODE: Final = {
    "bad_request": 400,
    "request_too_large": 413,
    "ledger_unavailable": 503,
    "catching_up": 503,
    "standby": 503,
}


@web.middleware
async def _answer_refusals(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        response = await handler(request)
    except RefusalError as error:
        logger.warning("refused %s from %s: %s", describe_route(request), request.remote, error)
        reply = messages.ErrorReply(error.code, str(error))
        response = create_json_response(reply, _STATUS_BY_CODE.get(error.code, 403))
    response.force_close()
    return response


class _ServiceLedger:
    def __init__(self, service: CoordinatorService) -> None:
        self._service = service

    def get_state(self) -> LedgerState | None:
        return self._service.get_view().state if self._service.is_active else None

    def get_known_state(self) -> LedgerState:
        return self._service.ledger.get_known_state()

    async def check_majority_without(self, name: str) -> None:
        await self._service.ledger.check_majority_without(name)

    def map_connected_keys(self) -> dict[str, str]:
        return {name: item.identity.key for name, item in self._service.ledger.connections.items()}

    def apply_records(self, *records: Record) -> None:
        self._service.get_core().send_event(Attributed(EnrolmentDecided(records), "enrolment"))

    async def commit_records(self, *records: Record) -> None:
        self.apply_records(*records)
        await self._service.wait_for_commit()


class EnrolmentListener:
    def __init__(self, service: CoordinatorService) -> None:
        """Renews the coordinator's certificate if it is due, so that a long-unused standby can start."""
        config = service.config
        assert config.enrolment
        self._config = config.enrolment
        self._credentials = config.credentials
        self._get_current_genesis = service.get_current_genesis
        self._round_interval_s = config.rounds.interval_s
        self._round_deadline_s = compute_deadline(service.genesis, config.rounds, slowest_uplink_mbps=10.0)
        self._ledger = service.ledger
        self._service = service
        self._meter = service.meter
        self._endpoint = service.endpoint
        assert service.endpoint.commands
        self._commands = service.endpoint.commands
        self._coordinator_address = config.listen_address
        # address -> the witness keys for which its claims have been read
        self._fetched_keys: dict[str, set[str]] = defaultdict(set)
        self._authority = authority.load_authority(config.credentials.ca_file, self._config.ca_key_file)
        store = OfflineStore(config.state_directory, self._config.ca_key_file)
        lifetime_days = self._config.certificate_lifetime_days
        self._registrar = Registrar(self._authority, lifetime_days, store, _ServiceLedger(service))
        self._ledger.check_claimed_key = self._registrar.check_witness_key
        self._ledger.fetch_claims = self._fetch_claims
        service.standby_feed.read_claims = self._registrar.read_local_changes
        self._ledger.on_epoch_start = self._registrar.start_epoch
        self._connections = ConnectionLimit(_MAX_CONNECTION_COUNT)
        try:
            self._renew_own_certificate()
        except InputError:
            # A full disk must not prevent the start. `_keep_own_certificate_renewed` logs and retries.
            certificate = authority.load_certificate(self._credentials.certificate_file)
            if not certificate.not_valid_before_utc <= datetime.now(UTC) < certificate.not_valid_after_utc:
                raise

    async def start_serving(self, tasks: TaskOwner) -> None:
        application = web.Application(
            middlewares=[self._wait_for_tokens, _answer_refusals, self._refuse_as_standby]
        )
        application.router.add_post("/v1/network", self._describe_network)
        application.router.add_post("/v1/enrolments", self._enrol_clinic)
        application.router.add_post("/v1/renewals", self._renew_certificate)
        application.router.add_post("/v1/keys", self._add_key)
        application.router.add_post("/v1/rotations", self._revoke_other_keys)
        application.router.add_post("/v1/probes", self._probe_port)
        application.router.add_post("/v1/invitations", self._change_invitations)
        application.router.add_post("/v1/offline-changes", self._commit_offline_changes)
        runner = await create_runner(application)
        self._endpoint.serve_http = lambda *accepted: tasks.start_task(self._serve_stream(runner, *accepted))
        if self._config.listen_address != self._coordinator_address:
            self._endpoint.start_listening(self._config.listen_address, self._meter)
        tasks.start_service(self._keep_own_certificate_renewed())
        tasks.start_service(self._flush_offline_changes())

    async def _flush_offline_changes(self) -> None:
        """Have the active coordinator decide what this machine accepted without the ledger."""
        delay_s = POLL_S
        while True:
            await asyncio.sleep(POLL_S)
            leader = self._ledger.find_leader()
            try:
                if not leader:
                    self._registrar.enrol_founders()
                await self._registrar.flush_local_changes(self._forward_changes if leader else None)
                delay_s = POLL_S
            except (InputError, RefusalError) as error:
                if leader or isinstance(error, InputError):
                    logger.warning("cannot pass this machine's invitations to the ledger: %s", error)
                    delay_s = min(4 * delay_s, MAX_SLEEP_S)
                    await self._wait_for_other_leader(leader, delay_s)

    async def _wait_for_other_leader(self, leader: str | None, timeout_s: float) -> None:
        await self._ledger.changed.wait_until(lambda: self._ledger.find_leader() != leader, timeout_s)

    async def _forward_changes(self, changes: OfflineChanges) -> None:
        client = EnrolmentClient(self._config.enrolment_addresses, create_node_context(self._credentials))
        await asyncio.to_thread(client.send_request, "/v1/offline-changes", changes, dict)

    async def _fetch_claims(self, keys: set[str]) -> None:
        """Ask on the port on which a standby follows the ledger, which is the only one that must be open."""

        async def fetch_once(address: str) -> None:
            try:
                async with limit_running_time(OPERATION_TIMEOUT_S / 2):
                    with contextlib.ExitStack() as cleanup:
                        connection = await self._endpoint.dial_coordinator(address)
                        cleanup.callback(connection.abort)
                        changes = await connection.call_peer(ReadClaims(), OfflineChanges, is_watched=False)
            except (OSError, RefusalError) as error:
                logger.warning("cannot read the enrolments of the coordinator at %s: %s", address, error)
            else:
                self._registrar.add_remote_changes(changes)
                # An entry is stored before its key is certified, so one answer for each key suffices.
                self._fetched_keys[address] |= keys

        if len(addresses := set(self._config.coordinator_addresses)) > 1:
            addresses.discard(self._coordinator_address)
            await asyncio.gather(
                *(fetch_once(item) for item in addresses if not keys <= self._fetched_keys[item])
            )

    @web.middleware
    async def _refuse_as_standby(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Only the active coordinator knows for certain which invitations and keys are still valid."""
        if self._ledger.find_leader():
            raise RefusalError("standby", self._ledger.describe_wait())
        return await handler(request)

    def _renew_own_certificate(self) -> float:
        """Return the Unix time of the next renewal."""
        certificate = authority.load_certificate(self._credentials.certificate_file)
        now = time.time()
        # Release 0.1.0 left such a certificate after a start with the clock ahead.
        is_postdated = (
            self._authority.certificate.not_valid_before_utc.timestamp()
            <= now
            < certificate.not_valid_before_utc.timestamp()
        )
        if is_postdated or now >= authority.compute_renewal_time(certificate):
            key = authority.load_key(self._credentials.key_file).public_key()
            lifetime_days = self._config.certificate_lifetime_days
            certificate = self._authority.issue_certificate(
                authority.COORDINATOR_NAME, tls.COORDINATOR_ROLE, key, lifetime_days
            )
            authority.write_certificate(self._credentials.certificate_file, certificate)
            self._endpoint.reload_credentials()
            logger.info("renewed %s", self._credentials.certificate_file)
        return authority.compute_renewal_time(certificate)

    async def _keep_own_certificate_renewed(self) -> None:
        while True:
            try:
                sleep_s = self._renew_own_certificate() - time.time()
            except InputError as error:
                logger.error("cannot renew the coordinator's certificate: %s", error)
                sleep_s = MAX_SLEEP_S
            await asyncio.sleep(min(max(1, sleep_s), MAX_SLEEP_S))

    async def _serve_stream(self, runner: web.AppRunner, stream: TlsStream, host: str) -> None:
        assert runner.server
        with (
            contextlib.suppress(OSError),
            contextlib.closing(stream),
            self._connections.track_connection(host),
        ):
            key = self._find_member_key(stream.socket)
            if key:
                self._commands.charge_handshake(key, Source(host, stream.is_http))
            try:
                async with limit_running_time(REPLY_TIMEOUT_S if key else HTTP_TIMEOUT_S):
                    await serve_protocol(stream, runner.server())
            finally:
                if key and stream.meter:
                    self._commands.charge_bytes(key, max(stream.meter.final_bytes - HANDSHAKE_BYTES, 0))

    def _find_member_key(self, session: ssl.SSLSocket | None) -> str | None:
        """A client without a certificate, or with a revoked one, costs enrolled nodes nothing."""
        key = tls.parse_peer_identity(peer).key if session and (peer := session.getpeercert()) else None
        return None if key in self._endpoint.revoked_keys else key

    @web.middleware
    async def _wait_for_tokens(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if key := self._find_member_key(request.get_extra_info("ssl_object")):
            await self._commands.wait_for_tokens(key, is_diagnostic=request.path in _DIAGNOSTIC_PATHS)
        return await handler(request)

    def _authenticate_node(self, request: web.Request) -> tuple[tls.Identity, EllipticCurvePublicKey]:
        session = request.get_extra_info("ssl_object")
        if not (session and session.getpeercert()):
            raise RefusalError("unauthorized", f"{request.path} needs a node's certificate")
        identity = tls.parse_peer_identity(session.getpeercert())
        self._registrar.check_member(identity)
        key = x509.load_der_x509_certificate(session.getpeercert(binary_form=True)).public_key()
        assert isinstance(key, EllipticCurvePublicKey)
        return identity, key

    def _authenticate_coordinator(self, request: web.Request) -> None:
        if self._authenticate_node(request)[0].role != tls.COORDINATOR_ROLE:
            raise RefusalError("forbidden", f"{request.path} needs a coordinator's certificate")

    async def _change_invitations(self, request: web.Request) -> web.Response:
        self._authenticate_coordinator(request)
        body = await decode_body(request, messages.InvitationRequest)
        return create_json_response(await self._registrar.change_invitations(body))

    async def _commit_offline_changes(self, request: web.Request) -> web.Response:
        self._authenticate_coordinator(request)
        await self._registrar.commit_changes(await decode_body(request, OfflineChanges))
        return create_json_response({})

    async def _describe_network(self, request: web.Request) -> web.Response:
        query = await decode_body(request, messages.NetworkQuery, _MAX_NODE_BYTES)
        if query.token is None:
            self._authenticate_node(request)
        else:
            self._registrar.verify_invitation(query.token)
        if query.protocol_version != PROTOCOL_VERSION:
            message = (
                f"the protocol version is {query.protocol_version}, but this network's is {PROTOCOL_VERSION}"
            )
            raise RefusalError("protocol_mismatch", message)
        description = messages.NetworkDescription(
            genesis=self._get_current_genesis(),
            coordinator_addresses=self._config.coordinator_addresses,
            enrolment_addresses=self._config.enrolment_addresses,
            round_interval_s=self._round_interval_s,
            round_deadline_s=self._round_deadline_s,
            time=time.time(),
            observed_host=_get_remote_host(request),
        )
        return create_json_response(description)

    async def _enrol_clinic(self, request: web.Request) -> web.Response:
        body = await decode_body(request, messages.EnrolmentRequest, _MAX_NODE_BYTES)
        return create_json_response(await self._registrar.enrol_clinic(body))

    async def _renew_certificate(self, request: web.Request) -> web.Response:
        identity, key = self._authenticate_node(request)
        certificate = self._registrar.renew_certificate(identity, key)
        return create_json_response(certificate)

    async def _add_key(self, request: web.Request) -> web.Response:
        identity, body = (
            self._authenticate_node(request)[0],
            await decode_body(request, messages.KeyRequest, _MAX_NODE_BYTES),
        )
        return create_json_response(await self._registrar.add_key(identity, body.signing_request))

    async def _revoke_other_keys(self, request: web.Request) -> web.Response:
        identity = self._authenticate_node(request)[0]
        body = await decode_body(request, messages.RotationRequest, _MAX_NODE_BYTES)
        event = EnrolmentDecided(tuple(self._registrar.list_rotation_records(identity)))
        actor = identity.name + (f" ({body.user})" if body.user else "")
        self._service.get_core().send_event(Attributed(event, actor, body.reason))
        await self._service.wait_for_commit()
        return create_json_response({})

    async def _probe_port(self, request: web.Request) -> web.Response:
        """Only the caller's own IP address is dialled, so that a member cannot scan other hosts."""
        self._authenticate_node(request)
        port = (await decode_body(request, messages.ProbeRequest, _MAX_NODE_BYTES)).port
        try:
            async with limit_running_time(OPERATION_TIMEOUT_S / 2):
                (await connect_socket(format_address(_get_remote_host(request), port))).close()
        except OSError:
            return create_json_response(messages.ProbeReply(is_reachable=False))
        return create_json_response(messages.ProbeReply(is_reachable=True))


def _get_remote_host(request: web.Request) -> str:
    """A listener for both families reports an IPv4 client by its IPv4-mapped IPv6 address."""
    return (request.remote or "").removeprefix("::ffff:")
