"""How a starting coordinator acquires an epoch and adopts the witnesses' log. No I/O.

The driver sends each witness `get_request(witness)`, one request at a time, and feeds back the reply.
"""

from collections.abc import Callable, Collection, Mapping
from itertools import dropwhile

from peermoe.ledger.batch import Batch, is_chained
from peermoe.ledger.log import LogPosition
from peermoe.ledger.membership import (
    GetDomain,
    Membership,
    count_majority,
    count_recovery_quorum,
    has_current_quorum,
    list_shared_domains,
)
from peermoe.ledger.records import PLACEHOLDER_PREFIX
from peermoe.ledger.state import LedgerState
from peermoe.ledger.witness import Promise, ReadBatches, WitnessReply, WitnessRequest

PAGE_BYTES = 4 << 20


def _get_start_index(position: LogPosition) -> int:
    # A witness that was caught up from a snapshot may lack the older one that its last batch names.
    return max(position.snapshot_index, position.first_index)


def _has_quorum(group: Collection[str], all_replies: Mapping[str, WitnessReply]) -> bool:
    """A witness that lost its disk counts as absent. Once all have answered, no other copy exists."""
    replies = [all_replies[name] for name in group if name in all_replies]
    voter_count = sum(reply.is_voter for reply in replies)
    # A coordinator from an early backup enrols replacements as founding witnesses. Once an epoch has
    # been promised, a voter without any promise is like an old disk, of which the quorum covers one.
    if any(reply.promised_epoch for reply in replies):
        unused_count = sum(reply.is_voter and not reply.promised_epoch for reply in replies)
        voter_count -= max(unused_count - 1, 0)
    return voter_count >= count_recovery_quorum(len(group)) or len(replies) == len(group)


def _has_quorums(membership: Membership, *polls: Mapping[str, WitnessReply]) -> bool:
    return all(_has_quorum(group, replies) for group in membership.groups for replies in polls)


def _list_unconfirmed(replies: Mapping[str, WitnessReply]) -> set[str]:
    return {name for name, reply in replies.items() if reply.is_voter and not reply.is_confirmed}


def _has_current_voters(
    group: Collection[str], replies: Mapping[str, WitnessReply], get_domain: GetDomain
) -> bool:
    """Whether each majority has an answering voter with a current disk, whichever domain was restored."""
    voters = {name for name, reply in replies.items() if reply.is_voter}
    quorum = count_recovery_quorum(len(group))
    return has_current_quorum(group, voters, _list_unconfirmed(replies), get_domain, quorum)


def _is_proven(group: Collection[str], replies: Mapping[str, WitnessReply], get_domain: GetDomain) -> bool:
    """If all have answered, a record is lost only with a majority's disks, which empty ones would show."""
    if not replies.keys() >= set(group):
        return _has_current_voters(group, replies, get_domain)
    # A witness with a new key has no vote, but keeps its log.
    lost = {name for name in group if not (replies[name].is_voter or replies[name].position.last_index)}
    return len(lost) < count_majority(len(group))


def _is_founding(state: LedgerState) -> bool:
    """Only `join` marks a founding witness, so those with keys in the genesis record start empty."""
    has_placeholders = any(key.startswith(PLACEHOLDER_PREFIX) for key in state.genesis.witnesses.values())
    return not (has_placeholders or state.joined_sequences)


class Recovery:
    """Only the adopted log tells who the witnesses are, so the caller must check `is_valid_for`.

    If `is_proven_for` then fails, the log may lack committed records. See journal/recovery-proof.md.
    """

    def __init__(
        self, state: LedgerState, local_tail: list[Batch], nonce: str, page_bytes: int = PAGE_BYTES
    ) -> None:
        """`local_tail` is the coordinator's copy from its last snapshot on, or the genesis batch."""
        # The newest that is known. It names the witnesses and their domains.
        self.state = state
        # Unless `state` is that of the newest log, an unknown voter may have been added since.
        self.is_membership_current = False
        # With a quorum, it waits for the proof and for the answers of these, until `stop_waiting`.
        self.requires_proof, self.is_waiting = True, False
        self.connected: Collection[str] = ()
        # Otherwise a quorum of current voters does not wait for the other connected witnesses.
        self.awaits_all = False
        self.epoch = self.min_epoch = 0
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
        # The (epoch, index) in each witness's last reply to any request, unless it has failed since.
        self._last_batches: dict[str, tuple[int, int]] = {}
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
        self._last_batches[witness] = reply.position.last_epoch, reply.position.last_index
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
        self._last_batches.pop(witness, None)
        if not self.requires_proof:
            self.connected = set(self.connected) - {witness}
        if witness == self._source:
            self._source = self._target = None
            self._advance_phase()
        elif self.is_waiting:
            self._advance_phase()

    def stop_waiting(self, responsive: Collection[str]) -> None:
        """Adopt the newest log of the `responsive` witnesses without a proof, to tell the operator of it."""
        self.requires_proof, self.connected = False, responsive
        self._advance_phase()

    def is_valid_for(self, membership: Membership) -> bool:
        """Whether both polls had the quorums of `membership`. If not, a new recovery must start with it."""
        return _has_quorums(membership, self._promises, self._positions)

    def is_proven_for(self, state: LedgerState) -> bool:
        """Whether the adopted log, whose state is `state`, has every committed record and the last epoch."""
        return _is_founding(state) or all(
            _is_proven(group, replies, state.domains.get_witness_domain)
            for group in state.membership.groups
            for replies in (self._promises, self._positions)
        )

    def contains_position(self, position: LogPosition) -> bool:
        assert self.adopted
        offset = position.last_index - self.adopted[0].index
        return 0 <= offset < len(self.adopted) and self.adopted[offset].compute_hash() == position.last_hash

    def find_history_index(self) -> int | None:
        """Return the index of the local copy's last batch, if that precedes the adopted log."""
        assert self.adopted
        return index if 1 < (index := self._local_tail[-1].index) < self.adopted[0].index else None

    def find_replaced_batch(self, old_hash: bytes | None = None) -> Batch | None:
        """Return the last batch of the local copy, which is committed, if the adopted log contradicts it.

        `old_hash` is the adopted log's hash at `find_history_index`, or None if no witness has that.
        """
        last = self._local_tail[-1]
        if last.index == 1 or self.find_history_index():
            return None if old_hash in (None, last.compute_hash()) else last
        position = LogPosition(last_index=last.index, last_hash=last.compute_hash())
        return None if self.contains_position(position) else last

    def list_voters(self) -> set[str]:
        """Return the voters whose positions were read, and that have not failed since."""
        return {name for name, reply in self._positions.items() if reply.is_voter and name in self._replies}

    def describe_doubt(self, state: LedgerState) -> str:
        membership = state.membership
        # A witness that is alone in its domain is never confirmed.
        shared = set[str]().union(*list_shared_domains(membership.names, state.domains.get_witness_domain))
        replies = {name: self._positions[name] for name in membership.names if name in self._positions}
        subjects = {
            "no answer": set(membership.names) - replies.keys(),
            "an empty disk": {name for name, reply in replies.items() if not reply.is_voter},
            "restarted, perhaps from an old disk": _list_unconfirmed(replies) & shared,
        }
        return "; ".join(f"{key}: {', '.join(sorted(names))}" for key, names in subjects.items() if names)

    def _check_groups(self, predicate: Callable[[Collection[str]], bool]) -> bool:
        membership = self.state.membership
        if all(map(predicate, membership.groups)):
            return True
        # Most witnesses that a stale coordinator knows may have been destroyed since others were added.
        unknown = {name for name, reply in self._replies.items() if reply.is_voter} - set(membership.names)
        return bool(unknown) and not self.is_membership_current and predicate(unknown.union(membership.names))

    def _must_wait(self) -> bool:
        replies, get_domain = self._replies, self.state.domains.get_witness_domain
        # Otherwise each attempt could adopt the same older log, and be misled by its witnesses or domains.
        if self._poll and max(map(self._last_batches.__getitem__, replies)) < max(
            self._last_batches.values()
        ):
            return True
        if not replies.keys() >= set(self.connected) and (
            self.awaits_all
            or not self._check_groups(lambda group: _has_current_voters(group, replies, get_domain))
        ):
            return True
        return self.requires_proof and not (
            _is_founding(self.state)
            or self._check_groups(lambda group: _is_proven(group, replies, get_domain))
        )

    def _advance_phase(self) -> None:
        has_quorums = self._check_groups(lambda group: _has_quorum(group, self._replies))
        self.is_waiting = has_quorums and not self._source and self._must_wait()
        if self._source or self.adopted or self.is_waiting or not has_quorums:
            return
        if self.epoch == 0:
            seen_epochs = (reply.promised_epoch for reply in self._replies.values())
            self._raise_epoch(max(max(self._local_tail[-1].epoch, *seen_epochs) + 1, self.min_epoch))
        elif self._poll == 0:
            self._poll, self._promises, self._replies = 1, self._replies, {}
        else:
            self._positions = dict(self._replies)
            self._choose_source()

    def _raise_epoch(self, epoch: int) -> None:
        self.epoch, self._poll, self.is_waiting = epoch, 0, False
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
