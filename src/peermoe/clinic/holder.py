"""Holds blobs for other nodes: verify, fsync, report, and stream on to the other holders."""

import asyncio
import contextlib
import logging
from collections.abc import Coroutine, Hashable, Sequence
from typing import Any

import msgspec

from peermoe.blobs.access import PUBLIC, compute_access_key
from peermoe.blobs.admission import Admission, Stage, Upload
from peermoe.blobs.download import Transfer
from peermoe.blobs.exchange import Offer
from peermoe.blobs.mask_sums import get_masked_shape
from peermoe.blobs.messages import BUSY_NOTIFICATION, OfferedBlob, Priority, Store, Stored
from peermoe.blobs.package import list_stable_ranges, read_weights_digest
from peermoe.blobs.store import DiskLimitError, Entry, Pin
from peermoe.blobs.upload import place_blobs, request_store
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.key_shares import KeyShare, extend_key_share, read_key_share
from peermoe.durations import POLL_S, STALL_S
from peermoe.errors import RefusalError
from peermoe.masking.contribution import MaskedBlob, is_masked
from peermoe.masking.primitives import KeyPair
from peermoe.masking.shares import create_seed_set, get_share_seeds, select_seeds
from peermoe.protocol.control import Held, Lost, Replicate, SendShare
from peermoe.runtime.crash_points import reach_crash_point
from peermoe.runtime.tasks import discard_futures, wait_for_first_result
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Peer

logger = logging.getLogger(__name__)

# A version's weights and remainder are in memory until their copy is stored.
_REPLICATION_BYTES = 128 << 20
# The upper limit leaves most of a connection's requests to uploads and merges.
_MIN_REPLICATION_COUNT, _MAX_REPLICATION_COUNT = 2, 64
# A smaller upload is forwarded whole, and checked on the event loop.
_MAX_SMALL_BYTES = 128 << 10


class Holder:
    def __init__(
        self, context: ClinicContext, share_secrets: Sequence[bytes], is_inbound: bool = True
    ) -> None:
        """`share_secrets` are the private keys of its envelopes, the current one first."""
        self._context = context
        self._key_pairs = list(map(KeyPair, share_secrets))
        self.share_key = self._key_pairs[0].public_key
        self._replications: dict[Hashable, Replicate] = {}
        slot_count = max(_REPLICATION_BYTES // (2 * context.layout.max_file_size), _MIN_REPLICATION_COUNT)
        slot_count = min(slot_count, _MAX_REPLICATION_COUNT)
        # By `is_background`, so that a head never queues behind a backlog of released versions.
        self._replication_slots = asyncio.Semaphore(slot_count), asyncio.Semaphore(slot_count)
        self._access_keys: dict[Pin, bytes] = {}
        self._admission = Admission()
        self._share_lock = asyncio.Lock()
        self._shares_in_transit: set[SendShare] = set()
        context.exchange.is_restricted = self._is_restricted
        # Only a merge releases a contribution, so those leave room for one. An outbound-only clinic has none.
        self._merge_bytes = context.codec.merge_size if is_inbound else 0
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
        store = self._context.store
        return [self._describe_pin(pin) for pin in store.pins if pin.digest not in store.unreadable_digests]

    def list_digests(self) -> set[str]:
        """Return the digests of the held blobs, and of the weights that the packages among them encode."""
        store = self._context.store
        pins = {pin: value for pin, value in store.pins.items() if pin.digest not in store.unreadable_digests}
        labels = (
            msgspec.msgpack.decode(metadata) for pin, metadata in pins.items() if metadata and not pin.clinic
        )
        return {pin.digest for pin in pins} | {label for label in labels if isinstance(label, str)}

    async def hold_blobs(self, entries: list[Entry], delay_s: float = 0.0) -> None:
        reserved_bytes = self._merge_bytes if any(entry.pin.clinic for entry in entries) else 0
        try:
            await self._context.store.put_blobs(list(map(_label_package, entries)), reserved_bytes, delay_s)
        except RefusalError as error:
            # After `disk_full`, the coordinator avoids the clinic. A declared limit needs no such back-off.
            code = "disk_limit" if isinstance(error, DiskLimitError) else error.code
            self._context.link.report_problem(code, str(error))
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
        for blob in request.blobs:
            self._check_offer(blob)
        upload = self._admission.add_upload(
            sum(blob.size for blob in request.blobs), request.blobs[0].pin.clinic == connection.identity.name
        )
        offers = {}
        if upload.admitted is None:
            offers = self._receive_blobs(connection, request.blobs, request.priority)
        else:
            for push_id in filter(None, (blob.push_id for blob in request.blobs)):
                connection.decline_push(push_id)
            connection.send_notification(BUSY_NOTIFICATION)
        task = self._context.tasks.start_task(self._store_and_forward(connection, request, upload, offers))
        return _await_stored(task)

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

    async def send_share(self, message: SendShare) -> None:
        """The coordinator repeats the request until the recipient has reported its share."""
        context, pin = self._context, message.pin
        if message in self._shares_in_transit or pin not in context.store.pins:
            return
        if self._admission.has_backlog:
            # The recipient's copy is probably still on its way.
            return
        seeds = select_seeds(
            read_key_share(context.store.pins[pin]).seeds, get_share_seeds(message.share_index)
        )
        self._shares_in_transit.add(message)
        try:
            connection = await context.exchange.endpoint.connect_peer(message.recipient)
            async with self._replication_slots[False]:
                if data := await context.store.read_blob(pin.digest):
                    offer = Offer(Transfer(pin.digest, len(data), Priority.REPAIR, data), Priority.REPAIR)
                    await request_store(context.exchange, connection, {pin: offer}, seeds=seeds)
        except (ConnectionError, RefusalError) as error:
            logger.info("%s did not store a share: %s", message.recipient.name, error)
        finally:
            self._shares_in_transit.remove(message)

    async def _send_copies(self, message: Replicate) -> None:
        offers = {}
        for pin in message.pins:
            data = await self._context.exchange.read_local(pin.digest)
            if data is None:
                return
            offers[pin] = Offer(Transfer(pin.digest, len(data), Priority.REPAIR, data), Priority.REPAIR)
        await place_blobs(self._context.exchange, offers, message.candidates, message.holder_count)

    async def _store_and_forward(
        self, connection: Connection, request: Store, upload: Upload, offers: dict[Pin, Offer]
    ) -> Stored | RefusalError:
        context, forwards = self._context, list[asyncio.Task[list[str]]]()
        is_small = upload.size <= _MAX_SMALL_BYTES
        try:
            if upload.admitted:
                await upload.admitted
                pulled_blobs = [msgspec.structs.replace(blob, push_id=0) for blob in request.blobs]
                offers = self._receive_blobs(connection, pulled_blobs, request.priority)
            if not is_small:
                forwards = self._start_forwards(offers, request)
            for offer in offers.values():
                await offer.transfer.wait_for_data()
            if upload.is_from_author and self._admission.is_busy:
                connection.send_notification(BUSY_NOTIFICATION)
            self._admission.set_stage(upload, Stage.CHECKING)
            if is_small:
                if forwards := self._start_forwards(offers, request):
                    # The other holders get their copies before this one checks its own.
                    await asyncio.sleep(0)
                await self._admission.wait_for_check_slot()
            await self._store_blobs(request.blobs, offers, upload)
            self._admission.set_stage(upload, Stage.STORED)
            delay_s = context.link.report_delay_s
            self.report_blobs([self._describe_pin(pin) for pin in offers if pin in context.store.pins])
            context.link.reach_point_after_send("holder.after_report")
            # The answer follows the report, so that the sender turns to a substitute if this process pauses.
            await asyncio.sleep(delay_s)
            return Stored([context.name, *(await wait_for_first_result(forwards) or ())])
        except RefusalError as error:
            discard_futures(forwards)
            return error
        finally:
            self._admission.end_upload(upload, forwards)

    async def _store_blobs(
        self, blobs: Sequence[OfferedBlob], offers: dict[Pin, Offer], upload: Upload
    ) -> None:
        # Two keepers each send one seed of a share, and the second write must include the first.
        async with self._share_lock if any(blob.seeds for blob in blobs) else contextlib.nullcontext():
            entries = [await self._create_entry(blob, offers[blob.pin].transfer) for blob in blobs]
            self._admission.set_stage(upload, Stage.COMMITTING)
            reach_crash_point("holder.before_fsync")
            await self.hold_blobs(entries, self._admission.commit_delay_s if blobs[0].pin.clinic else 0.0)
        self._record_access_keys({pin: offer.transfer.access_key for pin, offer in offers.items()})
        reach_crash_point("holder.after_fsync")

    def _start_forwards(self, offers: dict[Pin, Offer], request: Store) -> list[asyncio.Task[list[str]]]:
        context, count = self._context, request.forward_count

        def rank_substitutes(peer: Peer) -> list[Peer]:
            get_index = request.share_indices.get
            return sorted(
                request.candidates[count:], key=lambda item: get_index(item.name) != get_index(peer.name)
            )

        return [
            context.tasks.start_task(
                place_blobs(
                    context.exchange,
                    {pin: Offer(offer.transfer, offer.priority) for pin, offer in offers.items()},
                    [peer, *rank_substitutes(peer)],
                    1,
                    request.share_indices,
                )
            )
            for peer in request.candidates[:count]
        ]

    def _is_restricted(self, digest: str) -> bool:
        """Whether the store has `digest`, and no version pins it, so that a read needs the access key.

        The step of a merge with one contribution can have the digest of that contribution, and is public. A
        released blob stays in the store until the next write, and so stays restricted.
        """
        store = self._context.store
        return digest in store.sizes and not any(
            pin.digest == digest and not pin.clinic for pin in store.pins
        )

    def _record_access_keys(self, access_keys: dict[Pin, bytes]) -> None:
        pins = self._context.store.pins
        if len(self._access_keys) > 2 * len(pins):
            self._access_keys = {pin: key for pin, key in self._access_keys.items() if pin in pins}
        self._access_keys.update(access_keys)

    def _check_offer(self, blob: OfferedBlob) -> None:
        context, pin = self._context, blob.pin
        if (
            pin.expert not in context.genesis.initial_digests
            or pin.clinic == context.name
            or bool(pin.clinic) != bool(blob.access_key)
        ):
            raise RefusalError("bad_request", f"{context.name} cannot hold {pin}")
        if pin.clinic and blob.size > context.codec.max_size:
            raise RefusalError("invalid_delta", f"{blob.size} bytes are too many for a contribution")
        if blob.size > context.exchange.max_blob_bytes:
            message = f"the size {blob.size} exceeds {context.exchange.max_blob_bytes} bytes"
            raise RefusalError("blob_too_large", message)

    def _receive_blobs(
        self, connection: Connection, blobs: Sequence[OfferedBlob], priority: int
    ) -> dict[Pin, Offer]:
        receive_blob = self._context.exchange.receive_blob
        # The last argument is how long a partial blob is kept after its sender fails, so that the author can
        # resume the upload here.
        return {
            blob.pin: Offer(receive_blob(connection, blob, priority, STALL_S + POLL_S), priority)
            for blob in blobs
        }

    async def _create_entry(self, blob: OfferedBlob, transfer: Transfer) -> Entry:
        """A contribution's metadata is its norm or, if it is masked, this clinic's share."""
        context, pin, data = self._context, blob.pin, transfer.data
        stored, has_masks = context.store.pins.get(pin), context.genesis.is_masked and is_masked(data)

        def check_contribution() -> float | KeyShare:
            if not has_masks:
                return context.codec.measure_norm(data, pin.expert)
            masked = MaskedBlob(data, get_masked_shape(context.codec, pin.expert))
            share = read_key_share(stored) if stored else KeyShare()
            keys = masked.list_holder_keys()
            key_pair = max(self._key_pairs, key=lambda item: item.public_key in keys)
            return extend_key_share(share, masked, key_pair, blob.seeds)

        size = len(data) if has_masks else 8 * len(data)
        try:
            metadata = await context.worker.run_sized(size, check_contribution) if pin.clinic else 0.0
        except ValueError as error:
            context.link.report_problem("invalid_delta", str(error))
            raise RefusalError("invalid_delta", str(error)) from error
        return Entry(pin, data, msgspec.msgpack.encode(metadata))

    def _describe_pin(self, pin: Pin) -> Held:
        store = self._context.store
        if not pin.clinic:
            return Held(pin, size=store.sizes[pin.digest])
        norm, share = msgspec.msgpack.decode(store.pins[pin]), read_key_share(store.pins[pin])
        return Held(
            pin,
            norm if isinstance(norm, float) else 0.0,
            self._access_keys.get(pin, PUBLIC),
            store.sizes[pin.digest],
            create_seed_set(share.seeds),
            share.sketch,
        )


def _label_package(entry: Entry) -> Entry:
    """A package's metadata is the digest of its weights."""
    digest = None if entry.pin.clinic else read_weights_digest(entry.data)
    if not digest:
        return entry
    return entry._replace(
        metadata=msgspec.msgpack.encode(digest), shared_ranges=list_stable_ranges(entry.data)
    )


async def _await_stored(task: asyncio.Task[Stored | RefusalError]) -> Stored:
    # The sender's failure must not end the transfer, which another sender may already have joined.
    result = await asyncio.shield(task)
    if isinstance(result, RefusalError):
        raise result
    return result
