"""Connects clinics' connections to the coordinator's state machine, for one epoch."""

import asyncio
import itertools
from collections.abc import Coroutine, Mapping
from functools import partial
from typing import Any

import msgspec

from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import Fetch
from peermoe.coordinator.allowance import Allowance
from peermoe.coordinator.budget import get_max_shared_update_bytes
from peermoe.coordinator.core import events
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.coordinator.holder_confirmation import HolderConfirmation
from peermoe.coordinator.shared_reducer import AggregatorFactory, SharedReducer
from peermoe.errors import RefusalError
from peermoe.model.layout import ModelLayout
from peermoe.protocol import control
from peermoe.runtime.tasks import Signal, TaskOwner, Worker
from peermoe.transport.connection import Connection, Response
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.liveness import TICK_S

_MESSAGES_DECODER = msgspec.msgpack.Decoder(list[control.ClinicMessage])
_REQUEST_DECODER = msgspec.msgpack.Decoder(Fetch | control.ListSharedHeads)
# A session that has been silent this long is closed, which frees the messages queued for it.
_SESSION_TIMEOUT_S = 120.0
_FULL_SCAN_TICKS = 10
_UPLOADING_PROBE_RATIO = 6


class Sessions:
    def __init__(
        self,
        core: CoreDriver,
        allowance: Allowance,
        endpoint: Endpoint,
        tasks: TaskOwner,
        worker: Worker,
        create_aggregator: AggregatorFactory,
    ) -> None:
        self.connections: dict[str, Connection] = {}
        # Notified after each commit.
        self.flushed = Signal()
        self.allowance = allowance
        self._core = core
        self._deferred_messages: dict[Connection, tuple[float, list[control.CoordinatorMessage]]] = {}
        self._loop = asyncio.get_running_loop()
        # This exchange has no local blobs, and only the shared reducer starts transfers on it or offers any.
        self._exchange = BlobExchange(
            endpoint,
            tasks,
            worker,
            _read_nothing,
            max_blob_bytes=get_max_shared_update_bytes(ModelLayout(core.view.state.genesis.model)),
            cache_bytes=0,
            slot_count=0,
        )
        self.shared = SharedReducer(
            core, allowance, self.connections, self._exchange, worker, self.flushed, create_aggregator
        )
        self.confirmation = HolderConfirmation(core.view, allowance, self.connections, endpoint.detector)
        tasks.start_service(self.shared.run_rounds())
        tasks.start_service(self._adjust_probe_intervals())

    def handle_request(self, connection: Connection, body: bytes) -> Response | Coroutine[Any, Any, Response]:
        request = _REQUEST_DECODER.decode(body)
        if self.connections.get(connection.identity.name) is not connection:
            raise RefusalError("catching_up", "the clinic has no session")
        if isinstance(request, Fetch):
            return self._exchange.serve_fetch(connection, msgspec.structs.replace(request, upstream=None))
        return self._list_committed_heads()

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        name, messages = connection.identity.name, _MESSAGES_DECODER.decode(body)
        if messages and isinstance(hello := messages[0], control.Hello):
            self._open_session(connection, hello)
            del messages[0]
        if self.connections.get(name) is not connection:
            raise RefusalError("bad_request", "the first message must be Hello")
        self._core.send_event(events.MessagesReceived(name, messages))

    def address_messages(
        self, messages: Mapping[str, list[control.CoordinatorMessage]]
    ) -> list[tuple[Connection, list[control.CoordinatorMessage]]]:
        """Bind messages to the current sessions, so that none reaches a later process of the same clinic."""
        return [
            (self.connections[name], batch) for name, batch in messages.items() if name in self.connections
        ]

    def deliver_messages(self, connection: Connection, messages: list[control.CoordinatorMessage]) -> None:
        """A frame costs far more than a message, so those that nobody waits for join the next frame."""
        if all(map(_is_deferrable, messages)):
            due_at = self._loop.time() + control.MAX_RECEIPT_DELAY_S
            self._deferred_messages.setdefault(connection, (due_at, []))[1].extend(messages)
        else:
            _, earlier = self._deferred_messages.pop(connection, (0.0, []))
            connection.send_notification(earlier + messages)

    async def _list_committed_heads(self) -> control.SharedHeads:
        heads = self._core.view.list_shared_heads()
        # The first flush may have begun before the heads were read.
        for _ in range(2):
            await self.flushed.wait_for_change()
        return heads

    def _open_session(self, connection: Connection, hello: control.Hello) -> None:
        name = connection.identity.name
        self._core.send_event(events.SessionOpened(name, connection.identity.key, hello))
        previous, self.connections[name] = self.connections.get(name), connection
        if previous and previous is not connection:
            previous.abort()
        probe_after_s = self._core.view.get_budget().urgent_probe_s
        connection.watch_liveness(
            probe_after_s, _SESSION_TIMEOUT_S, partial(self._handle_liveness, connection)
        )
        connection.closed.add_done_callback(lambda _: self._close_session(name, connection))

    def _close_session(self, name: str, connection: Connection) -> None:
        if self.connections.get(name) is connection:
            del self.connections[name]
            self._core.send_event(events.SessionClosed(name))

    def _handle_liveness(self, connection: Connection, is_live: bool) -> None:
        if self.connections.get(connection.identity.name) is connection:
            self._core.send_event(events.LivenessChanged(connection.identity.name, is_live))

    async def _adjust_probe_intervals(self) -> None:
        """Probe a silent clinic the sooner, the more the round depends on it."""
        view = self._core.view
        urgent: set[str] = set()
        for tick in itertools.count():
            await asyncio.sleep(2 * TICK_S)
            self._core.send_event(events.Tick())
            now, budget, current = self._loop.time(), view.get_budget(), view.get_round()
            if current and current.elapsed_s > budget.urgent_period_s:
                current = None
            previous, urgent = urgent, view.list_urgent_clinics() if current else set()
            changed = self.connections.keys() & (urgent ^ previous)
            for name in sorted(changed) if tick % _FULL_SCAN_TICKS else self.connections:
                probe_after_s = budget.idle_probe_s
                if name in urgent:
                    probe_after_s = budget.urgent_probe_s
                elif current and view.has_unsaved_work(name):
                    probe_after_s = min(probe_after_s, _UPLOADING_PROBE_RATIO * budget.urgent_probe_s)
                self.connections[name].set_probe_interval(probe_after_s)
            self._send_overdue_messages(now)

    def _send_overdue_messages(self, now: float) -> None:
        while self._deferred_messages:
            connection, (due_at, messages) = next(iter(self._deferred_messages.items()))
            if due_at > now:
                return
            del self._deferred_messages[connection]
            connection.send_notification(messages)


def _is_deferrable(message: control.CoordinatorMessage) -> bool:
    is_trainer_receipt = isinstance(message, control.Receipt) and not message.is_awaited
    return is_trainer_receipt or isinstance(message, control.Release)


async def _read_nothing(_: str) -> None:
    return None
