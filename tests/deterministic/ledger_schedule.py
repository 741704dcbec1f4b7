"""One random interleaving of the ledger's state machines: Recovery, Replication, Witness and LedgerState."""

import contextlib
import functools
import random
import sqlite3
from collections import Counter
from dataclasses import dataclass

from peermoe.ledger.batch import create_genesis_batch, encode_payload, replay_batches
from peermoe.ledger.log import LOG_SCHEMA, BatchLog
from peermoe.ledger.records import EpochStarted, NodeEnrolled
from peermoe.ledger.recovery import Recovery
from peermoe.ledger.replication import Replication
from peermoe.ledger.segment import encode_segment
from peermoe.ledger.witness import Admit, PrependHistory, Promise, ReadBatches, Witness
from tests.ledger.builders import create_genesis

# The calls that one coordinator may need to recover and commit once the faults have stopped.
MAX_RECOVERY_CALLS = 600


@functools.cache
def create_empty_image():
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.executescript(f"PRAGMA page_size = 1024; {';'.join(LOG_SCHEMA)}")
        return database.serialize()


class WitnessNode:
    def __init__(self):
        self.database = sqlite3.connect(":memory:")
        self.database.deserialize(create_empty_image())
        self.witness = Witness(self.database)
        self.images = [create_empty_image()]
        # What the witness must regain before its disk loss counts as repaired.
        self.lost_progress = None
        self.has_old_disk = False

    def is_voter(self):
        return self.witness.handle_request(Promise(0, "")).is_voter

    def get_progress(self):
        reply = self.witness.handle_request(Promise(0, ""))
        return reply.promised_epoch, (reply.position.last_epoch, reply.position.last_index)

    def is_repaired(self):
        (epoch, position), (lost_epoch, lost_position) = self.get_progress(), self.lost_progress
        has_history = BatchLog(self.database).get_first_index() == 1
        return has_history and self.is_voter() and epoch >= lost_epoch and position >= lost_position


@dataclass
class Call:
    machine: Recovery | Replication
    request: object
    sent_step: int
    reply: object = None


class Coordinator:
    """Drives the state machines as LedgerDriver does: one call at a time to each witness."""

    def __init__(self, schedule, local_tail, reachable):
        self.local_tail = local_tail
        self.reachable = reachable
        self.calls = {}
        self.sent_steps = {}
        self.state = None
        self.unacknowledged = []
        self.adopted_position = (0, 0)
        self._schedule = schedule
        self.start_recovery(replay_batches(local_tail), is_current=False)

    def start_recovery(self, state, is_current):
        self._schedule.counts["recoveries"] += 1
        nonce = f"nonce-{self._schedule.counts['recoveries']}"
        self.machine = Recovery(state, self.local_tail, nonce, self._schedule.page_bytes)
        self.machine.is_membership_current = is_current

    def start_call(self, name):
        if name not in self.calls and (request := self.machine.get_request(name)):
            self.calls[name] = Call(self.machine, request, self._schedule.step)
        return self.calls.get(name)

    def finish_call(self, name):
        call = self.calls.pop(name)
        # A superseded coordinator's request has a lower epoch, and is refused before any comparison.
        assert not call.reply.conflict_sequence, f"an epoch would replace an acknowledged batch at {name}"
        if isinstance(call.machine, Replication):
            self.sent_steps[name] = call.sent_step
            for witness in (name, *call.machine.list_uncommitted_acknowledgers()):
                if self.sent_steps[witness] < self._schedule.expiry_step:
                    call.machine.handle_failure(witness)
            if call.sent_step < self._schedule.expiry_step:
                return
        if isinstance(machine := call.machine, Recovery) and call.reply.position.last_index:
            position = call.reply.position
            machine.is_membership_current &= (
                position.last_epoch,
                position.last_index,
            ) <= self.adopted_position
        call.machine.handle_reply(name, call.request, call.reply)
        self.advance_epoch()

    def advance_epoch(self):
        machine = self.machine
        if isinstance(machine, Recovery):
            if machine.adopted is not None:
                state = replay_batches(machine.adopted)
                self.adopted_position = machine.adopted[-1].epoch, machine.adopted[-1].index
                if not (machine.is_valid_for(state.membership) and machine.is_proven_for(state)):
                    self._schedule.counts["stale_memberships"] += 1
                    self.start_recovery(state, is_current=True)
                    return
                self.state, self.unacknowledged = state, list(machine.adopted)
                self.machine = Replication(
                    state.membership,
                    machine.epoch,
                    machine.nonce,
                    machine.adopted,
                    self._schedule.page_bytes,
                    state.domains.get_witness_domain,
                    machine.list_voters(),
                )
                self.append_record(EpochStarted(epoch=machine.epoch))
        elif self.unacknowledged and machine.committed_index >= self.unacknowledged[-1].index:
            for batch in self.unacknowledged:
                self._schedule.acknowledge_batch(batch)
            self.local_tail = self._schedule.read_tail(self.unacknowledged[-1].index)
            self.unacknowledged = []

    def append_record(self, record, takes_snapshot=False):
        sequence = self.state.apply_record(record)
        self.machine.membership = self.state.membership
        self.unacknowledged.append(self.machine.append_batch(encode_payload([record]), sequence))
        if takes_snapshot:
            snapshot = self.machine.append_batch(encode_payload(self.state), sequence, is_snapshot=True)
            self.unacknowledged.append(snapshot)


class LedgerSchedule:
    def __init__(self, seed, founder_count=None):
        self.random = random.Random(seed)
        self.counts = Counter()
        founder_count = founder_count or self.random.choice((3, 5))
        self.witnesses = {f"witness-{index}": WitnessNode() for index in range(founder_count)}
        self.names = list(self.witnesses)
        self.acknowledged = [create_genesis_batch(create_genesis(witnesses=self.names))]
        self.coordinators = []
        self.step = self.repaired_step = 0
        self.unrepaired = {}
        # ACKNOWLEDGEMENT_LIFETIME_S passes between the repair of one disk loss and the next loss.
        self.expiry_step = 0
        # Requests whose connection was reset. They may still arrive, after any later request.
        self.orphaned_requests = []
        self.snapshot_share = self.random.choice((0.0, 0.2, 0.6))
        # Small limits split reads and appends into several calls, as a long log does.
        self.page_bytes = self.random.choice((1, 200, 1 << 20, 1 << 20))
        # `join` records that a founding witness has never voted; `cluster up` does not.
        for node in self.witnesses.values() if self.random.random() < 0.7 else ():
            node.witness.handle_request(Admit(0))

    def acknowledge_batch(self, batch):
        if batch.index <= len(self.acknowledged):
            previous = self.acknowledged[batch.index - 1]
            assert batch == previous, f"acknowledged batch {batch.index} of epoch {previous.epoch} changed"
            return
        is_linked = batch.previous_hash == self.acknowledged[-1].compute_hash()
        assert is_linked, f"batch {batch.index} does not extend the acknowledged log"
        self.acknowledged.append(batch)
        self.counts["snapshots" if batch.is_snapshot else "batches"] += 1

    def read_tail(self, last_index):
        """Return what the archive of a coordinator that has acknowledged `last_index` would."""
        return self.acknowledged[self.acknowledged[last_index - 1].snapshot_index - 1 : last_index]

    def run_faults(self):
        weights = {
            self.advance_call: 100,
            self.propose_record: 15,
            self.start_coordinator: self.random.choice((1, 3)),
            self.change_reachability: self.random.choice((0, 3)),
            self.reset_connection: self.random.choice((0, 4)),
            self.deliver_orphan: 2,
            self.copy_image: 2,
            self.lose_disk: self.random.choice((1, 6, 12)),
            self.copy_history: 6,
            self.compact_history: self.random.choice((0, 6)),
            self.damage_segment: 1,
        }
        self.start_coordinator(self.random.choice(self.names), None)
        for action in self.random.choices(
            list(weights), list(weights.values()), k=self.random.randint(50, 700)
        ):
            action(self.random.choice(self.names), self.random.choice(self.coordinators))
            self.step += 1
            for name in [name for name, node in self.unrepaired.items() if node.is_repaired()]:
                del self.unrepaired[name]
                self.repaired_step = self.step

    def advance_call(self, _, coordinator):
        """Either the witness executes a request, or the coordinator receives the reply."""
        for name in self.random.sample(coordinator.reachable, len(coordinator.reachable)):
            if call := coordinator.start_call(name):
                if call.reply is None:
                    call.reply = self.witnesses[name].witness.handle_request(call.request)
                if self.random.random() < 0.7:
                    coordinator.finish_call(name)
                return

    def propose_record(self, _, coordinator):
        if coordinator.state and not coordinator.unacknowledged:
            self.counts["proposals"] += 1
            token = str(self.counts["proposals"])
            record = NodeEnrolled(name=token, role="clinic", key=token, invitation=token)
            coordinator.append_record(record, self.random.random() < self.snapshot_share)

    def start_coordinator(self, _, predecessor):
        """The predecessor crashes or keeps running. The new disk is its own, an old one or empty."""
        self.counts["coordinators"] += 1
        old_tail = self.read_tail(self.random.randint(1, len(self.acknowledged)))
        tails = [self.acknowledged[:1], old_tail, predecessor.local_tail if predecessor else old_tail]
        if predecessor and (len(self.coordinators) > 1 or self.random.random() < 0.5):
            self.coordinators.remove(predecessor)
            self.orphaned_requests += [(name, call.request) for name, call in predecessor.calls.items()]
        self.coordinators.append(Coordinator(self, self.random.choice(tails), self.names))
        self.change_reachability(_, self.coordinators[-1])

    def change_reachability(self, _, coordinator):
        """Calls to the other witnesses stay in flight, as with a pause or a partition."""
        majority = len(self.names) // 2 + 1
        count = self.random.choice((majority - 1, majority, majority, majority + 1, len(self.names)))
        coordinator.reachable = self.random.sample(self.names, count)

    def reset_connection(self, name, coordinator):
        self.counts["resets"] += 1
        if (call := coordinator.calls.pop(name, None)) and call.reply is None:
            self.orphaned_requests.append((name, call.request))
        coordinator.machine.handle_failure(name)
        coordinator.advance_epoch()

    def deliver_orphan(self, *_):
        if self.orphaned_requests:
            name, request = self.orphaned_requests.pop(self.random.randrange(len(self.orphaned_requests)))
            self.witnesses[name].witness.handle_request(request)

    def copy_image(self, name, _):
        self.witnesses[name].images.append(self.witnesses[name].database.serialize())

    def lose_disk(self, name, _):
        """The coordinators learn of the restart only later, and a reply that is in flight still arrives."""
        node = self.witnesses[name]
        if name in self.unrepaired or len(self.unrepaired) >= len(self.names) // 2:
            return
        # A minority may be empty at once, but only one may be old, because an old disk cannot be detected.
        has_old_disk = any(other.has_old_disk for other in self.unrepaired.values())
        image = node.images[0] if has_old_disk else self.random.choice((node.images[0], *node.images))
        self.counts["concurrent_disk_losses" if self.unrepaired else "disk_losses"] += 1
        self.unrepaired[name], self.expiry_step = node, self.repaired_step
        node.lost_progress = node.get_progress()
        node.database.deserialize(image)
        node.witness = Witness(node.database)
        node.has_old_disk = image is not node.images[0]
        # An admission is sent on the connection to one process, and a disk loss ends that process.
        self.orphaned_requests = [
            pair for pair in self.orphaned_requests if pair[0] != name or not isinstance(pair[1], Admit)
        ]
        for coordinator in self.coordinators:
            call = coordinator.calls.get(name)
            if call and call.reply and self.random.random() < 0.5:
                coordinator.finish_call(name)
            is_admitting = isinstance(call.request if call else coordinator.machine.get_request(name), Admit)
            if is_admitting or self.random.random() < 0.5:
                self.reset_connection(name, coordinator)

    def copy_history(self, name, _):
        node = self.witnesses[name]
        first_index = BatchLog(node.database).get_first_index()
        page = self.acknowledged[max(first_index - 4, 0) : first_index - 1]
        # A coordinator that has copied its history from a witness lacks the old snapshots too.
        kept_index = self.acknowledged[self.acknowledged[-1].snapshot_index - 1].snapshot_index
        page = [batch.prune_snapshot() if batch.index < kept_index else batch for batch in page]
        return bool(page) and node.witness.handle_request(PrependHistory(page)).is_accepted

    def compact_history(self, name, _):
        witness = self.witnesses[name].witness
        if batches := witness.log.list_compactable_batches(self.random.choice((1, 400))):
            self.counts["segments"] += 1
            witness.store_segment(encode_segment(batches))

    def damage_segment(self, name, _):
        """Only on one witness, so that the others keep the history."""
        node = self.witnesses[name]
        if name == self.names[0] and not self.unrepaired and (last_index := node.witness.scrub_segment(0)):
            self.counts["damaged_segments"] += 1
            node.database.execute("UPDATE segments SET content = x'00' WHERE last_index = ?", (last_index,))
            node.witness.scrub_segment(0)
            while self.copy_history(name, None):
                pass

    def run_to_completion(self, coordinator):
        """The witnesses answer in a fixed order, so liveness does not depend on the seed."""
        order, call_count = self.random.sample(self.names, len(self.names)), 0
        while names := [name for name in order if coordinator.start_call(name)]:
            for name in names:
                call = coordinator.calls[name]
                call.reply = call.reply or self.witnesses[name].witness.handle_request(call.request)
                coordinator.finish_call(name)
            call_count += len(names)
            assert call_count < MAX_RECOVERY_CALLS, f"liveness: still at epoch {coordinator.machine.epoch}"
        assert coordinator.state, "liveness: recovery waits although every witness has answered"
        assert coordinator.machine.is_fenced or not coordinator.unacknowledged, "liveness: a commit hangs"

    def check_liveness(self):
        """Each running coordinator commits or is fenced. Then one with an empty disk recovers everything."""
        for coordinator in self.coordinators if self.random.random() < 0.5 else ():
            for name in self.unrepaired:
                self.reset_connection(name, coordinator)
            self.run_to_completion(coordinator)
        self.counts["coordinators"] += 1
        self.run_to_completion(last := Coordinator(self, self.acknowledged[:1], self.names))
        assert last.state == replay_batches(self.acknowledged), "the recovered state differs from the history"

    def check_history(self):
        stored = {name: self.read_log(name) for name in self.names}
        for batch in self.acknowledged:
            assert any(batch.prune_snapshot() in log for log in stored.values()), (
                f"no witness has batch {batch.index}"
            )
        expected = [batch.prune_snapshot() for batch in self.acknowledged]
        for name in self.names:
            while self.copy_history(name, None):
                pass
            assert self.read_log(name) == expected, f"{name} differs from the acknowledged log"

    def read_log(self, name):
        witness, batches = self.witnesses[name].witness, {}
        for index in range(1, len(self.acknowledged) + 2):
            if index not in batches:
                batches |= {
                    item.index: item for item in witness.handle_request(ReadBatches(index, 1 << 30)).batches
                }
        return [batch.prune_snapshot() for _, batch in sorted(batches.items())]


def run_ledger_schedule(seed: int) -> Counter[str]:
    """Return event counts. Raises AssertionError if an invariant is violated."""
    schedule = LedgerSchedule(seed)
    with contextlib.ExitStack() as stack:
        for node in schedule.witnesses.values():
            stack.callback(node.database.close)
        schedule.run_faults()
        schedule.check_liveness()
        schedule.check_history()
    return schedule.counts
