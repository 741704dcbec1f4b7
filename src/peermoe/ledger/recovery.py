"""How a starting coordinator acquires an epoch and adopts the witnesses' log. No I/O.

The driver sends each witness `get_request(witness)`, one request at a time, and feeds back the reply.
"""

from collections.abc import Collection, Mapping
from itertools import dropwhile

from peermoe.ledger.batch import Batch, is_chained
from peermoe.ledger.log import LogPosition
from peermoe.ledger.membership import Membership, count_recovery_quorum
from peermoe.ledger.witness import Promise, ReadBatches, WitnessReply, WitnessRequest

PAGE_BYTES = 4 << 20


def _get_start_index(position: LogPosition) -> int:
    # A witness that was caught up from a snapshot may lack the older one that its last batch names.
    return max(position.snapshot_index, position.first_index)


def _has_quorum(group: Collection[str], all_replies: Mapping[str, WitnessReply], min_count: int) -> bool:
    """A witness that lost its disk counts as absent. Once all have answered, no other copy exists."""
    replies = [all_replies[name] for name in group if name in all_replies]
    voter_count = sum(reply.is_voter for reply in replies)
    # A coordinator from an early backup enrols replacements as founding witnesses. Once an epoch has
    # been promised, a voter without any promise is like an old disk, of which the quorum covers one.
    if any(reply.promised_epoch for reply in replies):
        unused_count = sum(reply.is_voter and not reply.promised_epoch for reply in replies)
        voter_count -= max(unused_count - 1, 0)
    return voter_count >= max(count_recovery_quorum(len(group)), min_count) or len(replies) == len(group)


class Recovery:
    """Only the adopted log tells who the witnesses are, so the caller must check `is_valid_for`."""

    def __init__(
        self, membership: Membership, local_tail: list[Batch], nonce: str, page_bytes: int = PAGE_BYTES
    ) -> None:
        """`local_tail` is the coordinator's copy from its last snapshot on, or the genesis batch."""
        self.membership = membership
        # Unless `membership` is that of the newest log, an unknown voter may have been added since.
        self.is_membership_current = False
        self.min_voter_count = 0
        # Beyond a quorum, these are asked for their positions until `stop_waiting`.
        self.awaited: Collection[str] = ()
        self.is_waiting = False
        self.epoch = 0
        # The adopted log from its last committed snapshot on, once recovery is complete.
        self.adopted: list[Batch] | None = None
        self.nonce = nonce
        self._local_tail = local_tail
        # The genesis batch alone may be encoded differently from the stored one.
        self._reusable_tail = local_tail if len(local_tail) > 1 else []
        self._page_bytes = page_bytes
        self._replies: dict[str, WitnessReply] = {}
        self._promises: dict[str, WitnessReply] = {}
        self._positions: dict[str, WitnessReply] = {}
        # Poll 0 collects the promises, and poll 1 the positions. A witness that promises early can lose its
        # disk and be caught up by the old coordinator, but only until a quorum has promised.
        self._poll = 0
        self._target: LogPosition | None = None
        self._source: str | None = None
        self._read: list[Batch] = []

    @property
    def is_collecting_promises(self) -> bool:
        return self.epoch > 0 and self._source is None

    @property
    def is_promised(self) -> bool:
        """Whether a quorum has promised `epoch`, which no other candidate can then acquire."""
        return self._poll > 0

    def get_request(self, witness: str) -> WitnessRequest | None:
        if self.adopted is not None:
            return None
        if witness not in self._replies:
            return Promise(self.epoch, self.nonce, self._poll)
        if self._target and witness == self._source:
            return ReadBatches(_get_start_index(self._target) + len(self._read), self._page_bytes)
        return None

    def handle_reply(self, witness: str, request: WitnessRequest, reply: WitnessReply) -> None:
        if request != self.get_request(witness):
            return
        if isinstance(request, ReadBatches):
            self._extend_read(reply.batches)
        elif self.epoch and not reply.is_accepted:
            self._raise_epoch(max(self.epoch, reply.promised_epoch) + 1)
        else:
            self._replies[witness] = reply
            self._advance_phase()

    def handle_failure(self, witness: str) -> None:
        """The witness stalled or disconnected, so it must promise again before it counts."""
        self._replies.pop(witness, None)
        if witness == self._source:
            self._source = self._target = None
            self._advance_phase()
        elif self.is_waiting:
            self._advance_phase()

    def stop_waiting(self) -> None:
        self.awaited = ()
        self._advance_phase()

    def is_valid_for(self, membership: Membership) -> bool:
        """Whether both polls had the quorums of `membership`. If not, a new recovery must start with it."""
        polls = self._promises, self._positions
        return all(_has_quorum(group, replies, 0) for group in membership.groups for replies in polls)

    def _has_quorums(self) -> bool:
        replies, min_count = self._replies, self.min_voter_count
        if all(_has_quorum(group, replies, min(min_count, len(group))) for group in self.membership.groups):
            return True
        # Most witnesses that a stale coordinator knows may have been destroyed since others were added.
        unknown = {name for name, reply in replies.items() if reply.is_voter} - set(self.membership.names)
        may_be_stale = bool(unknown) and not self.is_membership_current
        return may_be_stale and _has_quorum(unknown.union(self.membership.names), replies, min_count)

    def _advance_phase(self) -> None:
        self.is_waiting = False
        if self._source or not self._has_quorums():
            return
        if self.epoch == 0:
            seen_epochs = (reply.promised_epoch for reply in self._replies.values())
            self._raise_epoch(max(self._local_tail[-1].epoch, *seen_epochs) + 1)
        elif self._poll == 0:
            self._poll, self._promises, self._replies = 1, self._replies, {}
        elif any(name not in self._replies for name in self.awaited):
            self.is_waiting = True
        else:
            self._positions = dict(self._replies)
            self._choose_source()

    def _raise_epoch(self, epoch: int) -> None:
        self.epoch, self._poll = epoch, 0
        self._replies.clear()
        self._source = self._target = None

    def _choose_source(self) -> None:
        self._source, self._target = max(
            ((name, reply.position) for name, reply in sorted(self._replies.items())),
            key=lambda item: (item[1].last_epoch, item[1].last_index),
        )
        last_local = self._local_tail[-1]
        if (last_local.epoch, last_local.index) >= (self._target.last_epoch, self._target.last_index):
            self.adopted = self._local_tail
            return
        # The local copy has only committed batches, so it is a prefix and only the rest is read.
        needed_indices = range(_get_start_index(self._target), self._target.last_index)
        reused = [batch for batch in self._reusable_tail if batch.index in needed_indices]
        self._read = reused if reused and reused[0].index == needed_indices.start else []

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
        # The source's log changed after its promise: another epoch wrote to it, or it lost its disk.
        self._reusable_tail = []
        self._raise_epoch(self.epoch + 1)
