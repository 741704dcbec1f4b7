"""How a starting coordinator wins an epoch and adopts the witnesses' log. No I/O.

The driver sends each witness `get_request(witness)`, one request at a time, and feeds back the reply.
"""

from collections.abc import Collection
from itertools import dropwhile

from peermoe.ledger.batch import Batch, is_chained
from peermoe.ledger.log import LogPosition
from peermoe.ledger.witness import Promise, ReadBatches, WitnessReply, WitnessRequest

_READ_BYTES = 4 << 20


def count_majority(witness_count: int) -> int:
    return witness_count // 2 + 1


def _get_start_index(position: LogPosition) -> int:
    # A witness that was caught up from a snapshot may lack the older one that its last batch names.
    return max(position.snapshot_index, position.first_index)


class Recovery:
    def __init__(self, witnesses: Collection[str], local_tail: list[Batch], nonce: str) -> None:
        """`local_tail` is the coordinator's copy from its last snapshot on, or the genesis batch."""
        # One more than a majority, because one of the witnesses may have lost its disk.
        self.quorum = count_majority(len(witnesses)) + 1
        self.epoch = 0
        # The adopted log from its last committed snapshot on, once recovery is complete.
        self.adopted: list[Batch] | None = None
        self.nonce = nonce
        self._local_tail = local_tail
        self._seen_epochs: dict[str, int] = {}
        self._promises: dict[str, LogPosition] = {}
        self._target: LogPosition | None = None
        self._source: str | None = None
        self._read: list[Batch] = []

    def get_request(self, witness: str) -> WitnessRequest | None:
        if self.adopted is not None:
            return None
        if self.epoch == 0:
            return None if witness in self._seen_epochs else Promise(0, self.nonce)
        if witness not in self._promises:
            return Promise(self.epoch, self.nonce)
        if self._target and witness == self._source:
            return ReadBatches(_get_start_index(self._target) + len(self._read), _READ_BYTES)
        return None

    def handle_reply(self, witness: str, request: WitnessRequest, reply: WitnessReply) -> None:
        if self.adopted is not None:
            return
        if self.epoch == 0:
            self._seen_epochs[witness] = reply.promised_epoch
            if len(self._seen_epochs) >= self.quorum:
                self._raise_epoch(max(self._local_tail[-1].epoch, *self._seen_epochs.values()) + 1)
        elif isinstance(request, Promise) and request.epoch == self.epoch:
            if reply.is_accepted:
                self._promises[witness] = reply.position
                self._choose_source()
            else:
                self._raise_epoch(max(self.epoch, reply.promised_epoch) + 1)
        elif isinstance(request, ReadBatches) and request == self.get_request(witness):
            self._extend_read(reply.batches)

    def handle_failure(self, witness: str) -> None:
        """The witness stalled or disconnected, so it must promise again before it counts."""
        self._promises.pop(witness, None)
        if witness == self._source:
            self._source = self._target = None
            self._choose_source()

    def _raise_epoch(self, epoch: int) -> None:
        self.epoch = epoch
        self._promises.clear()
        self._source = self._target = None

    def _choose_source(self) -> None:
        if self._source or len(self._promises) < self.quorum:
            return
        self._source, self._target = max(
            self._promises.items(), key=lambda item: (item[1].last_epoch, item[1].last_index)
        )
        self._read = []
        last_local = self._local_tail[-1]
        if (last_local.epoch, last_local.index) >= (self._target.last_epoch, self._target.last_index):
            self.adopted = self._local_tail

    def _extend_read(self, batches: list[Batch]) -> None:
        assert self._target
        batches = [batch for batch in batches if batch.index <= self._target.last_index]
        is_valid = bool(batches) and is_chained(self._read[-1:] + batches)
        self._read += batches
        if is_valid and self._read[0].index == _get_start_index(self._target):
            if self._read[-1].index < self._target.last_index:
                return
            if self._read[-1].compute_hash() == self._target.last_hash:
                self.adopted = list(
                    dropwhile(lambda batch: batch.index > 1 and not batch.is_snapshot, self._read)
                )
                return
        # The source's log changed after its promise: a rival wrote to it, or it lost its disk.
        self._raise_epoch(self.epoch + 1)
