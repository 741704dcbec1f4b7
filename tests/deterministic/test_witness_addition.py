"""Random additions of witnesses, among stale coordinators and old or empty disks, lose no committed batch."""

import contextlib
from collections import Counter

import pytest

from peermoe.ledger.membership import count_majority, count_recovery_quorum
from peermoe.ledger.records import NodeEnrolled, WitnessesAdded, WitnessesJoining
from tests.deterministic.ledger_schedule import LedgerSchedule, WitnessNode
from tests.deterministic.mutations import apply_mutation
from tests.support.sweeps import mark_exhaustive


class AdditionSchedule(LedgerSchedule):
    """Its steps are longer than the base schedule's, so that an epoch has time for several commits."""

    def __init__(self, seed, founder_count=None, witness_count=None):
        super().__init__(seed, founder_count)
        self.founder_count = len(self.names)
        for index in range(self.founder_count, witness_count or self.random.choice((6, 7, 9, 9))):
            self.witnesses[f"witness-{index}"] = WitnessNode()
        self.names = list(self.witnesses)

    def list_fault_weights(self):
        return {
            self.advance_call: 10,
            self.propose_record: 8,
            self.add_witnesses: 8,
            self.start_coordinator: 3,
            self.change_reachability: 8,
            self.reset_connection: 2,
            self.deliver_orphan: 2,
            self.copy_image: 2,
            self.lose_disk: self.random.choice((0, 4)),
            self.copy_history: 6,
        }

    def run_faults(self):
        weights = self.list_fault_weights()
        self.start_coordinator(None, None)
        for action in self.random.choices(list(weights), list(weights.values()), k=120):
            action(self.random.choice(self.names), self.random.choice(self.coordinators))
            coordinator = self.random.choice(self.coordinators)
            for _ in range(self.random.choice((0, 5, 80))):
                self.advance_call(None, coordinator)
            self.step += 1
            for name in [name for name, node in self.unrepaired.items() if node.is_repaired()]:
                del self.unrepaired[name]
                self.repaired_step = self.step

    def add_witnesses(self, _, coordinator):
        """Unlike the product, it adds them whether or not they have caught up."""
        if not (state := coordinator.state) or coordinator.unacknowledged:
            return
        if state.joining_witnesses:
            self.counts["additions"] += 1
            coordinator.append_record(WitnessesAdded(names=state.joining_witnesses), self.step % 3 == 0)
        elif names := self.names[len(state.membership.names) :][: self.random.choice((1, 6, 6))]:
            if not state.membership.allows_addition(names, state.domains.get_witness_domain):
                return
            for name in (name for name in names if not state.get_keys("witness", name)):
                coordinator.append_record(NodeEnrolled(name=name, role="witness", key=name, invitation=name))
            coordinator.append_record(WitnessesJoining(names=tuple(names)))

    def change_reachability(self, _, coordinator):
        """A bare quorum of the founders or of all witnesses, often with as few founders as possible."""
        founders, others = self.names[: self.founder_count], self.names[self.founder_count :]
        count_quorum = self.random.choice((count_majority, count_recovery_quorum))
        coordinator.reachable = self.random.choice(
            (
                self.names,
                self.random.sample(self.names, count_quorum(len(self.names))),
                self.names[-count_quorum(len(self.names)) :],
                founders[: count_quorum(len(founders))],
                others + founders[-1:],
            )
        )

    def lose_disk(self, name, coordinator):
        """Only a minority of each earlier membership, which a stale coordinator may still assume."""
        groups = (self.names[:count] for count in range(self.founder_count, len(self.names) + 1))
        if all(2 * len({name, *self.unrepaired}.intersection(group)) < len(group) for group in groups):
            super().lose_disk(name, coordinator)


def run_schedules(seeds, create_schedule=AdditionSchedule):
    counts = Counter()
    for seed in seeds:
        schedule = create_schedule(seed)
        with contextlib.ExitStack() as stack:
            for node in schedule.witnesses.values():
                stack.callback(node.database.close)
            schedule.run_faults()
            schedule.check_liveness()
            schedule.check_history()
        counts += schedule.counts
    return counts


@pytest.mark.parametrize("first_seed", mark_exhaustive([0, 40, 80], excluding=[0]))
def test_additions_keep_every_acknowledged_batch(first_seed):
    counts = run_schedules(range(first_seed, first_seed + 40))
    assert min(counts[name] for name in ("additions", "stale_memberships", "disk_losses")) > 10


@pytest.mark.parametrize(
    "name", mark_exhaustive(["stale-membership", "no-joint-quorums"], excluding=["stale-membership"])
)
def test_schedules_detect_a_weaker_rule(name):
    with apply_mutation(name), pytest.raises(AssertionError, match=r"acknowledged|differs"):
        run_schedules(range(400))
