"""Runs the election, recovery and replication over the witnesses' connections."""

import asyncio
import contextlib
import itertools
import logging
import random
import secrets
import time
from collections.abc import Callable, Coroutine, Sequence, Set
from functools import partial
from typing import Any, NamedTuple

import msgspec

from peermoe.coordinator.archive import Archive, ArchiveEntry
from peermoe.coordinator.dashboard.mirror import HistoryMirror
from peermoe.coordinator.fork_check import fetch_batch_hash
from peermoe.coordinator.loss_gate import LossGate
from peermoe.coordinator.replica import Replica
from peermoe.durations import POLL_S, STALL_S
from peermoe.errors import FencedError, RefusalError
from peermoe.ledger.batch import (
    BATCH_OVERHEAD_BYTES,
    compress_content,
    count_batch_bytes,
    encode_payload,
)
from peermoe.ledger.lease import LeaseView, LeaseVotes, WorkStall
from peermoe.ledger.membership import Membership, count_majority, count_recovery_quorum
from peermoe.ledger.records import EpochStarted, NetworkCreated, NodeRevoked, Record, RoundOpened
from peermoe.ledger.recovery import Recovery
from peermoe.ledger.replication import Replication
from peermoe.ledger.state import LedgerState
from peermoe.ledger.witness import (
    Append,
    BatchIdentity,
    IdentifyBatch,
    ProbeHolder,
    ReadBatches,
    ReleaseLease,
    RenewLease,
    WitnessReply,
    WitnessRequest,
)
from peermoe.runtime.tasks import Signal, TaskOwner, discard_futures
from peermoe.transport.connection import PROTOCOL_VERSION, Connection
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.limiter import URGENT_RANK, Priority

logger = logging.getLogger(__name__)

# An acknowledgement expires after this time. Without expiry, a superseded coordinator could collect a
# majority from witnesses that lost their promises at different times.
ACKNOWLEDGEMENT_LIFETIME_S = 10.0

# A snapshot is taken once the batches since the last one exceed this, and this many times its size.
MIN_TAIL_BYTES, _SNAPSHOT_RATIO = 64 << 10, 4
# A candidate waits this long for each connected coordinator that precedes it in the witnesses' configuration.
_CANDIDATE_DELAY_S = 1.0
# A failing witness is retried after this share of the time for which it has failed.
_RETRY_SHARE, _MAX_RETRY_DELAY_S = 0.1, 300.0
_MAX_LISTED_COUNT = 10
# Of a round's tokens.
_MAX_SNAPSHOT_SHARE = 0.6
# A small batch and its acknowledgement.
_CALL_BYTES = 600
# The calls to each witness of a commit that follows expired acknowledgements.
_COMMIT_CALL_COUNT = 4
# Until the ledger runs, a witness without a vote keeps its connection this long against another key.
_KEY_TURN_S = 15.0


class _Call(NamedTuple):
    request: WitnessRequest
    sent_at: float
    reply: asyncio.Future[WitnessReply]


def _is_same_append(sent: WitnessRequest, due: WitnessRequest) -> bool:
    if not (isinstance(sent, Append) and isinstance(due, Append)):
        return False
    return sent.batches[0] is due.batches[0] and not due.starts_at_snapshot


def _list_revoked_clinic_keys(entries: list[ArchiveEntry]) -> set[str]:
    revocations = (item for _, records, _ in entries for _, item in records if isinstance(item, NodeRevoked))
    return {key for record in revocations if record.role == "clinic" for key in record.keys}


def _is_other_key(state: LedgerState, name: str, key: str) -> bool:
    """Return whether the witness `name` may have voted with another key, which is or was enrolled."""
    keys = state.get_keys("witness", name)
    return bool(state.epoch and (keys or state.has_had_host(name))) and key not in keys


def _describe_missing_claim(name: str) -> str:
    return (
        f"the ledger has not enrolled the key of {name}, and this coordinator knows no valid `join` of it; "
        "start the coordinator that accepted its `join` and open its port to this one, or `join` with a new "
        "token from `invite --recover`"
    )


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
        get_wall_time: Callable[[], float] = time.time,
    ) -> None:
        # Raises RefusalError for a witness's name and key that neither a state nor a stored `join` has.
        self.check_claimed_key: Callable[[LedgerState, str, str], None] = lambda state, name, key: (
            state.check_key("witness", name, key)
        )
        # Gives `check_claimed_key` the claims of each coordinator that has not answered for these keys yet.
        self.fetch_claims: Callable[[set[str]], Coroutine[Any, Any, None]] = lambda _: asyncio.sleep(0)
        # Called after the caller of `start_epoch` has created the core, and before any further socket read.
        self.on_epoch_start: Callable[[], None] = lambda: None
        self.mirror = HistoryMirror()
        self.work_stall = WorkStall()
        self._get_time, self._get_wall_time = get_time, get_wall_time
        self._min_tail_bytes = min_tail_bytes
        # Batches of the log that are not yet known to be committed.
        self._unarchived: list[ArchiveEntry] = []
        self._votes = LeaseVotes(lambda: self.membership)
        self._terms: RenewLease | None = None
        self.has_followed = False
        self._replica: Replica | None = None
        self.connections: dict[str, Connection] = {}
        self._founders = Membership(tuple(genesis.witnesses))
        self._archive = archive
        self._endpoint = endpoint
        self._tasks = tasks
        self._machine: Recovery | Replication | None = None
        self.changed = Signal()
        self.loss_gate = LossGate(self.changed.notify_waiters)
        self._sent_times: dict[str, float] = {}
        # The start of the call that each witness has yet to answer.
        self._call_times: dict[Connection, float] = {}
        self._tail_bytes = self._snapshot_bytes = 0
        # The state and the (epoch, index) of the last adopted log, until a later log is known to exist.
        self._adopted_log: tuple[LedgerState, tuple[int, int]] | None = None
        # A log that may lack records may predate a witness's enrolment, and must not keep that witness out.
        self._is_adopted_log_trusted = False
        # The connections whose last answer was that of a voter with a promise.
        self._voting_connections: set[Connection] = set()
        # The (name, key) of each witness in this recovery, of its voters, and of the voters that an adopted
        # log has not enrolled.
        self._recovery_witnesses: set[tuple[str, str]] = set()
        self._recovery_voters: set[tuple[str, str]] = set()
        self._unenrolled_voters: set[tuple[str, str]] = set()
        self._non_voters: set[str] = set()
        self._serving_tasks: dict[Connection, asyncio.Task[None]] = {}
        # Connections that lack a valid claim, or whose name is connected with another key.
        self._waiting_views: dict[Connection, LeaseView] = {}
        self._admitted_times: dict[str, float] = {}
        self._is_starting = True
        # The witnesses whose next call waits for tokens.
        self._waiting_count = 0
        # The last epoch for which this process has taken a grant.
        self._granted_epoch = 0
        # `Replication.conflicts` of this epoch, until a witness connects or a later epoch commits.
        self._conflicts: dict[str, int] = {}
        self._conflict_epoch = 0

    @property
    def membership(self) -> Membership:
        if self._adopted_log:
            return self._adopted_log[0].membership
        return self._replica.state.membership if self._replica else self._founders

    @property
    def _witnesses(self) -> tuple[str, ...]:
        return self.membership.names

    @property
    def is_superseded_by_minority(self) -> bool:
        """A failed candidate left a witness with a higher promise, so only a new epoch can use it again."""
        return isinstance(self._machine, Replication) and self._machine.superseded_count > 0

    @property
    def is_leading(self) -> bool:
        """Whether this coordinator has an epoch, or is acquiring one."""
        return self._machine is not None

    @property
    def standby_count(self) -> int:
        return self._votes.standby_count

    def find_leader(self) -> str | None:
        """Return the active coordinator's address if this one is its standby."""
        return None if self._machine else self._votes.find_leader()

    @property
    def is_throttled(self) -> bool:
        """Whether a call to a live witness waits for the byte limiter."""
        return self._waiting_count > 0 or any(
            link.is_throttled and not link.is_stalled for link in self._call_times
        )

    async def wait_for_witnesses(
        self, signal: Signal, predicate: Callable[[], object], timeout_s: float
    ) -> bool:
        """Like `signal.wait_until`, but the timeout starts again while the ledger `is_throttled`."""
        was_throttled = True
        while was_throttled or self.is_throttled:
            was_throttled = self.is_throttled
            if await signal.wait_until(predicate, timeout_s):
                return True
        return False

    def can_commit(self, names: Set[str], added: Sequence[str] = ()) -> bool:
        """Whether the witnesses `names` suffice for a commit, or for the addition of `added`."""
        membership = self.membership
        if added:
            membership = Membership((*membership.names, *added), membership.names)
        return membership.can_commit(names, self.get_known_state().domains.get_witness_domain)

    def get_followed_round(self) -> RoundOpened | None:
        """Return the last round that a standby knows of."""
        return self._replica.state.round if self._replica and self.find_leader() else None

    def get_known_state(self) -> LedgerState:
        """Return this coordinator's copy of the ledger's state, which is stale unless it has an epoch."""
        if self._replica is None:
            raise RefusalError("catching_up", "this coordinator is still reading its copy of the ledger")
        return self._replica.state

    async def check_majority_without(self, name: str) -> None:
        """Raise RefusalError if `name` is a witness, and the others that answer now are no majority."""
        if name not in self._witnesses:
            return
        replication, majority = self.get_replication(), count_majority(len(self._witnesses))
        poll = replication.start_poll()
        replication.require_poll()
        self.changed.notify_waiters()

        def list_enrolled_names() -> set[str]:
            return set(self.get_known_state().keys.get("witness", ()))

        def list_other_voters() -> set[str]:
            # A witness whose revocation is not committed yet still answers.
            return replication.list_confirming_voters(poll) & (
                list_enrolled_names() & set(self._witnesses) - {name}
            )

        await self.wait_for_witnesses(self.changed, lambda: self.can_commit(list_other_voters()), 2 * STALL_S)
        if not self.can_commit(voters := list_other_voters()):
            steps = (
                f"start {other}" if other in list_enrolled_names() else f"invite a host for {other}"
                for other in sorted(set(self._witnesses) - voters - {name})
            )
            rest = f"{len(voters)} of the {majority} required" if len(voters) < majority else "one domain's"
            raise RefusalError(
                "majority_required",
                f"without the key of {name}, only {rest} witnesses would "
                f"vote; first {', '.join(steps)}, and wait until `status` lists each as connected",
            )

    def probe_leader(self) -> None:
        for connection in self.connections.values() if self.find_leader() else ():
            self._send_lease_request(connection, ProbeHolder())

    def list_stalled_witnesses(self) -> set[str]:
        oldest = self._get_time() - STALL_S
        return {
            link.identity.name
            for link, sent_at in self._call_times.items()
            if sent_at < oldest and (link.is_stalled or not link.is_throttled)
        }

    def describe_version_mismatch(self) -> str:
        if not (versions := sorted(self._endpoint.version_mismatches.items())):
            return ""
        nodes = [f"{name} has {version}" for name, version in versions[:_MAX_LISTED_COUNT]]
        if unlisted := versions[_MAX_LISTED_COUNT:]:
            nodes.append(f"{len(unlisted)} more differ")
        remedy = f"expected {PROTOCOL_VERSION}; upgrade the older nodes"
        return f"protocol_version mismatch: {', '.join(nodes)}, {remedy}"

    def describe_wait(self) -> str:
        causes = self._describe_election(), self.describe_version_mismatch(), self._archive.disk_fault
        return "; ".join(filter(None, causes))

    def _describe_election(self) -> str:
        if address := self.find_leader():
            return f"this coordinator is a standby; the active one is at {address}"
        if self.loss_gate.is_blocking:
            return self.loss_gate.describe_wait()
        count_needed = count_majority if isinstance(self._machine, Replication) else count_recovery_quorum
        needed = count_needed(len(self._witnesses))
        responsive = self._list_responsive().keys()
        connected = ", ".join(sorted(responsive)) or "none"
        wait = f"waiting for {needed} of {len(self._witnesses)} witnesses to answer (connected: {connected})"
        if self.is_throttled and (limiter := self._endpoint.link.limiter):
            wait = f"{wait}; the byte allowance delays their calls by about {limiter.estimate_wait_s():.0f} s"
        identities = {connection.identity for connection in self._waiting_views}
        if unclaimed := sorted({name for name, _, key in identities if self._lacks_valid_claim(name, key)}):
            wait = f"{wait}; {_describe_missing_claim(', '.join(unclaimed))}"
        if self._machine and self.membership.has_majority(responsive) and not self.can_commit(responsive):
            absent = ", ".join(sorted(set(self._witnesses) - responsive))
            wait = (
                f"{wait}; a commit needs witnesses in two domains, so start one of {absent}, or, only if "
                "they cannot return, replace each with `invite --recover`"
            )
        if isinstance(self._machine, Recovery) and self._machine.is_waiting:
            wait = f"{wait}; those that have answered do not prove yet that they have every committed record"
        if isinstance(self._machine, Replication) and (names := self._machine.list_unconfirmed()):
            # Only a recovery quorum can adopt a log, to which the consent then applies.
            has_quorum = all(
                len((responsive - self._non_voters).intersection(group)) >= count_recovery_quorum(len(group))
                for group in self.membership.groups
            )
            remedy = "run `peermoe accept-loss`" if has_quorum else "replace each with `invite --recover`"
            wait = (
                f"{wait}; {', '.join(sorted(names))} have restarted, perhaps from old disks, so those of one "
                "domain count as one; start the absent witnesses, or, only if they cannot return, restart "
                f"this coordinator and {remedy}"
            )
        if empty := ", ".join(sorted(self._non_voters & self.connections.keys())):
            return f"{wait}; those with an empty disk ({empty}) count only if every witness answers"
        return wait

    def handle_request(self, connection: Connection, body: bytes) -> None:
        raise RefusalError("forbidden", "a witness may not call the coordinator")

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        """A witness announces itself with its view of the lease, and sends each change of it."""
        name = connection.identity.name
        view = msgspec.msgpack.decode(body, type=LeaseView)
        if connection in self._waiting_views:
            self._waiting_views[connection] = view
        elif self.connections.get(name) is connection or self._admit_witness(name, connection.identity.key):
            self._set_witness_view(name, connection, view)
        else:
            self._defer_admission(name, connection, view)

    def _defer_admission(self, name: str, connection: Connection, view: LeaseView) -> None:
        for other in [other for other in self._waiting_views if other.identity == connection.identity]:
            other.abort()
        if self._lacks_valid_claim(name, connection.identity.key):
            logger.warning("%s", _describe_missing_claim(name))
        else:
            logger.warning("%s is connected with another key, so its new connection waits", name)
        self._waiting_views[connection] = view
        self._tasks.start_task(self._wait_for_admission(name, connection))

    async def _wait_for_admission(self, name: str, connection: Connection) -> None:
        """A refusal would start a back-off, which keeps a valid key out long after the other has gone."""
        fetching = self._tasks.start_task(self._repeat_claim_fetches(name, connection.identity.key))
        try:
            while not connection.closed.done():
                if self._admit_witness(name, connection.identity.key):
                    self._set_witness_view(name, connection, self._waiting_views[connection])
                    return
                await self.changed.wait_for_change(POLL_S)
        except RefusalError:
            connection.abort()
        finally:
            fetching.cancel()
            del self._waiting_views[connection]

    async def _repeat_claim_fetches(self, name: str, key: str) -> None:
        started_at = self._get_time()
        while True:
            if self._lacks_valid_claim(name, key):
                await self.fetch_claims({key})
            await asyncio.sleep(max(_RETRY_SHARE * (self._get_time() - started_at), STALL_S))

    def _set_witness_view(self, name: str, connection: Connection, view: LeaseView) -> None:
        self._votes.set_view(name, view)
        self.changed.notify_waiters()
        if (previous := self.connections.get(name)) is connection:
            return
        if self._terms:
            self._send_lease_request(connection, self._terms)
        if previous:
            previous.abort()
        self.connections[name] = connection
        if not (isinstance(self._machine, Replication) or self.loss_gate.has_consent):
            self._conflicts = {}
        if self._machine:
            self._machine.handle_failure(name)
            self.changed.notify_waiters()
        self._serving_tasks[connection] = self._tasks.start_task(self._serve_witness(name, connection))
        connection.closed.add_done_callback(lambda _: self._forget_witness(name, connection))

    def _admit_witness(self, name: str, key: str) -> bool:
        """Return False while `key` lacks a valid claim, or another keeps the name. Raises RefusalError."""
        previous, now = self.connections.get(name), self._get_time()
        # The first commit may need a witness whose claim is enrolled only after it.
        if isinstance(self._machine, Replication) and not self._is_starting:
            self.get_known_state().check_key("witness", name, key)
        elif self._lacks_valid_claim(name, key):
            return False
        elif previous and previous.identity.key != key:
            # Any recovery that the new key could complete, an answering voter completes too.
            is_voting = previous in self._voting_connections and name not in self.list_stalled_witnesses()
            if is_voting or now - self._admitted_times[name] < _KEY_TURN_S:
                return False
        self._admitted_times[name] = now
        return True

    def _lacks_valid_claim(self, name: str, key: str) -> bool:
        """This coordinator's own copy cannot tell, because it may predate the enrolment of `key`."""
        try:
            if self._adopted_log and self._is_adopted_log_trusted:
                self.check_claimed_key(self._adopted_log[0], name, key)
        except RefusalError:
            return True
        return False

    async def start_epoch(self) -> LedgerState:
        """Wait until the lease expires. Then acquire an epoch, adopt the log, and return its state once
        the epoch's first record is committed."""
        self._is_starting = True
        retry_delays_s = (min(POLL_S * 4 ** min(index, 8), _MAX_RETRY_DELAY_S) for index in itertools.count())
        while True:
            self._set_machine(None)
            self._replica = replica = Replica(self._archive, await self._archive.read_tail())
            self._endpoint.revoke_keys(replica.state.revoked_keys)
            recovery = await self._acquire_epoch(replica)
            assert recovery.adopted
            old_hash = None
            if index := recovery.find_history_index():
                old_hash = await fetch_batch_hash(
                    index, self._list_responsive().values(), recovery.contains_position
                )
            replaced = recovery.find_replaced_batch(old_hash)
            unarchived, state = replica.adopt_log(recovery.adopted), replica.state
            # A refused clinic reports that it has left, so its revocation must be committed first.
            self._endpoint.revoke_keys(state.revoked_keys - _list_revoked_clinic_keys(unarchived))
            last_batch = recovery.adopted[-1]
            adopted_log = state, (last_batch.epoch, last_batch.index)
            self._adopted_log = adopted_log
            self._is_adopted_log_trusted = is_proven = recovery.is_proven_for(state)
            # The recovery has assumed other witnesses or domains than the adopted log has.
            if not recovery.is_valid_for(state.membership) or (recovery.requires_proof and not is_proven):
                continue
            doubt = "" if is_proven else recovery.describe_doubt(state)
            must_wait = partial(
                self.loss_gate.check_log, state, doubt, replaced, self._find_blocking_conflicts()
            )
            if doubt and must_wait():
                await self._wait_for_newer_log(next(retry_delays_s))
                continue
            self._is_adopted_log_trusted = True
            if keys := {key for name, key in self._recovery_witnesses if self._lacks_valid_claim(name, key)}:
                await self.fetch_claims(keys)
                # A late reply may have reset it, which would skip the checks below.
                self._adopted_log = adopted_log
            for name, connection in list(self.connections.items()):
                if self._lacks_valid_claim(name, connection.identity.key):
                    view = self._votes.views[name]
                    self._forget_witness(name, connection)
                    self._send_lease_request(connection, ReleaseLease())
                    self._defer_admission(name, connection, view)
            # Only the adopted log can tell that a witness which took part had been replaced or withdrawn.
            if any(key in state.revoked_keys for _, key in self._recovery_witnesses):
                continue
            if any(self._lacks_valid_claim(*witness) for witness in self._recovery_witnesses):
                # Another coordinator may have the claim.
                self._release_lease()
                continue
            if unenrolled := {voter for voter in self._recovery_voters if _is_other_key(state, *voter)}:
                self._unenrolled_voters |= unenrolled
                continue
            if must_wait():
                await self._wait_for_newer_log(next(retry_delays_s))
                continue
            if self.loss_gate.has_consent and not recovery.min_epoch:
                # The consent arrived during this recovery.
                continue
            loss_records = self.loss_gate.take_start_records(recovery.epoch)
            self._unenrolled_voters.clear()
            self._set_machine(
                Replication(
                    state.membership,
                    recovery.epoch,
                    recovery.nonce,
                    recovery.adopted,
                    get_domain=state.domains.get_witness_domain,
                    recovered=recovery.list_voters(),
                )
            )
            self._conflicts, self._conflict_epoch = self.get_replication().conflicts, recovery.epoch
            self._unarchived, self._snapshot_bytes = unarchived, len(recovery.adopted[0].payload)
            self._tail_bytes = count_batch_bytes(recovery.adopted[1:])
            # The adopted log may allow the grant that this coordinator's older copy has denied.
            self._take_grant(recovery.epoch)
            start = EpochStarted(
                epoch=recovery.epoch,
                protocol_version=PROTOCOL_VERSION,
                started_at=self._get_wall_time(),
                has_grant=self._granted_epoch == recovery.epoch,
            )
            records = [start, *loss_records]
            for record in records:
                state.apply_record(record)
            with contextlib.suppress(FencedError):
                await self.commit_records(records, state)
                self._endpoint.revoke_keys(state.revoked_keys)
                self._is_starting, self._adopted_log = False, None
                asyncio.get_running_loop().call_soon(self.on_epoch_start)
                return state

    def count_free_grants(self) -> int:
        """Return how many of the epochs after the known state's may get a grant of tokens."""
        if (limiter := self._endpoint.link.limiter) is None:
            return 0
        count = self.get_known_state().epoch_grants.count_recent(self._get_wall_time(), limiter.period_s)
        return max(limiter.allowance.shares.epoch_grant_count - count, 0)

    def _take_grant(self, epoch: int) -> None:
        """Call once a quorum has promised `epoch`, so that no other process can take the same grant."""
        limiter, state = self._endpoint.link.limiter, self.get_known_state()
        is_free = max(state.epoch, self._granted_epoch) < epoch <= state.epoch + self.count_free_grants()
        # An open round has lost the rest of its own grant.
        if limiter and is_free and (limiter.has_low_clinic or state.is_round_open):
            self._granted_epoch = epoch
            limiter.open_epoch()

    async def _wait_for_newer_log(self, timeout_s: float) -> None:
        """Another coordinator may also have extended the log since it was read, so this has a timeout."""
        self._set_machine(None)
        self._release_lease()
        connections, silent = set(self.connections.values()), set(self._call_times)
        await self.changed.wait_until(
            lambda: (
                not self.loss_gate.is_blocking
                or self._votes.find_leader()
                or not connections.issuperset(self.connections.values())
                or not silent.issubset(self._call_times)
            ),
            timeout_s,
        )

    async def raise_when_fenced(self) -> None:
        await self.changed.wait_until(self._is_fenced)
        raise FencedError("another coordinator took over")

    def renew_lease(self, terms: RenewLease) -> None:
        if terms != self._terms:
            self._terms = terms
            for connection in self.connections.values():
                self._send_lease_request(connection, terms)

    def get_replication(self) -> Replication:
        if not isinstance(self._machine, Replication):
            raise RefusalError("ledger_unavailable", self.describe_wait())
        return self._machine

    def list_catching_up(self) -> list[str]:
        """Return the connected witnesses that lack committed batches, or do not vote yet."""
        return sorted(name for name in self.connections if not self.get_replication().is_caught_up(name))

    async def compare_copy(
        self, replication: Replication, name: str, committed: BatchIdentity | None
    ) -> bool:
        """Like `Replication.compare_copy`, with the history from the archive or else from a witness."""
        old_hash = None
        if committed and replication.needs_history(committed):
            # Until it has the adopted snapshot, the archive may hold another fork.
            if not any(is_first for _, _, is_first in self._unarchived):
                with contextlib.suppress(RefusalError):
                    batches = await self._archive.read_batches(committed.index, 0)
                    old_hash = batches[0].compute_hash() if batches else None
            others = [link for other, link in self._list_responsive().items() if other != name]
            old_hash = old_hash or await fetch_batch_hash(
                committed.index, others, replication.contains_position
            )
        if not (is_contained := replication.compare_copy(name, committed, old_hash)):
            self.changed.notify_waiters()
        return is_contained

    async def commit_records(self, records: list[Record], state: LedgerState) -> None:
        """Return once a majority has fsynced `records`, which must be the last ones applied to `state`.

        Calls may overlap, but none may start during the commit of a `RoundOpened`. Raises FencedError.
        """
        replication = self._machine
        assert isinstance(replication, Replication)
        numbered = list(enumerate(records, replication.last_sequence + 1))
        replication.membership = state.membership
        replication.accept_losses(state.losses.accepted_epoch)
        batch = replication.append_batch(encode_payload(records), state.sequence)
        self.changed.notify_waiters()
        self._unarchived.append((batch, numbered, False))
        # The ledger is idle while the clinics train, so a snapshot follows the opening of a round.
        is_due = self._is_tail_long() and any(isinstance(record, RoundOpened) for record in records)
        self._tail_bytes += len(batch.payload) + BATCH_OVERHEAD_BYTES
        snapshot_content = msgspec.msgpack.encode(state) if is_due else None
        await self.changed.wait_until(lambda: replication.committed_index >= batch.index or self._is_fenced())
        if replication.committed_index < batch.index:
            raise FencedError(f"another coordinator took over from epoch {replication.epoch}")
        while self._unarchived and self._unarchived[0][0].index <= batch.index:
            self._archive.add_batch(*self._unarchived.pop(0))
        if snapshot_content and self._fits_in_round(payload := compress_content(snapshot_content)):
            # Nothing waits for it; it is known to be committed once the next batch is.
            snapshot = replication.append_batch(payload, batch.last_sequence, is_snapshot=True)
            self._unarchived = [(snapshot, (), False)]
            self.changed.notify_waiters()
            self._tail_bytes, self._snapshot_bytes = 0, len(payload)

    def _fits_in_round(self, snapshot: bytes) -> bool:
        """Every later commit would wait behind the copies of a larger snapshot."""
        limiter = self._endpoint.link.limiter
        byte_count = len(snapshot) * (len(self._witnesses) + self.standby_count)
        if limiter and byte_count > _MAX_SNAPSHOT_SHARE * limiter.grant_bytes:
            logger.warning(
                "the ledger's snapshot is postponed: its copies take %d bytes, and a round has %d; deleting "
                "releases makes it smaller",
                byte_count,
                limiter.grant_bytes,
            )
            return False
        return True

    def _is_tail_long(self) -> bool:
        return self._tail_bytes > max(self._min_tail_bytes, _SNAPSHOT_RATIO * self._snapshot_bytes)

    def _is_fenced(self) -> bool:
        return isinstance(self._machine, Replication) and (
            self._machine.is_fenced or self._votes.is_lost or bool(self._find_blocking_conflicts())
        )

    def _find_blocking_conflicts(self) -> dict[str, int]:
        """Return the witnesses with another fork, if a commit needs them. Only a start can then consent."""
        if not self._conflicts:
            return {}
        names = self._list_responsive().keys()
        conflicts = {name: sequence for name, sequence in self._conflicts.items() if name in names}
        return conflicts if self.can_commit(names) and not self.can_commit(names - conflicts.keys()) else {}

    def _list_responsive(self) -> dict[str, Connection]:
        stalled = self.list_stalled_witnesses()
        return {name: connection for name, connection in self.connections.items() if name not in stalled}

    async def _acquire_epoch(self, replica: Replica) -> Recovery:
        """Return a completed recovery.

        Its first request, a `Promise` of epoch 0, changes no witness. So a candidate fences the active
        coordinator only if a quorum answers it while a majority of the witnesses reports no lease holder.
        """
        while True:
            await self._wait_for_lease_expiry(replica)
            self.loss_gate.drop_outdated_loss(replica.state)
            if replica.state.epoch > self._conflict_epoch:
                self._conflicts = {}
            self._recovery_witnesses, self._recovery_voters = set(), set()
            if terms := self.work_stall.create_recovery_terms(asyncio.get_running_loop().time()):
                self.renew_lease(terms)
            state = self._adopted_log[0] if self._adopted_log else replica.state
            self._set_machine(recovery := Recovery(state, replica.tail, secrets.token_hex(16)))
            recovery.is_membership_current, recovery.connected = (
                self._adopted_log is not None,
                self.connections,
            )
            # The first quorum to answer may omit the one witness that has the records.
            recovery.awaits_all = self.loss_gate.loss is not None
            if self.loss_gate.has_consent:
                # An absent witness's abandoned log has an unknown epoch, and must never outrank this one.
                # Epochs rise by less than one per second, so the Unix time exceeds it.
                recovery.min_epoch = max(int(self._get_wall_time()), 1)
                recovery.stop_waiting(self._list_responsive().keys())
            is_decided = partial(self._is_decided, recovery, len(self.connections))
            # A candidate that has some promises, but no quorum, must not keep the lease from a better one.
            was_collecting = was_waiting = False
            while not await self.changed.wait_until(is_decided, ACKNOWLEDGEMENT_LIFETIME_S / 2):
                if was_waiting and recovery.is_waiting and recovery.requires_proof and not self.is_throttled:
                    recovery.stop_waiting(self._list_responsive().keys())
                    self.changed.notify_waiters()
                    was_collecting = False
                elif was_collecting and recovery.is_collecting_promises and not self.is_throttled:
                    break
                else:
                    was_collecting = recovery.is_collecting_promises and not self.is_throttled
                was_waiting = recovery.is_waiting and not self.is_throttled
            if recovery.adopted is not None:
                return recovery
            self._set_machine(None)
            if recovery.epoch:
                self._release_lease()
                await asyncio.sleep(random.uniform(0, _CANDIDATE_DELAY_S))

    def _is_decided(self, recovery: Recovery | None, witness_count: int) -> bool:
        if not self._votes.is_leaderless or (recovery and recovery.adopted):
            return True
        # A further witness may complete the quorum of a preferred candidate too, so that one starts first.
        has_promises = recovery and recovery.epoch
        return not has_promises and self._votes.rank > 0 and len(self.connections) > witness_count

    async def _wait_for_lease_expiry(self, replica: Replica) -> None:
        votes = self._votes
        while True:
            if votes.is_leaderless:
                is_interrupted = partial(self._is_decided, None, len(self.connections))
                if not votes.rank or not await self.changed.wait_until(
                    is_interrupted, votes.rank * _CANDIDATE_DELAY_S
                ):
                    return
                continue
            self._release_lease()
            if address := votes.find_leader():
                logger.info("this coordinator is a standby of the one at %s", address)
                self.has_followed, self._adopted_log = True, None
                # The leader makes them voters, and a standby gets no reply that would show it.
                self._non_voters.clear()
            following = address and self._tasks.start_task(
                replica.follow_leader(address, self._endpoint, self.mirror)
            )
            await self.changed.wait_until(lambda: votes.is_leaderless or votes.find_leader() != address)
            if following:
                following.cancel()

    def _release_lease(self) -> None:
        if self._terms or any(view.is_held for view in self._votes.views.values()):
            self._terms = None
            for connection in self.connections.values():
                self._send_lease_request(connection, ReleaseLease())

    def _send_lease_request(
        self, connection: Connection, request: RenewLease | ReleaseLease | ProbeHolder
    ) -> None:
        if not connection.closed.done():
            call = connection.start_call(request, is_watched=False)
            call.add_done_callback(lambda _: discard_futures([call]))

    def _set_machine(self, machine: Recovery | Replication | None) -> None:
        self._machine = machine
        self.changed.notify_waiters()

    def _forget_witness(self, name: str, connection: Connection) -> None:
        if task := self._serving_tasks.pop(connection, None):
            task.cancel()
        self._voting_connections.discard(connection)
        if self.connections.get(name) is connection:
            del self.connections[name], self._votes.views[name]
            if self._machine:
                self._machine.handle_failure(name)
            self.changed.notify_waiters()

    def _expire_acknowledgements(self, replication: Replication, name: str, sent_at: float) -> bool:
        """Return whether the reply to the request that was sent to `name` at `sent_at` still counts."""
        self._sent_times[name] = sent_at
        oldest = self._get_time() - ACKNOWLEDGEMENT_LIFETIME_S
        for witness in {name, *replication.list_uncommitted_acknowledgers()}:
            if self._sent_times[witness] < oldest:
                replication.handle_failure(witness)
        self.changed.notify_waiters()
        return sent_at >= oldest

    def _start_call(self, connection: Connection, request: WitnessRequest) -> _Call:
        # Only `ReadBatches` can be sent to another witness, so only it fails on a stall. Any other
        # request waits until a paused witness resumes.
        is_watched = isinstance(request, ReadBatches)
        reply = asyncio.create_task(connection.call_peer(request, WitnessReply, is_watched=is_watched))
        reply.add_done_callback(lambda _: discard_futures([reply]))
        return _Call(request, self._get_time(), reply)

    async def _await_reply(self, connection: Connection, calls: list[_Call]) -> WitnessReply:
        """Wait for the first of `calls`. Later batches are sent meanwhile, and their calls are appended."""
        machine, reply = self._machine, calls[0].reply
        self._call_times[connection] = calls[0].sent_at
        reply.add_done_callback(lambda _: self.changed.notify_waiters())
        try:
            while not reply.done():
                if isinstance(machine, Replication) and (
                    request := machine.get_next_append(calls[-1].request)
                ):
                    calls.append(self._start_call(connection, request))
                else:
                    await self.changed.wait_for_change()
            return reply.result()
        finally:
            discard_futures([] if reply.done() else [call.reply for call in calls])
            self._call_times.pop(connection, None)

    async def _wait_for_tokens(self) -> bool:
        """Return whether it has waited. Calls that got their tokens one by one would outlast each other's
        acknowledgements."""
        limiter, byte_count = self._endpoint.link.limiter, _CALL_BYTES * len(self._witnesses)
        if limiter is None or limiter.count_tokens(Priority.CONTROL) >= byte_count:
            return False
        self._waiting_count += 1
        try:
            await limiter.wait_for_tokens(_COMMIT_CALL_COUNT * byte_count, URGENT_RANK)
        finally:
            self._waiting_count -= 1
        return True

    async def _serve_witness(self, name: str, connection: Connection) -> None:
        failing_since: float | None = None
        calls: list[_Call] = []
        while self.connections.get(name) is connection:
            machine = self._machine
            request = machine.get_request(name) if machine else None
            if machine is None or request is None:
                await self.changed.wait_for_change()
                continue
            # An early call counts only if it is the one that is due now.
            calls = calls if calls and _is_same_append(calls[0].request, request) else []
            if isinstance(machine, Replication) and not calls and await self._wait_for_tokens():
                continue
            if isinstance(machine, Replication) and machine.needs_comparison(name, request):
                request = IdentifyBatch()
            elif isinstance(request, Append) and failing_since:
                # One batch tests whether a witness can write again.
                request = msgspec.structs.replace(request, batches=request.batches[:1])
            sent_at = self._get_time()
            try:
                calls = calls or [self._start_call(connection, request)]
                reply = await self._await_reply(connection, calls)
                request, sent_at, _ = calls.pop(0)
            except (ConnectionError, RefusalError) as error:
                logger.warning("witness %s failed: %s", name, error)
                calls = []
                self._voting_connections.discard(connection)
                machine.handle_failure(name)
                self.changed.notify_waiters()
                failing_since = failing_since or sent_at
                delay_s = min(_RETRY_SHARE * (sent_at - failing_since), _MAX_RETRY_DELAY_S)
                await asyncio.sleep(max(delay_s, _CANDIDATE_DELAY_S))
                continue
            failing_since = None if isinstance(request, Append) else failing_since
            if self.connections.get(name) is not connection:
                return
            if isinstance(request, IdentifyBatch) and isinstance(machine, Replication):
                if reply.promised_epoch == machine.epoch:
                    await self.compare_copy(machine, name, reply.identity)
                else:
                    machine.handle_failure(name)
                continue
            if isinstance(machine, Recovery):
                position = reply.position.last_epoch, reply.position.last_index
                if self._adopted_log and position > self._adopted_log[1]:
                    self._adopted_log = None
                    machine.state, machine.is_membership_current = self.get_known_state(), False
                self._recovery_witnesses.add(voter := (name, connection.identity.key))
                if voter in self._unenrolled_voters:
                    reply = msgspec.structs.replace(reply, is_voter=False)
                elif reply.is_voter:
                    self._recovery_voters.add(voter)
            elif not self._expire_acknowledgements(machine, name, sent_at):
                continue
            (self._non_voters.discard if reply.is_voter else self._non_voters.add)(name)
            is_voting = reply.is_voter and reply.promised_epoch > 0
            (self._voting_connections.add if is_voting else self._voting_connections.discard)(connection)
            machine.handle_reply(name, request, reply)
            if isinstance(machine, Recovery) and machine.is_promised:
                self._take_grant(machine.epoch)
            self.changed.notify_waiters()
