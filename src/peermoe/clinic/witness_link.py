"""Runs a ledger witness inside a clinic process, with one connection to every configured coordinator."""

import math
from functools import partial
from pathlib import Path

from peermoe.clinic.coordinator_dialer import SILENCE_TIMEOUT_S, CoordinatorDialer
from peermoe.clinic.state_owner import StateOwner
from peermoe.clinic.witness_store import WitnessStore
from peermoe.config import Credentials
from peermoe.environment import Environment
from peermoe.errors import RefusalError
from peermoe.ledger.lease import INITIAL_TERMS, LeaseView
from peermoe.ledger.log import compute_segment_bytes
from peermoe.ledger.witness import (
    Append,
    ProbeHolder,
    Promise,
    ReleaseLease,
    RenewLease,
    WitnessReply,
    WitnessRequest,
)
from peermoe.runtime.tasks import TaskOwner
from peermoe.runtime.timeouts import Timer
from peermoe.transport.connection import Connection


class WitnessLink:
    def __init__(
        self,
        directory: Path,
        credentials: Credentials,
        addresses: list[str],
        dialer: CoordinatorDialer,
        tasks: TaskOwner,
        environment: Environment,
    ) -> None:
        self._store = WitnessStore(
            directory, tasks, environment, lambda: compute_segment_bytes(dialer.clinic_count)
        )
        self._store.on_reset = self._abort_connections
        self._credentials = credentials
        self._dialer = dialer
        self._ranked_addresses = list(dict.fromkeys(addresses))
        self._addresses: dict[Connection, str] = {}
        self._sent_views: dict[Connection, LeaseView] = {}
        self._terms: dict[Connection, RenewLease] = {}
        # The holder is retained after the expiry, and has the lease again if it answers.
        self._holder: Connection | None = None
        self._grace_timer: Timer | None = None
        self._is_lease_expired = False
        for address in self._ranked_addresses:
            serve = partial(self._serve_coordinator, address)
            tasks.start_service(dialer.maintain_connection(address, serve, credentials))

    def require_owner(self, owner: StateOwner) -> None:
        self._store.require_owner(owner)

    async def serve_request(self, connection: Connection, request: WitnessRequest) -> WitnessReply | None:
        if connection not in self._addresses:
            raise RefusalError("forbidden", "this connection does not belong to the witness")
        if isinstance(request, RenewLease):
            self._terms[connection] = request
            self._dialer.changed.notify_waiters()
            return None
        if isinstance(request, ReleaseLease):
            self._release_lease(connection)
            return None
        if isinstance(request, ProbeHolder):
            self._probe_holder()
            return None
        reply = await self._store.handle_request(request)
        is_leading = isinstance(request, Promise | Append) and request.epoch > 0 and reply.is_accepted
        if is_leading and connection is not self._holder and connection in self._addresses:
            self._set_holder(connection)
        return reply

    async def _serve_coordinator(self, address: str, connection: Connection) -> None:
        self._addresses[connection] = address
        self._send_views()
        # An idle holder is probed rarely, and a new coordinator may have been started because it hangs.
        self._probe_holder()
        # The timeout is longer than a clinic's, because the new handshake with a coordinator that is only
        # overloaded would queue behind those of all clinics.
        await self._dialer.wait_for_disconnect(
            connection,
            3 * SILENCE_TIMEOUT_S,
            partial(self._get_probe_interval, connection),
            partial(self._handle_liveness, connection),
            is_active=lambda: connection is self._holder,
            get_min_timeout=lambda: self._terms.get(connection, INITIAL_TERMS).grace_s,
        )
        del self._addresses[connection], self._sent_views[connection]
        self._release_lease(connection)

    def _abort_connections(self) -> None:
        """A coordinator counts a witness's acknowledgements for as long as the connection lasts."""
        for connection in list(self._addresses):
            connection.abort()

    def _probe_holder(self) -> None:
        if self._holder:
            self._holder.probe_peer()

    def _get_probe_interval(self, connection: Connection) -> float:
        """Only the lease holder is probed at its stated rate, and only in a network with standbys."""
        is_watched = connection is self._holder and len(self._ranked_addresses) > 1
        return self._terms.get(connection, INITIAL_TERMS).probe_after_s if is_watched else math.inf

    def _handle_liveness(self, connection: Connection, is_live: bool) -> None:
        if connection is self._holder and is_live:
            self._set_holder(connection)
        elif connection is self._holder:
            self._grace_timer = Timer(self._terms.get(connection, INITIAL_TERMS).grace_s, self._expire_lease)

    def _expire_lease(self) -> None:
        self._is_lease_expired = True
        self._send_views()

    def _release_lease(self, connection: Connection) -> None:
        self._terms.pop(connection, None)
        if connection is self._holder:
            self._set_holder(None)
        else:
            self._send_views()

    def _set_holder(self, connection: Connection | None) -> None:
        if self._grace_timer:
            self._grace_timer.cancel()
        self._holder, self._grace_timer, self._is_lease_expired = connection, None, False
        if connection and connection.is_stalled:
            self._handle_liveness(connection, False)
        self._send_views()

    def _send_views(self) -> None:
        holder = None if self._is_lease_expired else self._holder
        candidates = {address for other, address in self._addresses.items() if not other.is_stalled}
        for connection, address in self._addresses.items():
            view = LeaseView(
                self._addresses[holder] if holder and holder is not connection else None,
                holder is connection,
                len(candidates.intersection(self._ranked_addresses[: self._ranked_addresses.index(address)])),
                len(self._ranked_addresses) - 1,
            )
            if view != self._sent_views.get(connection):
                self._sent_views[connection] = view
                connection.send_notification(view)
        self._dialer.changed.notify_waiters()
