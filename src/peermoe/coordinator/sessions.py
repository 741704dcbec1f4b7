"""Connects clinics' connections to the coordinator's state machine, for one epoch."""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from functools import lru_cache, partial
from typing import Any

import msgspec

from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import Fetch
from peermoe.blobs.store import Digest
from peermoe.coordinator.core import events
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.coordinator.head_frames import HeadFrames, share_encoded_heads
from peermoe.coordinator.holder_confirmation import HolderConfirmation
from peermoe.coordinator.inbox import Inbox
from peermoe.coordinator.shared_cache import SharedWeightsCache
from peermoe.coordinator.shared_reducer import AggregatorFactory, SharedReducer
from peermoe.errors import RefusalError
from peermoe.ledger.models import compute_models_digest
from peermoe.ledger.promotions import Promotion
from peermoe.ledger.records import ContributionSaved
from peermoe.model.layout import ModelLayout
from peermoe.protocol import control, link
from peermoe.protocol.byte_limits import compute_urgent_probes, get_max_shared_update_bytes
from peermoe.protocol.short_hello import HelloExpansion, ShortHello
from peermoe.runtime.tasks import Signal, TaskOwner, Worker
from peermoe.transport.connection import Connection, Response
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.limiter import ByteLimiter
from peermoe.transport.liveness import TICK_S

_MESSAGES_DECODER = msgspec.msgpack.Decoder(list[control.ClinicMessage])
_REQUEST_DECODER = msgspec.msgpack.Decoder(
    Fetch | control.ListSharedHeads | control.DescribeRelease | control.FindSave | link.ImportApiTokens
)
# A session that has been silent this long is closed, which frees the messages queued for it.
_SESSION_TIMEOUT_S = 120.0
_FULL_SCAN_TICKS = 10
# Keeps the adjustment of probe intervals to about 2% of the core at any fleet size.
_SCANNED_CLINICS_PER_TICK = 2000
# More probes would lengthen the round by the coordinator's CPU time for them.
_MAX_PROBES_PER_S = 1500
# Of the urgent probe interval.
_UPLOADING_PROBE_RATIO, _RELAY_PROBE_RATIO, _STRAGGLER_PROBE_RATIO = 6, 0.5, 0.25
_PLAN_TYPES = frozenset({control.Merge, control.StartSum})

Delivery = tuple[Connection, list[control.CoordinatorMessage]]


class Sessions:
    def __init__(
        self,
        core: CoreDriver,
        limiter: ByteLimiter,
        endpoint: Endpoint,
        tasks: TaskOwner,
        worker: Worker,
        create_aggregator: AggregatorFactory,
        wait_for_commit: Callable[[], Awaitable[None]],
        shared_cache: SharedWeightsCache,
    ) -> None:
        self.connections: dict[str, Connection] = {}
        # Notified after each commit.
        self.flushed = Signal()
        self._limiter = limiter
        self._compute_urgent_probes = lru_cache(1)(partial(compute_urgent_probes, core.view.state.genesis))
        self._core = core
        self._inbox = Inbox(core, tasks.stopped)
        self._tasks = tasks
        self._models_digest = compute_models_digest(core.view.state.genesis)
        self._detector, self._uplink = endpoint.detector, endpoint.link.uplink
        self._wait_for_commit = wait_for_commit
        self._deferred_messages: dict[Connection, tuple[float, list[control.CoordinatorMessage]]] = {}
        self._head_frames = HeadFrames()
        self._expansions: dict[Connection, HelloExpansion] = {}
        # The reports that have preceded each connection's Hello.
        self._paged_reports: dict[Connection, list[control.Held]] = {}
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
            core,
            limiter,
            self.connections,
            self._exchange,
            tasks,
            worker,
            self.flushed,
            create_aggregator,
            shared_cache,
        )
        self.confirmation = HolderConfirmation(core.view, limiter, self.connections, endpoint.detector)
        tasks.start_task(core.read_saved_counts())
        tasks.start_service(self.shared.run_rounds())
        tasks.start_service(self._adjust_probe_intervals())

    def handle_request(self, connection: Connection, body: bytes) -> Response | Coroutine[Any, Any, Response]:
        request = _REQUEST_DECODER.decode(body)
        self._inbox.handle_backlog(connection)
        if self.connections.get(connection.identity.name) is not connection:
            raise RefusalError("catching_up", "the clinic has no session")
        if connection.identity.name in self._core.view.state.excluded_clinics:
            raise RefusalError("forbidden", "the clinic is being revoked")
        if isinstance(request, Fetch):
            return self._exchange.serve_fetch(connection, msgspec.structs.replace(request, upstream=None))
        if isinstance(request, link.ImportApiTokens):
            index, clinic = self._core.view.state.api_tokens, connection.identity.name
            event = events.EnrolmentDecided(index.list_missing_records(request.token_set, clinic))
            self._core.send_event(events.Attributed(event, f"token file of {clinic}"))
            return self._answer_after_commit(link.ApiTokens(index.create_set(clinic)))
        if isinstance(request, control.DescribeRelease):
            return self._describe_release(connection, request)
        if isinstance(request, control.FindSave):
            return self._find_save(request.declaration)
        return self._answer_after_commit(self._core.view.list_shared_heads(connection.identity.name))

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        name, messages = connection.identity.name, _MESSAGES_DECODER.decode(body)
        if self.connections.get(name) is not connection:
            raise RefusalError("bad_request", "the first message must be Hello")
        self._inbox.add_messages(connection, messages)

    def handle_held_page(self, connection: Connection, body: bytes) -> None:
        if connection not in self._paged_reports:
            self._paged_reports[connection] = []
            connection.closed.add_done_callback(lambda _: self._paged_reports.pop(connection, None))
        self._paged_reports[connection] += msgspec.msgpack.decode(body, type=list[control.Held])

    def handle_hello(self, connection: Connection, body: bytes) -> None:
        short = msgspec.msgpack.decode(body, type=ShortHello)
        short.hello.held.extend(self._paged_reports.pop(connection, ()))
        if short.hello.models_digest != self._models_digest:
            self._tasks.start_task(self._send_model(connection))
            return
        self._expand_hello(connection, HelloExpansion(short, self._core.view.list_version_digests))

    def handle_digests(self, connection: Connection, body: bytes) -> None:
        if (expansion := self._expansions.pop(connection, None)) is None:
            raise RefusalError("bad_request", "no digests were requested")
        expansion.add_digests(msgspec.msgpack.decode(body, type=list[Digest]))
        self._expand_hello(connection, expansion)

    def address_messages(self, messages: Mapping[str, list[control.CoordinatorMessage]]) -> list[Delivery]:
        """Bind messages to the current sessions, so that none reaches a later process of the same clinic."""
        return [
            (self.connections[name], batch) for name, batch in messages.items() if name in self.connections
        ]

    def deliver_plans(self, deliveries: list[Delivery]) -> bool:
        """Send the plans before the commit, and remove them from `deliveries`. Return whether any exists.

        No client sees a plan, and its result is recorded behind the records from which it was made.
        """
        has_plan = False
        # By the identity of the message, which all of a plan's receivers share.
        frames: dict[int, tuple[object, link.CompressedFrame]] = {}
        for connection, messages in deliveries:
            if _PLAN_TYPES.isdisjoint(map(type, messages)):
                continue
            has_plan = True
            if type(messages[0]) is control.Welcome:
                continue
            for plan in (message for message in messages if type(message) in _PLAN_TYPES):
                if id(plan) not in frames:
                    frames[id(plan)] = plan, link.CompressedFrame(link.compress_frame([plan]))
                connection.send_notification(frames[id(plan)][1])
            messages[:] = [message for message in messages if type(message) not in _PLAN_TYPES]
            self._uplink.write_batch()
        return has_plan

    def deliver_messages(self, connection: Connection, messages: list[control.CoordinatorMessage]) -> None:
        """A frame costs far more than a message, so those that nobody waits for join the next frame."""
        if not messages:
            return
        # A clinic sends revocations only after its Welcome, so these are committed.
        if type(messages[0]) is control.Welcome:
            token_set = self._core.view.state.api_tokens.create_set(connection.identity.name)
            if token_set.tokens or token_set.revoked or token_set.cutoffs_ms:
                connection.send_notification(link.ApiTokens(token_set))
        # Merges may wait for the space of a clinic's released pins.
        if all(map(_is_deferrable, messages)) and not self._core.view.has_capacity(connection.identity.name):
            due_at = self._loop.time() + control.MAX_RECEIPT_DELAY_S
            self._deferred_messages.setdefault(connection, (due_at, []))[1].extend(messages)
        else:
            _, earlier = self._deferred_messages.pop(connection, (0.0, []))
            # Only a frame that many clinics share is compressed on a round's critical path.
            if type(messages[0]) is control.Welcome or control.Refusal in map(type, messages[1:]):
                content = link.compress_frame(earlier + list(map(share_encoded_heads, messages)))
                connection.send_notification(link.CompressedFrame(content))
            else:
                for frame in self._head_frames.create_frames(earlier + messages):
                    connection.send_notification(frame)
            self._uplink.write_batch()

    async def _describe_release(
        self, connection: Connection, request: control.DescribeRelease
    ) -> msgspec.Struct:
        view, clinic = self._core.view, connection.identity.name
        answer = link.CompressedFrame(link.compress_frame(view.describe_release(request.release, clinic)))
        if request.promotion_version is None:
            return await self._answer_after_commit(answer)
        # A clinic knows only committed promotions, and a promoted release cannot change. So this read needs
        # no confirmation.
        if view.state.promotions.get_promotion(clinic) == Promotion(
            request.release, request.promotion_version
        ):
            return answer
        raise RefusalError("catching_up", f"the promotion of release {request.release} has been replaced")

    async def _find_save(self, declaration: control.Declaration) -> msgspec.Struct:
        saved = self._core.find_save(declaration)
        await self._wait_for_commit()
        if saved is None:
            raise RefusalError("invalid_delta", "no model has saved this delta")
        return saved

    async def _send_model(self, connection: Connection) -> None:
        message = self._core.view.describe_model(connection.identity.name)
        # A clinic that cannot load the model gets no Welcome, but still serves its approved release.
        token_set = self._core.view.state.api_tokens.create_set(connection.identity.name)
        try:
            await self._wait_for_commit()
            connection.send_notification(link.ApiTokens(token_set))
            connection.send_notification(link.CompressedFrame(link.compress_frame([message])))
        except RefusalError:
            connection.abort()

    async def _answer_after_commit(self, answer: msgspec.Struct) -> msgspec.Struct:
        await self._wait_for_commit()
        return answer

    def _expand_hello(self, connection: Connection, expansion: HelloExpansion) -> None:
        if indices := expansion.list_missing_indices():
            self._expansions[connection] = expansion
            connection.closed.add_done_callback(lambda _: self._expansions.pop(connection, None))
            connection.send_notification(link.RequestDigests(indices))
        else:
            self._open_session(connection, expansion.create_hello())

    def _open_session(self, connection: Connection, hello: control.Hello) -> None:
        name = connection.identity.name
        if previous := self.connections.get(name):
            self._inbox.handle_backlog(previous)
        self._core.send_event(events.SessionOpened(name, connection.identity.key, hello))
        self.connections[name] = connection
        if previous and previous is not connection:
            previous.abort()
        probe_after_s = self._get_urgent_interval_s(len(self.connections))
        connection.watch_liveness(
            probe_after_s, _SESSION_TIMEOUT_S, partial(self._handle_liveness, connection)
        )
        connection.closed.add_done_callback(lambda _: self._close_session(name, connection))

    def _close_session(self, name: str, connection: Connection) -> None:
        if self.connections.get(name) is connection:
            self._inbox.handle_backlog(connection)
            del self.connections[name]
            self._notify_core(events.SessionClosed(name))

    def _handle_liveness(self, connection: Connection, is_live: bool) -> None:
        if self.connections.get(connection.identity.name) is connection:
            self._inbox.handle_backlog(connection)
            self._notify_core(events.LivenessChanged(connection.identity.name, is_live))

    def _notify_core(self, event: events.SessionClosed | events.LivenessChanged) -> None:
        # Only a core that has failed refuses these, and its epoch ends.
        with contextlib.suppress(RefusalError):
            self._core.send_event(event)

    def _get_urgent_interval_s(self, probe_count: float) -> float:
        return max(
            self._compute_urgent_probes(self._core.view.deadline_s)[0], probe_count / _MAX_PROBES_PER_S
        )

    async def _adjust_probe_intervals(self) -> None:
        """Probe a silent clinic the sooner, the more the round depends on it."""
        view = self._core.view
        ratios: dict[str, float] = {}
        for tick in itertools.count():
            for _ in range(1 + len(self.connections) // _SCANNED_CLINICS_PER_TICK):
                was_delayed = self._limiter.delays_control_frames
                await asyncio.sleep(2 * TICK_S)
                is_delayed = was_delayed and self._limiter.delays_control_frames
                self._core.send_event(events.FramesDelayed(2 * TICK_S) if is_delayed else events.Tick())
            now, current = self._loop.time(), view.get_round()
            urgent_period_s = self._compute_urgent_probes(view.deadline_s)[1]
            if current and (current.is_extended or current.elapsed_s > urgent_period_s):
                current = None
            previous, ratios = ratios, dict.fromkeys(view.list_urgent_clinics() if current else (), 1.0)
            if current and self._detector.suspects_outage:
                # Any clinic may have to replace a lost one, and would then cost a second timeout.
                ratios = dict.fromkeys(self.connections, 1.0)
            # Unlike a holder or a root, a relay has no peer that already does its work.
            ratios |= dict.fromkeys(ratios.keys() & view.list_needed_relays(), _RELAY_PROBE_RATIO)
            ratios |= dict.fromkeys(view.list_stragglers() if current else (), _STRAGGLER_PROBE_RATIO)
            changed = self.connections.keys() & dict(ratios.items() ^ previous.items())
            other_count = (len(self.connections) - len(ratios)) / _UPLOADING_PROBE_RATIO
            urgent_s = self._get_urgent_interval_s(sum(1 / ratio for ratio in ratios.values()) + other_count)
            idle_probe_s = self._limiter.idle_probe_s
            for name in sorted(changed) if tick % _FULL_SCAN_TICKS else self.connections:
                probe_after_s = idle_probe_s
                if name in ratios:
                    probe_after_s = ratios[name] * urgent_s
                elif current and view.has_unsaved_work(name):
                    probe_after_s = min(probe_after_s, _UPLOADING_PROBE_RATIO * urgent_s)
                self.connections[name].set_probe_interval(probe_after_s)
            self._send_overdue_messages(now)

    def _send_overdue_messages(self, now: float) -> None:
        while self._deferred_messages:
            connection, (due_at, messages) = next(iter(self._deferred_messages.items()))
            if due_at > now:
                return
            del self._deferred_messages[connection]
            connection.send_notification(messages)


def is_output_deferrable(output: events.Output) -> bool:
    """Whether it has only trainers' saves, and messages for which nobody waits."""
    return (
        output.needs_commit == bool(output.records)
        and all(type(record) is ContributionSaved and not record.is_external for record in output.records)
        and all(
            type(message) is control.Receipt and not message.is_awaited
            for message in itertools.chain.from_iterable(output.messages.values())
        )
    )


def has_welcome(output: events.Output) -> bool:
    return any(type(messages[0]) is control.Welcome for messages in output.messages.values() if messages)


def _is_deferrable(message: control.CoordinatorMessage) -> bool:
    is_trainer_receipt = type(message) is control.Receipt and not message.is_awaited
    return is_trainer_receipt or type(message) is control.Release


async def _read_nothing(_: str) -> None:
    return None
