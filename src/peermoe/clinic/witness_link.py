"""Runs a ledger witness inside a clinic process, with one connection to every configured coordinator."""

import math
from functools import partial
from pathlib import Path

from peermoe.clinic.coordinator_dialer import SILENCE_TIMEOUT_S, CoordinatorDialer, format_account
from peermoe.clinic.witness_store import WitnessStore
from peermoe.config import Credentials
from peermoe.environment import Environment
from peermoe.errors import RefusalError
from peermoe.ledger.lease import LeaseView
from peermoe.ledger.witness import (
    Append,
    Promise,
    ReadBatches,
    ReleaseLease,
    RenewLease,
    WitnessReply,
    WitnessRequest,
)
from peermoe.runtime.tasks import TaskOwner
from peermoe.runtime.timeouts import Timer
from peermoe.transport.connection import Connection

# These apply while a coordinator recovers the ledger, until it states its own.
_INITIAL_TERMS = RenewLease(probe_after_s=1.0, grace_s=3.0)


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
        self._store = WitnessStore(directory, tasks, environment)
        self._credentials = credentials
        self._dialer = dialer
        self._ranked_addresses = list(dict.fromkeys(addresses))
        self._addresses: dict[Connection, str] = {}
        self._sent_views: dict[Connection, LeaseView] = {}
        self._terms: dict[Connection, RenewLease] = {}
        # The holder is remembered after a lapse, and has the lease again if it answers.
        self._holder: Connection | None = None
        self._grace_timer: Timer | None = None
        self._is_lapsed = False
        for address in self._ranked_addresses:
            serve = partial(self._serve_coordinator, address)
            tasks.start_service(dialer.maintain_connection(address, serve, credentials))

    async def serve_request(self, connection: Connection, request: WitnessRequest) -> WitnessReply | None:
        if (address := self._addresses.get(connection)) is None:
            raise RefusalError("forbidden", "this connection does not belong to the witness")
        if isinstance(request, RenewLease):
            self._terms[connection] = request
            self._dialer.changed.notify_waiters()
            return None
        if isinstance(request, ReleaseLease):
            self._release_lease(connection)
            return None
        reply = await self._store.handle_request(request)
        is_leading = isinstance(request, Promise | Append) and request.epoch > 0 and reply.is_accepted
        if is_leading and connection is not self._holder and connection in self._addresses:
            self._set_holder(connection)
        if reply.batches and isinstance(request, ReadBatches) and not request.is_backward:
            # A recovery's reads precede the first commit, which records the allowance's use.
            self._dialer.debt.add_debt(
                format_account(address, self._credentials), sum(len(batch.payload) for batch in reply.batches)
            )
        return reply

    async def _serve_coordinator(self, address: str, connection: Connection) -> None:
        self._addresses[connection] = address
        self._send_views()
        if self._holder:
            # An idle holder is probed rarely, and the newcomer may have been started because it hangs.
            self._holder.probe_peer()
        # The timeout is longer than a clinic's, because the new handshake with a coordinator that is only
        # overloaded would queue behind those of all clinics.
        await self._dialer.wait_for_disconnect(
            connection,
            3 * SILENCE_TIMEOUT_S,
            partial(self._get_probe_interval, connection),
            partial(self._handle_liveness, connection),
        )
        del self._addresses[connection], self._sent_views[connection]
        self._release_lease(connection)

    def _get_probe_interval(self, connection: Connection) -> float:
        """Only the lease holder is probed at its stated rate, and only in a network with standbys."""
        is_watched = connection is self._holder and len(self._ranked_addresses) > 1
        return self._terms.get(connection, _INITIAL_TERMS).probe_after_s if is_watched else math.inf

    def _handle_liveness(self, connection: Connection, is_live: bool) -> None:
        if connection is self._holder and is_live:
            self._set_holder(connection)
        elif connection is self._holder:
            self._grace_timer = Timer(self._terms.get(connection, _INITIAL_TERMS).grace_s, self._lapse_lease)

    def _lapse_lease(self) -> None:
        self._is_lapsed = True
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
        self._holder, self._grace_timer, self._is_lapsed = connection, None, False
        if connection and connection.is_stalled:
            self._handle_liveness(connection, False)
        self._send_views()

    def _send_views(self) -> None:
        holder = None if self._is_lapsed else self._holder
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
