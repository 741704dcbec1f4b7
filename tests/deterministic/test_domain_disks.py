"""Whole domains return with old or empty disks, while witnesses are added. No acknowledged batch is lost."""

import pytest

from peermoe.ledger.batch import replay_batches
from peermoe.ledger.records import ClinicJoined
from peermoe.ledger.witness import Admit, Witness
from tests.deterministic.mutations import apply_mutation
from tests.deterministic.test_witness_addition import AdditionSchedule, run_schedules
from tests.support.sweeps import mark_exhaustive

# The domain of each witness. The first five are the founders.
SPREAD_LAYOUT, FOUNDERS_LAYOUT = "abcabcabc", "aaabcbcbc"


class DomainDiskSchedule(AdditionSchedule):
    """Nobody accepts a loss here, so a recovery without a proof waits."""

    def __init__(self, seed):
        super().__init__(seed, founder_count=5, witness_count=9)
        self.domains = dict(
            zip(self.names, self.random.choice((SPREAD_LAYOUT, FOUNDERS_LAYOUT)), strict=True)
        )
        self.start_coordinator(None, None)
        self.run_to_completion(first := self.coordinators[0])
        for name, domain in self.domains.items():
            first.append_record(ClinicJoined(clinic=name, key=name, domain=domain, witness=name))
        self.run_to_completion(first)
        for node in self.witnesses.values():
            node.images.append(node.database.serialize())
        # Later, few founders still lack the additions.
        self.split_other_domains(self.names[0], None)

    def list_domain(self, name):
        return [other for other in self.names if self.domains[other] == self.domains[name]]

    def list_fault_weights(self):
        weights = {self.lose_disk: 2, self.restart_domain: 2, self.copy_image: 4, self.split_other_domains: 4}
        return super().list_fault_weights() | weights

    def split_other_domains(self, name, _):
        """One domain works with each part of the others in turn, and loses its disks in between."""
        own = self.list_domain(name)
        others = [other for other in self.names if other not in own]
        if self.random.random() < 0.5:
            self.random.shuffle(others)
        count = self.random.choice((2, 2, 3, 3))
        self.copy_image(name, None)
        for index, part in enumerate((others[count:], others[:count])):
            if index:
                self.lose_disk(name, None, is_newest_image=True)
            if self.random.random() < 0.5:
                self.start_coordinator(None, self.random.choice(self.coordinators))
            coordinator = self.random.choice(self.coordinators)
            coordinator.reachable = own + part
            for action in (self.propose_record, self.add_witnesses, self.add_witnesses, self.propose_record):
                action(None, coordinator)
                for _ in range(60):
                    self.advance_call(None, coordinator)

    def change_reachability(self, name, coordinator):
        """Often one domain and a part of the others, or only the founders."""
        super().change_reachability(name, coordinator)
        if name and self.random.random() < 0.6:
            own = self.list_domain(name)
            others = self.random.sample(sorted(set(self.names) - set(own)), self.random.choice((2, 3, 3)))
            coordinator.reachable = self.random.choice((own + others, own + others, self.names[:5]))

    def copy_image(self, name, coordinator):
        for other in self.list_domain(name):
            super().copy_image(other, coordinator)

    def restart_domain(self, name, _):
        for other in self.list_domain(name):
            node = self.witnesses[other]
            node.witness = Witness(node.database)
            self.orphaned_requests = [
                pair for pair in self.orphaned_requests if pair[0] != other or not isinstance(pair[1], Admit)
            ]
            for coordinator in self.coordinators:
                if (call := coordinator.calls.get(other)) and isinstance(call.request, Admit):
                    del coordinator.calls[other]
                self.reset_connection(other, coordinator)

    def lose_disk(self, name, _, is_newest_image=False):
        names = self.list_domain(name)
        has_most_founders = len(set(names).intersection(self.names[:5])) > 2
        if self.unrepaired or (is_old := self.draw_old_disks(has_most_founders)) is None:
            return
        self.counts["old_domains" if is_old else "empty_domains"] += 1
        self.expiry_step = self.repaired_step
        old_index = -1 if is_newest_image else self.random.randrange(1, len(self.witnesses[name].images))
        index = old_index if is_old else 0
        for other in names:
            self.unrepaired[other] = node = self.witnesses[other]
            node.lost_progress = node.get_progress()
            node.database.deserialize(node.images[index])
        self.restart_domain(name, None)

    def draw_old_disks(self, has_most_founders):
        """Return whether a domain's disks are old instead of empty, or None if it must keep them."""
        if has_most_founders:
            return False if self.has_nine_witnesses() else None
        return self.random.random() < 0.8

    def has_nine_witnesses(self):
        membership = replay_batches(self.read_tail(len(self.acknowledged))).membership
        return len(membership.names) == 9 and not membership.previous


class OldFoundersSchedule(DomainDiskSchedule):
    """A domain with most founders returns with old disks too, also before the additions."""

    def draw_old_disks(self, has_most_founders):
        return True


@pytest.mark.parametrize("first_seed", mark_exhaustive([0, 40, 80], excluding=[0]))
def test_lost_domains_keep_every_acknowledged_batch(first_seed):
    counts = run_schedules(range(first_seed, first_seed + 40), DomainDiskSchedule)
    assert min(counts[name] for name in ("additions", "old_domains", "empty_domains")) > 10


@pytest.mark.parametrize("first_seed", mark_exhaustive([0, 40, 80], excluding=[0]))
def test_old_domain_with_most_founders_keeps_every_acknowledged_batch(first_seed):
    counts = run_schedules(range(first_seed, first_seed + 40), OldFoundersSchedule)
    assert min(counts[name] for name in ("additions", "old_domains")) > 10


@pytest.mark.parametrize("name", ["old-domain-recovers", "old-domain-commits", "empty-founders-recover"])
def test_schedules_detect_a_missing_proof(name):
    # Otherwise a founder in another domain has the additions, which protects against empty founders too.
    second_name = "one-domain-commits" if name == "empty-founders-recover" else None
    with (
        apply_mutation(name),
        apply_mutation(second_name),
        pytest.raises(AssertionError, match=r"acknowledged"),
    ):
        run_schedules(range(400), DomainDiskSchedule)


def test_schedules_detect_a_commit_in_one_domain():
    with apply_mutation("one-domain-commits"), pytest.raises(AssertionError, match=r"acknowledged"):
        run_schedules(range(400), OldFoundersSchedule)
