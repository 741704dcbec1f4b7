"""Holds blobs for other nodes: verify, fsync, report, and stream on to the other holders."""

import asyncio
import logging
from collections.abc import Coroutine, Hashable
from typing import Any

import msgspec

from peermoe.blobs.access import PUBLIC, compute_access_key
from peermoe.blobs.download import Transfer
from peermoe.blobs.exchange import Offer
from peermoe.blobs.messages import OfferedBlob, Priority, Store, Stored
from peermoe.blobs.package import read_weights_digest
from peermoe.blobs.store import DiskLimitError, Entry, Pin
from peermoe.blobs.upload import place_blobs
from peermoe.clinic.context import ClinicContext
from peermoe.durations import POLL_S, STALL_S
from peermoe.errors import InputError, RefusalError
from peermoe.protocol.control import Held, Lost, Replicate
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import discard_futures, wait_for_first_result
from peermoe.transport.connection import Connection

logger = logging.getLogger(__name__)

# A version's weights and remainder are in memory until their copy is stored.
_REPLICATION_BYTES = 128 << 20
_MIN_REPLICATION_COUNT = 2


class Holder:
    def __init__(self, context: ClinicContext, is_inbound: bool = True) -> None:
        for pin, metadata in context.store.pins.items():
            # Only an author stores its declaration, which is an array, where holders store a norm.
            if pin.clinic and isinstance(msgspec.msgpack.decode(metadata), list) != (
                pin.clinic == context.name
            ):
                raise InputError(
                    f"state_directory belongs to another clinic than {context.name}; move it away"
                )
        self._context = context
        self._replications: dict[Hashable, Replicate] = {}
        slot_count = max(_REPLICATION_BYTES // (2 * context.layout.max_file_size), _MIN_REPLICATION_COUNT)
        # By `is_background`, so that a head never queues behind a backlog of released versions.
        self._replication_slots = asyncio.Semaphore(slot_count), asyncio.Semaphore(slot_count)
        self._access_keys: dict[Pin, bytes] = {}
        context.exchange.is_restricted = self._is_restricted
        codec = context.codec
        # The weights, a step and its rounding error. Only a merge releases a contribution.
        self._merge_bytes = context.layout.expert.file_size + codec.typical_size + codec.typical_sum_size
        if not is_inbound:
            # An outbound-only clinic is never a root.
            self._merge_bytes = 0
        context.store.on_lost = lambda pins: context.link.send_message(Lost(pins))
        context.store.on_readable = lambda digest: self.report_blobs(
            [held for held in self.list_held_blobs() if held.pin.digest == digest]
        )

    async def verify_blobs(self, digests: tuple[str, ...]) -> None:
        """Raises RefusalError if any is damaged or missing. The store reports each loss."""
        store = self._context.store
        if damaged := [digest for digest in digests if await store.read_blob(digest) is None]:
            raise RefusalError("corrupt_blob", f"blob {damaged[0]} is damaged or missing")

    async def load_access_keys(self) -> None:
        """Call before the first `list_held_blobs`."""
        store = self._context.store
        for pin in [pin for pin in store.pins if pin.clinic]:
            if data := await store.read_blob(pin.digest):
                self._access_keys[pin] = await self._context.worker.run_sized(
                    len(data) // 4, compute_access_key, data
                )

    def list_held_blobs(self) -> list[Held]:
        """A held contribution's metadata is its norm; that of this clinic's own is its declaration."""
        return [
            Held(
                pin,
                msgspec.msgpack.decode(metadata) if pin.clinic not in ("", self._context.name) else 0.0,
                self._access_keys.get(pin, PUBLIC),
                self._context.store.sizes[pin.digest],
            )
            for pin, metadata in self._context.store.pins.items()
            if pin.digest not in self._context.store.unreadable_digests
        ]

    def list_digests(self) -> set[str]:
        """Return the digests of the held blobs, and of the weights that the packages among them encode."""
        store = self._context.store
        pins = {pin: value for pin, value in store.pins.items() if pin.digest not in store.unreadable_digests}
        labels = (
            msgspec.msgpack.decode(metadata) for pin, metadata in pins.items() if metadata and not pin.clinic
        )
        return {pin.digest for pin in pins} | {label for label in labels if isinstance(label, str)}

    async def hold_blobs(self, entries: list[Entry]) -> None:
        reserved_bytes = self._merge_bytes if any(entry.pin.clinic for entry in entries) else 0
        try:
            await self._context.store.put_blobs(list(map(_label_package, entries)), reserved_bytes)
        except RefusalError as error:
            self._context.link.report_problem(
                error.code, str(error), is_at_limit=isinstance(error, DiskLimitError)
            )
            raise

    def has_space(self, contribution_bytes: int) -> bool:
        free_bytes = self._context.store.count_free_bytes()
        return free_bytes is None or contribution_bytes <= free_bytes - self._merge_bytes

    def report_blobs(self, reports: list[Held]) -> None:
        """A pin may have been discarded since its fsync."""
        for report in reports:
            if report.pin in self._context.store.pins:
                self._context.link.send_message(report, self._context.link.report_delay_s)

    def serve_store(self, connection: Connection, request: Store) -> Coroutine[Any, Any, Stored]:
        if not request.blobs:
            raise RefusalError("bad_request", "the request has no blobs")
        offers = {
            blob.pin: Offer(self._receive_blob(connection, blob, request.priority), request.priority)
            for blob in request.blobs
        }
        return _await_stored(self._context.tasks.start_task(self._store_and_forward(offers, request)))

    async def replicate_blobs(self, message: Replicate) -> None:
        """A repeated request replaces the queued one, whose candidates may have failed since."""
        pin = message.pins[0]
        # The pin of a version changes with every merge of its lineage.
        key = (message.is_background, pin if pin.clinic else (pin.expert, *(p.digest for p in message.pins)))
        is_repeated = key in self._replications
        self._replications[key] = message
        if is_repeated:
            return
        try:
            async with self._replication_slots[message.is_background]:
                await self._send_copies(self._replications[key])
        finally:
            del self._replications[key]

    async def _send_copies(self, message: Replicate) -> None:
        offers = {}
        for pin in message.pins:
            data = await self._context.exchange.read_local(pin.digest)
            if data is None:
                return
            offers[pin] = Offer(Transfer(pin.digest, len(data), Priority.REPAIR, data), Priority.REPAIR)
        await place_blobs(self._context.exchange, offers, message.candidates, message.holder_count)

    async def _store_and_forward(self, offers: dict[Pin, Offer], request: Store) -> Stored | RefusalError:
        context, count = self._context, request.forward_count
        # Each copy has a candidate of its own, and all share the substitutes.
        forwards = [
            context.tasks.start_task(
                place_blobs(
                    context.exchange,
                    {pin: Offer(offer.transfer, offer.priority) for pin, offer in offers.items()},
                    [peer, *request.candidates[count:]],
                    1,
                )
            )
            for peer in request.candidates[:count]
        ]
        try:
            reports, entries = [], []
            for pin, offer in offers.items():
                data = await offer.transfer.wait_for_data()
                reports.append(
                    Held(
                        pin,
                        await self._measure_contribution(data, pin.expert) if pin.clinic else 0.0,
                        offer.transfer.access_key,
                        len(data),
                    )
                )
                entries.append(Entry(pin, data, msgspec.msgpack.encode(reports[-1].norm)))
            reach_crash_point("holder.before_fsync")
            await self.hold_blobs(entries)
            self._record_access_keys(reports)
            reach_crash_point("holder.after_fsync")
            self.report_blobs(reports)
            context.link.reach_point_after_send("holder.after_report")
            return Stored([context.name, *(await wait_for_first_result(forwards) or ())])
        except RefusalError as error:
            discard_futures(forwards)
            return error

    def _is_restricted(self, digest: str) -> bool:
        """Whether the store has `digest`, and no version pins it, so that a read needs the access key.

        The step of a merge with one contribution can have the digest of that contribution, and is public. A
        released blob stays in the store until the next write, and so stays restricted.
        """
        store = self._context.store
        return digest in store.sizes and not any(
            pin.digest == digest and not pin.clinic for pin in store.pins
        )

    def _record_access_keys(self, reports: list[Held]) -> None:
        pins = self._context.store.pins
        if len(self._access_keys) > 2 * len(pins):
            self._access_keys = {pin: key for pin, key in self._access_keys.items() if pin in pins}
        self._access_keys.update((report.pin, report.access_key) for report in reports)

    def _receive_blob(self, connection: Connection, blob: OfferedBlob, priority: int) -> Transfer:
        context, pin = self._context, blob.pin
        if (
            pin.expert not in context.genesis.initial_digests
            or pin.clinic == context.name
            or bool(pin.clinic) != bool(blob.access_key)
        ):
            raise RefusalError("bad_request", f"{context.name} cannot hold {pin}")
        if pin.clinic and blob.size > context.codec.max_size:
            raise RefusalError("invalid_delta", f"{blob.size} bytes are too many for a contribution")
        # The last argument is how long a partial blob is kept after its sender fails, so that the author can
        # resume the upload here.
        return context.exchange.receive_blob(connection, blob, priority, STALL_S + POLL_S)

    async def _measure_contribution(self, data: memoryview, expert: int) -> float:
        context = self._context
        try:
            return await context.worker.run_sized(8 * len(data), context.codec.measure_norm, data, expert)
        except ValueError as error:
            context.link.report_problem("invalid_delta", str(error))
            raise RefusalError("invalid_delta", str(error)) from error


def _label_package(entry: Entry) -> Entry:
    """A package's metadata is the digest of its weights."""
    digest = None if entry.pin.clinic else read_weights_digest(entry.data)
    return entry._replace(metadata=msgspec.msgpack.encode(digest)) if digest else entry


async def _await_stored(task: asyncio.Task[Stored | RefusalError]) -> Stored:
    # The sender's failure must not end the transfer, which another sender may already have joined.
    result = await asyncio.shield(task)
    if isinstance(result, RefusalError):
        raise result
    return result
