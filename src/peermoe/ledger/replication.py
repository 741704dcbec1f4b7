"""The coordinator's side of ledger replication within one epoch. No I/O; driven like `Recovery`."""

from collections.abc import Collection
from dataclasses import dataclass

from peermoe.ledger.batch import Batch
from peermoe.ledger.log import LogPosition
from peermoe.ledger.recovery import count_majority
from peermoe.ledger.witness import Append, Promise, WitnessReply, WitnessRequest

_APPEND_BYTES = 4 << 20


@dataclass
class _Progress:
    # None until the witness has reported its position on its current connection.
    next_index: int | None = None
    needs_snapshot: bool = False
    acknowledged_index: int = 0
    promised_epoch: int = 0


class Replication:
    def __init__(self, witnesses: Collection[str], epoch: int, nonce: str, adopted: list[Batch]) -> None:
        self.epoch = epoch
        # Advances only through a batch of this epoch, as in Raft.
        self.committed_index = 0
        self._nonce = nonce
        self._progress = {witness: _Progress() for witness in witnesses}
        self._majority = count_majority(len(witnesses))
        self._tail = list(adopted)
        self._hashes = [batch.compute_hash() for batch in adopted]
        self._first_own_index = self.last_index + 1
        self._snapshot_index = adopted[0].index

    @property
    def last_index(self) -> int:
        return self._tail[-1].index

    @property
    def superseded_count(self) -> int:
        """How many witnesses have promised a higher epoch."""
        return sum(progress.promised_epoch > self.epoch for progress in self._progress.values())

    @property
    def is_fenced(self) -> bool:
        return len(self._progress) - self.superseded_count < self._majority

    def append_batch(self, payload: bytes, last_sequence: int, *, is_snapshot: bool = False) -> Batch:
        batch = Batch(
            index=self.last_index + 1,
            epoch=self.epoch,
            previous_hash=self._hashes[-1],
            last_sequence=last_sequence,
            snapshot_index=self._snapshot_index,
            is_snapshot=is_snapshot,
            payload=payload,
        )
        self._tail.append(batch)
        self._hashes.append(batch.compute_hash())
        return batch

    def get_request(self, witness: str) -> WitnessRequest | None:
        progress = self._progress[witness]
        if progress.promised_epoch > self.epoch:
            return None
        if progress.next_index is None:
            return Promise(self.epoch, self._nonce)
        if progress.needs_snapshot or progress.next_index < self._tail[0].index:
            return Append(self.epoch, self._slice_tail(self._snapshot_index), starts_at_snapshot=True)
        if progress.next_index <= self.last_index:
            return Append(self.epoch, self._slice_tail(progress.next_index), starts_at_snapshot=False)
        return None

    def handle_reply(self, witness: str, request: WitnessRequest, reply: WitnessReply) -> None:
        progress = self._progress[witness]
        progress.promised_epoch = reply.promised_epoch
        if reply.promised_epoch != self.epoch or not isinstance(request, Promise | Append):
            return
        if isinstance(request, Append) and request.epoch == self.epoch and reply.is_accepted:
            progress.acknowledged_index = request.batches[-1].index
            progress.next_index, progress.needs_snapshot = progress.acknowledged_index + 1, False
            self._advance_commit()
        else:
            progress.next_index = reply.position.last_index + 1
            progress.needs_snapshot = not self._contains_position(reply.position)
            if not progress.needs_snapshot:
                # The witness may have stored batches whose acknowledgement was lost with a connection.
                progress.acknowledged_index = reply.position.last_index
                self._advance_commit()

    def handle_failure(self, witness: str) -> None:
        """The witness disconnected, and may return with an old or empty disk."""
        self._progress[witness] = _Progress(promised_epoch=self._progress[witness].promised_epoch)

    def list_uncommitted_acknowledgers(self) -> list[str]:
        return [
            name
            for name, progress in self._progress.items()
            if progress.acknowledged_index > self.committed_index
        ]

    def _contains_position(self, position: LogPosition) -> bool:
        offset = position.last_index - self._tail[0].index
        return 0 <= offset < len(self._tail) and self._hashes[offset] == position.last_hash

    def _slice_tail(self, index: int) -> list[Batch]:
        start = stop = index - self._tail[0].index
        byte_count = 0
        while stop < len(self._tail) and byte_count < _APPEND_BYTES:
            byte_count += len(self._tail[stop].payload)
            stop += 1
        return self._tail[start:stop]

    def _advance_commit(self) -> None:
        indices = sorted((progress.acknowledged_index for progress in self._progress.values()), reverse=True)
        index = indices[self._majority - 1]
        if index <= self.committed_index or index < self._first_own_index:
            return
        first_index = self._tail[0].index
        for batch in self._tail[max(self.committed_index + 1 - first_index, 0) : index + 1 - first_index]:
            if batch.is_snapshot and batch.index > self._snapshot_index:
                # The previous snapshot's batches stay, so that a lagging witness needs no new snapshot.
                dropped_count = self._snapshot_index - self._tail[0].index
                del self._tail[:dropped_count], self._hashes[:dropped_count]
                self._snapshot_index = batch.index
        self.committed_index = index
