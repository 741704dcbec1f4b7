"""The coordinator's side of ledger replication within one epoch. No I/O; driven like `Recovery`."""

from collections import defaultdict
from collections.abc import Callable, Collection, Set
from dataclasses import dataclass

from peermoe.ledger.batch import Batch
from peermoe.ledger.log import LogPosition
from peermoe.ledger.membership import (
    GetDomain,
    Membership,
    count_majority,
    has_current_quorum,
    list_shared_domains,
)
from peermoe.ledger.recovery import PAGE_BYTES
from peermoe.ledger.witness import Admit, Append, BatchIdentity, Promise, WitnessReply, WitnessRequest


@dataclass
class _Progress:
    # None until the witness has reported its position on its current connection.
    next_index: int | None = None
    needs_snapshot: bool = False
    acknowledged_index: int = 0
    # The committed index at the witness's last failure, which it needs to count as caught up.
    required_index: int = 0
    # The witness lacks history before this batch.
    first_index: int = 1
    promised_epoch: int = 0
    # The last poll in which the witness confirmed that this epoch is its highest.
    confirmed_poll: int = 0
    # For a witness whose disk is empty or may be old: the index, at least 1, that its admission requires.
    admission: int | None = None
    is_voter: bool = True
    # It promised this epoch in the recovery, on its current connection, so it has forgotten no later one.
    is_recovered: bool = False
    # It has no committed batch that a snapshot would replace unnoticed.
    is_compared: bool = False


class Replication:
    def __init__(
        self,
        membership: Membership,
        epoch: int,
        nonce: str,
        adopted: list[Batch],
        page_bytes: int = PAGE_BYTES,
        get_domain: GetDomain = lambda _: None,
        recovered: Collection[str] = (),
    ) -> None:
        """`recovered` is the result of `Recovery.list_voters`."""
        self._get_domain = get_domain
        self._page_bytes = page_bytes
        # Every request carries the current poll. One up to `required_poll` gets a request of its own.
        self._poll = self.required_poll = 0
        # A majority of voters had no higher epoch after this poll began, so none had started by then.
        self.confirmed_poll = 0
        # The poll that began when a witness last returned. Only replies from this one on form a majority,
        # or else a superseded coordinator could collect one from witnesses that were restored in turn.
        self._return_poll = 0
        self.epoch = epoch
        # Advances only through a batch of this epoch, as in Raft.
        self.committed_index = 0
        self._nonce = nonce
        # That of the last batch, committed or not. Any other witness gets the log, but counts in no quorum.
        self.membership = membership
        self._progress: dict[str, _Progress] = defaultdict(_Progress)
        self._progress.update({name: _Progress(is_recovered=True) for name in recovered})
        # Each witness or standby whose committed batches this log contradicts -> their last sequence.
        self.conflicts: dict[str, int] = {}
        self._accepted_epoch = 0
        self._tail = list(adopted)
        self._hashes = [batch.compute_hash() for batch in adopted]
        self._first_own_index = self.last_index + 1
        self._snapshot_index = adopted[0].index

    @property
    def last_index(self) -> int:
        return self._tail[-1].index

    @property
    def last_sequence(self) -> int:
        return self._tail[-1].last_sequence

    @property
    def superseded_count(self) -> int:
        """How many witnesses have promised a higher epoch."""
        return sum(progress.promised_epoch > self.epoch for progress in self._progress.values())

    @property
    def is_fenced(self) -> bool:
        """Whether this epoch can never commit again. A superseded witness also blocks most admissions."""
        if not self.superseded_count:
            return False
        current = {
            name for name in self.membership.names if self._progress[name].promised_epoch <= self.epoch
        }
        voters = {name for name in current if self._progress[name].is_voter}
        return not (
            all(self._has_majority(group, voters) for group in self.membership.groups)
            and self.membership.is_spread(current, self._get_domain)
        )

    def list_unconfirmed(self) -> set[str]:
        """Return the voters that have restarted, and so may have forgotten the promise of a later epoch."""
        return {
            name
            for name, progress in self._progress.items()
            if progress.admission and progress.is_voter and not progress.is_recovered
        }

    def accept_losses(self, accepted_epoch: int) -> None:
        """Pass `LossIndex.accepted_epoch`. Copies from before it are replaced despite a conflict."""
        # A fork can have repeated this epoch's number.
        accepted_epoch += accepted_epoch == self.epoch
        if accepted_epoch != self._accepted_epoch:
            self._accepted_epoch = accepted_epoch
            self.conflicts.clear()

    def needs_comparison(self, witness: str, request: WitnessRequest) -> bool:
        """Whether the driver must call `compare_copy` before it sends `request`."""
        is_snapshot = isinstance(request, Append) and request.starts_at_snapshot
        return is_snapshot and not self._progress[witness].is_compared

    def needs_history(self, committed: BatchIdentity) -> bool:
        return self._is_protected(committed) and committed.index < self._tail[0].index

    def compare_copy(self, name: str, committed: BatchIdentity | None, old_hash: bytes | None = None) -> bool:
        """Return whether the copy with this last `committed` batch may be continued or replaced.

        If it `needs_history`, `old_hash` is this log's hash at its index, or None if no node has that.
        """
        if committed and self._is_protected(committed):
            if committed.index < self._tail[0].index:
                is_contained = old_hash in (None, committed.hash)
            else:
                position = LogPosition(last_index=committed.index, last_hash=committed.hash)
                is_contained = self.contains_position(position)
            if not is_contained:
                self.conflicts[name] = committed.last_sequence
                return False
        if name in self._progress:
            self._progress[name].is_compared = True
        return True

    def contains_position(self, position: LogPosition) -> bool:
        offset = position.last_index - self._tail[0].index
        return 0 <= offset < len(self._tail) and self._hashes[offset] == position.last_hash

    def start_poll(self) -> int:
        """The next batch confirms the returned poll at no cost."""
        self._poll += 1
        return self._poll

    def require_poll(self) -> None:
        """Confirm every poll so far, without waiting for a batch."""
        self.required_poll = self._poll

    def list_confirming_voters(self, poll: int) -> set[str]:
        return {
            name
            for name, progress in self._progress.items()
            if progress.confirmed_poll >= poll and progress.is_voter
        }

    def is_caught_up(self, witness: str) -> bool:
        """Whether the witness votes and has the whole history, so that another may lose its disk."""
        progress = self._progress[witness]
        return (
            not progress.admission
            and progress.first_index == 1
            and progress.acknowledged_index >= max(progress.required_index, self._tail[0].index)
        )

    def get_first_index(self, witness: str) -> int:
        return self._progress[witness].first_index

    def handle_history_reply(self, witness: str, reply: WitnessReply) -> None:
        """History is copied outside this machine's requests."""
        if reply.promised_epoch < self.epoch:
            self.handle_failure(witness)
        self._progress[witness].first_index = reply.position.first_index

    def append_batch(self, payload: bytes, last_sequence: int, *, is_snapshot: bool = False) -> Batch:
        """Raises SequenceGapError, and then appends nothing."""
        batch = Batch(
            index=self.last_index + 1,
            epoch=self.epoch,
            previous_hash=self._hashes[-1],
            last_sequence=last_sequence,
            snapshot_index=self._snapshot_index,
            is_snapshot=is_snapshot,
            payload=payload,
        )
        batch.check_sequence(self.last_sequence)
        self._tail.append(batch)
        self._hashes.append(batch.compute_hash())
        return batch

    def get_request(self, witness: str) -> WitnessRequest | None:
        progress = self._progress[witness]
        if progress.promised_epoch > self.epoch:
            return None
        promise = Promise(self.epoch, self._nonce, self._poll)
        if progress.next_index is None:
            return promise
        if self._can_admit(progress):
            return Admit(self.epoch)
        if witness not in self.conflicts:
            if progress.needs_snapshot or progress.next_index < self._tail[0].index:
                return self._create_append(self._snapshot_index, starts_at_snapshot=True)
            if progress.next_index <= self.last_index:
                return self._create_append(progress.next_index)
        is_awaited = (
            progress.acknowledged_index > self.committed_index
            or self.confirmed_poll < self.required_poll
            or any(other.admission for other in self._progress.values())
        )
        min_poll = max(self.required_poll, self._return_poll if is_awaited else 0)
        return promise if progress.confirmed_poll < min_poll else None

    def get_next_append(self, sent: WitnessRequest) -> Append | None:
        """Return the request that may follow `sent` before its reply, while its commit is still awaited."""
        if not isinstance(sent, Append) or sent.epoch != self.epoch or len(sent.batches) > 1:
            return None
        batch = sent.batches[0]
        if (
            batch.is_snapshot
            or not max(self.committed_index, self._first_own_index) < batch.index < self.last_index
        ):
            return None
        return self._create_append(batch.index + 1)

    def handle_reply(self, witness: str, request: WitnessRequest, reply: WitnessReply) -> None:
        progress = self._progress[witness]
        progress.promised_epoch = reply.promised_epoch
        if reply.promised_epoch != self.epoch:
            if isinstance(request, Admit):
                self.handle_failure(witness)
            return
        if progress.next_index is None:
            self._return_poll = self.start_poll()
        if (
            isinstance(request, Append)
            and reply.conflict_sequence
            and request.accepted_epoch == self._accepted_epoch
        ):
            self.conflicts[witness] = reply.conflict_sequence
        progress.is_voter = reply.is_voter
        progress.is_compared |= not reply.position.last_index
        # Every quorum covers one old disk, so a witness that is alone in its domain needs no confirmation.
        if reply.is_voter and (reply.is_confirmed or not self._shares_domain(witness)):
            progress.admission = None
        elif not progress.admission:
            self._return_poll = self.start_poll()
            progress.admission = self.last_index
            self.require_poll()
        progress.first_index = reply.position.first_index
        if isinstance(request, Promise | Append):
            progress.confirmed_poll = request.poll
        majority_poll = self._compute_majority_value(lambda other: other.confirmed_poll)
        self.confirmed_poll = max(self.confirmed_poll, majority_poll)
        if isinstance(request, Append) and request.epoch == self.epoch and reply.is_accepted:
            progress.acknowledged_index = request.batches[-1].index
            progress.next_index, progress.needs_snapshot = progress.acknowledged_index + 1, False
            self._advance_commit()
        else:
            progress.next_index = reply.position.last_index + 1
            progress.needs_snapshot = not self.contains_position(reply.position)
            # The witness may have stored batches whose acknowledgement was lost with a connection, or have
            # replaced a corrupt database.
            progress.acknowledged_index = 0 if progress.needs_snapshot else reply.position.last_index
            self._advance_commit()

    def handle_failure(self, witness: str) -> None:
        """The witness disconnected, and may return with an old or empty disk."""
        self.conflicts.pop(witness, None)
        self._progress[witness] = _Progress(
            required_index=self.committed_index, promised_epoch=self._progress[witness].promised_epoch
        )

    def list_uncommitted_acknowledgers(self) -> list[str]:
        return [
            name
            for name, progress in self._progress.items()
            if progress.acknowledged_index > self.committed_index
        ]

    def list_committed(self, after_index: int, after_hash: bytes) -> tuple[list[Batch], bool]:
        """Return the next page for a standby, and whether it starts at a snapshot instead of continuing."""
        is_continued = self.contains_position(LogPosition(last_index=after_index, last_hash=after_hash))
        page = self._slice_tail(after_index + 1 if is_continued else self._snapshot_index)
        return [batch for batch in page if batch.index <= self.committed_index], not is_continued

    def _can_admit(self, progress: _Progress) -> bool:
        """The witness may have forgotten a promise to a newer epoch, or a batch that it acknowledged. So it
        needs the log as of its return, and the others must confirm this epoch after its return."""
        if not progress.admission or progress.acknowledged_index < progress.admission:
            return False
        confirmed = {
            name for name, other in self._progress.items() if other.confirmed_poll >= self._return_poll
        }
        voters = self.list_confirming_voters(self._return_poll)
        return all(
            self._has_majority(group, voters) or confirmed.issuperset(group)
            for group in self.membership.groups
        )

    def _has_majority(self, group: Collection[str], voters: Set[str]) -> bool:
        quorum = count_majority(len(group))
        return has_current_quorum(group, voters, self.list_unconfirmed(), self._get_domain, quorum)

    def _shares_domain(self, witness: str) -> bool:
        groups = self.membership.groups
        return any(
            witness in names for group in groups for names in list_shared_domains(group, self._get_domain)
        )

    def _is_protected(self, committed: BatchIdentity) -> bool:
        """The genesis batch has no records to lose, and a later epoch may have continued this log."""
        return committed.index > 1 and self._accepted_epoch <= committed.epoch <= self.epoch

    def _create_append(self, index: int, *, starts_at_snapshot: bool = False) -> Append:
        batches = self._slice_tail(index)
        return Append(
            self.epoch, batches, starts_at_snapshot, self._poll, self.committed_index, self._accepted_epoch
        )

    def _slice_tail(self, index: int) -> list[Batch]:
        start = stop = index - self._tail[0].index
        byte_count = 0
        while stop < len(self._tail) and byte_count < self._page_bytes:
            byte_count += len(self._tail[stop].payload)
            stop += 1
        return self._tail[start:stop]

    def _compute_majority_value(self, get_value: Callable[[_Progress], int], is_commit: bool = False) -> int:
        """Return the highest value that a majority has reached. Only voters count."""

        def get_vote(witness: str) -> int:
            progress = self._progress[witness]
            is_counted = progress.is_voter and progress.confirmed_poll >= self._return_poll
            return get_value(progress) if is_counted else 0

        membership = self.membership
        votes = {name: get_vote(name) for name in membership.names}
        for value in sorted(votes.values(), reverse=True)[count_majority(len(votes)) - 1 :]:
            voters = {name for name, vote in votes.items() if vote >= value}
            if all(self._has_majority(group, voters) for group in membership.groups) and (
                not is_commit or membership.is_spread(voters, self._get_domain)
            ):
                return value
        return 0

    def _advance_commit(self) -> None:
        index = self._compute_majority_value(lambda progress: progress.acknowledged_index, is_commit=True)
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
