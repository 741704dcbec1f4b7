"""Runs ledger recovery and replication over the witnesses' connections."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Callable

import msgspec

from peermoe.coordinator.archive import Archive
from peermoe.errors import FencedError, RefusalError
from peermoe.ledger.batch import BATCH_OVERHEAD_BYTES, Batch, compress_content, encode_payload, replay_batches
from peermoe.ledger.records import EpochStarted, NetworkCreated, Record, RoundOpened
from peermoe.ledger.recovery import Recovery, count_majority
from peermoe.ledger.replication import Replication
from peermoe.ledger.state import LedgerState
from peermoe.ledger.witness import PrependHistory, ReadBatches, WitnessReply
from peermoe.runtime.tasks import Signal, TaskOwner
from peermoe.transport.connection import Connection
from peermoe.transport.endpoint import Endpoint

logger = logging.getLogger(__name__)

# Otherwise a superseded coordinator could collect a majority from witnesses that each forgot their promise,
# at times far apart.
ACKNOWLEDGEMENT_LIFETIME_S = 10.0

# A snapshot is taken once the batches since the last one are this many times its size.
_SNAPSHOT_RATIO = 4
MIN_TAIL_BYTES = 64 << 10
_HISTORY_PAGE_BYTES = 256 << 10
_HISTORY_POLL_S = 0.25


class LedgerDriver:
    """The connection handler for the witness role."""

    max_frame_bytes = 128 << 20

    def __init__(
        self,
        genesis: NetworkCreated,
        archive: Archive,
        endpoint: Endpoint,
        tasks: TaskOwner,
        get_time: Callable[[], float] = time.monotonic,
        min_tail_bytes: int = MIN_TAIL_BYTES,
    ) -> None:
        # Stored with each batch. After `start_epoch` it is the value that the previous epoch stored last.
        self.used_allowance_bytes = 0
        self._get_time = get_time
        self._min_tail_bytes = min_tail_bytes
        self._unarchived_snapshot: Batch | None = None
        self.connections: dict[str, Connection] = {}
        self._witnesses = list(genesis.witnesses)
        self._archive = archive
        self._endpoint = endpoint
        self._tasks = tasks
        self._machine: Recovery | Replication | None = None
        self._changed = Signal()
        self._sent_times: dict[str, float] = {}
        self._first_indices: dict[str, int] = {}
        self._tail_bytes = self._snapshot_bytes = 0
        self._recovery_keys: set[str] = set()
        self._non_voters: set[str] = set()

    @property
    def is_superseded_by_minority(self) -> bool:
        """A failed rival left some witness with a higher promise, so only a new epoch can use it again."""
        return isinstance(self._machine, Replication) and self._machine.superseded_count > 0

    def describe_wait(self) -> str:
        needed = (
            self._machine.quorum
            if isinstance(self._machine, Recovery)
            else count_majority(len(self._witnesses))
        )
        connected = ", ".join(sorted(self.connections)) or "none"
        wait = f"waiting for {needed} of {len(self._witnesses)} witnesses to answer (connected: {connected})"
        if empty := ", ".join(sorted(self._non_voters & self.connections.keys())):
            return f"{wait}; those with an empty disk ({empty}) count only if every witness answers"
        return wait

    def handle_request(self, connection: Connection, body: bytes) -> None:
        raise RefusalError("forbidden", "a witness may not call the coordinator")

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        """A witness announces itself with one notification."""
        name = connection.identity.name
        if name not in self._witnesses:
            raise RefusalError("forbidden", f"{name} is not one of this network's witnesses")
        previous = self.connections.get(name)
        if previous is connection:
            return
        if previous:
            previous.abort()
        self.connections[name] = connection
        if self._machine:
            self._machine.handle_failure(name)
            self._changed.notify_waiters()
        task = self._tasks.start_task(self._serve_witness(name, connection))
        connection.closed.add_done_callback(lambda _: self._forget_witness(name, connection, task))

    async def start_epoch(self) -> LedgerState:
        """Win an epoch, adopt the log, and return its state once the epoch's first record is committed."""
        while True:
            self._recovery_keys = set()
            recovery = Recovery(self._witnesses, await self._archive.read_tail(), secrets.token_hex(16))
            self._set_machine(recovery)
            while recovery.adopted is None:
                await self._changed.wait_for_change()
            state = replay_batches(recovery.adopted)
            self._endpoint.revoke_keys(state.revoked_keys)
            # Only the adopted log can tell that a witness which took part had been replaced.
            if self._recovery_keys.isdisjoint(state.revoked_keys):
                break
        self._set_machine(Replication(self._witnesses, recovery.epoch, recovery.nonce, recovery.adopted))
        self.used_allowance_bytes = recovery.adopted[-1].used_allowance_bytes
        self._unarchived_snapshot = None
        self._snapshot_bytes = len(recovery.adopted[0].payload)
        self._tail_bytes = sum(len(batch.payload) + BATCH_OVERHEAD_BYTES for batch in recovery.adopted[1:])
        record = EpochStarted(epoch=recovery.epoch)
        state.apply_record(record)
        await self.commit_records([record], state, recovery.adopted)
        return state

    async def commit_records(
        self, records: list[Record], state: LedgerState, adopted: list[Batch] | None = None
    ) -> None:
        """Return once a majority has fsynced `records`, which must be the last ones applied to `state`."""
        replication = self._machine
        assert isinstance(replication, Replication)
        numbered = list(enumerate(records, state.sequence - len(records) + 1))
        batch = self._append_batch(replication, encode_payload(records), state.sequence)
        self._tail_bytes += len(batch.payload) + BATCH_OVERHEAD_BYTES
        is_tail_long = self._tail_bytes > max(self._min_tail_bytes, _SNAPSHOT_RATIO * self._snapshot_bytes)
        # The ledger is idle while the clinics train, so a snapshot follows the opening of a round.
        is_due = is_tail_long and any(isinstance(record, RoundOpened) for record in records)
        snapshot_content = msgspec.msgpack.encode(state) if is_due else None
        await self._changed.wait_until(lambda: replication.committed_index >= batch.index)
        for index, earlier in enumerate(adopted or ()):
            self._archive.add_batch(earlier, earlier.decode_records(), starts_at_snapshot=index == 0)
        if self._unarchived_snapshot:
            self._archive.add_batch(self._unarchived_snapshot, ())
        self._archive.add_batch(batch, numbered)
        self._unarchived_snapshot = None
        if snapshot_content:
            # Nothing waits for it; it is known to be committed once the next batch is.
            payload = compress_content(snapshot_content)
            self._unarchived_snapshot = self._append_batch(replication, payload, batch.last_sequence, True)
            self._tail_bytes, self._snapshot_bytes = 0, len(payload)

    def _append_batch(
        self, replication: Replication, payload: bytes, last_sequence: int, is_snapshot: bool = False
    ) -> Batch:
        self._changed.notify_waiters()
        return replication.append_batch(
            payload, last_sequence, is_snapshot=is_snapshot, used_allowance_bytes=self.used_allowance_bytes
        )

    async def copy_history(self, get_quota: Callable[[], tuple[object, int]]) -> None:
        """Fill the gaps behind snapshots, here and on witnesses. `get_quota` returns (period, bytes)."""
        period, used_bytes = None, 0
        while True:
            current_period, quota = get_quota()
            if current_period != period:
                period, used_bytes = current_period, 0
            copied_bytes = 0
            for name, connection in list(self.connections.items()):
                page_bytes = min(_HISTORY_PAGE_BYTES, quota - used_bytes - copied_bytes)
                if page_bytes > 0:
                    with contextlib.suppress(ConnectionError, RefusalError):
                        copied_bytes += await self._copy_history_page(name, connection, page_bytes)
            used_bytes += copied_bytes
            if not copied_bytes:
                await asyncio.sleep(_HISTORY_POLL_S)

    async def _copy_history_page(self, name: str, connection: Connection, page_bytes: int) -> int:
        first_index = self._first_indices.get(name, 1)
        if self._archive.first_index > 1:
            missing_index = self._archive.first_index - 1
            reply = await connection.call_peer(ReadBatches(missing_index, page_bytes, True), WitnessReply)
            await self._archive.prepend_history(batches := reply.batches)
            if self._archive.first_index > missing_index:
                await asyncio.sleep(_HISTORY_POLL_S)
        elif first_index > 1:
            batches = await self._archive.read_batches(first_index - 1, page_bytes, is_backward=True)
            reply = await connection.call_peer(PrependHistory(batches), WitnessReply)
            self._first_indices[name] = reply.position.first_index
        else:
            return 0
        return sum(len(batch.payload) + BATCH_OVERHEAD_BYTES for batch in batches)

    def _set_machine(self, machine: Recovery | Replication) -> None:
        self._machine = machine
        self._changed.notify_waiters()

    def _forget_witness(self, name: str, connection: Connection, task: asyncio.Task[None]) -> None:
        task.cancel()
        if self.connections.get(name) is connection:
            del self.connections[name]
            if self._machine:
                self._machine.handle_failure(name)
                self._changed.notify_waiters()

    def _expire_acknowledgements(self, replication: Replication, name: str, sent_at: float) -> bool:
        """Return whether the reply to the request that was sent to `name` at `sent_at` still counts."""
        self._sent_times[name] = sent_at
        oldest = self._get_time() - ACKNOWLEDGEMENT_LIFETIME_S
        for witness in {name, *replication.list_uncommitted_acknowledgers()}:
            if self._sent_times[witness] < oldest:
                replication.handle_failure(witness)
        self._changed.notify_waiters()
        return sent_at >= oldest

    async def _serve_witness(self, name: str, connection: Connection) -> None:
        while self.connections.get(name) is connection:
            machine = self._machine
            request = machine.get_request(name) if machine else None
            if machine is None or request is None:
                await self._changed.wait_for_change()
                continue
            sent_at = self._get_time()
            try:
                # Only a read has an alternative; anything else waits for a paused witness to wake.
                reply = await connection.call_peer(
                    request, WitnessReply, is_watched=isinstance(request, ReadBatches)
                )
            except (ConnectionError, RefusalError) as error:
                logger.warning("witness %s failed: %s", name, error)
                machine.handle_failure(name)
                self._changed.notify_waiters()
                await asyncio.sleep(1.0)
                continue
            if self.connections.get(name) is not connection:
                return
            if isinstance(machine, Recovery):
                self._recovery_keys.add(connection.identity.key)
            elif not self._expire_acknowledgements(machine, name, sent_at):
                continue
            self._first_indices[name] = reply.position.first_index
            (self._non_voters.discard if reply.is_voter else self._non_voters.add)(name)
            machine.handle_reply(name, request, reply)
            if isinstance(machine, Replication) and machine.is_fenced and machine is self._machine:
                self._tasks.stop_node(
                    FencedError(f"another coordinator took over from epoch {machine.epoch}")
                )
            self._changed.notify_waiters()
