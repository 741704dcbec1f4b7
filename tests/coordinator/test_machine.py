"""The coordinator's state machine, one message at a time. tests/deterministic covers whole networks."""

import pytest

from peermoe.blobs.plan import compute_plan_hash
from peermoe.blobs.store import Pin
from peermoe.config import RoundConfig
from peermoe.coordinator.core import events
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.errors import RefusalError
from peermoe.ledger.records import ContributionSaved, VersionCommitted
from peermoe.ledger.state import create_state
from peermoe.matching import create_matcher
from peermoe.protocol import control
from tests.ledger.builders import CLINICS, create_digest, create_genesis

DECLARATION = control.Declaration(0, 0, create_digest(0), create_digest("delta"), 10)
PIN = DECLARATION.get_pin("a")


class Driver:
    def __init__(self, config=None):
        self.genesis, self.records, self.messages = create_genesis(), [], []
        matcher, config = create_matcher("usage", self.genesis.model), config or RoundConfig(interval_s=0)
        self.machine = CoordinatorMachine(create_state(self.genesis), config, matcher, 0.0)
        self.now, self.view = 0.0, self.machine.view
        self.verifications, self.stalled_holders = [], set()
        for clinic in CLINICS:
            self.connect_clinic(clinic)

    def connect_clinic(self, clinic, held=(), is_inbound=True, capacity_bytes=None):
        hello = control.Hello(
            None,
            f"{clinic}:1" if is_inbound else None,
            100.0,
            100.0,
            self.genesis.model,
            True,
            list(held),
            capacity_bytes=capacity_bytes,
        )
        self.send_event(events.SessionOpened(clinic, f"key-{clinic}", hello))
        self.send_messages(clinic)

    def replay_records(self):
        state = create_state(self.genesis)
        for record in self.records:
            state.apply_record(record)
        return state

    def restart_coordinator(self, state, clinics):
        """Connect only `clinics`, which hold every blob, and advance the clock until the round resumes."""
        matcher = create_matcher("usage", self.genesis.model)
        self.machine = CoordinatorMachine(state, RoundConfig(interval_s=0), matcher, self.now)
        self.view, self.messages, held = self.machine.view, [], []
        for lineage, chain in state.lineages.items():
            held.append(control.Held(Pin(0, chain.expert, state.get_head(lineage).digest, lineage=lineage)))
            for save in (pending.record for pending in chain.pending.values()):
                declaration = control.Declaration(
                    save.expert, save.base_version, save.base_digest, save.digest, save.example_count
                )
                held.append(control.Held(declaration.get_pin(save.clinic), save.norm))
        for clinic in clinics:
            self.connect_clinic(clinic, held)
        while not self.list_messages(control.RoundOpen):
            assert self.now < 3600
            self.set_clock(self.now + 1)
            self.send_messages(clinics[0])

    def set_time(self, now):
        self.set_clock(now)

    def set_liveness(self, clinic, is_live):
        self.send_event(events.LivenessChanged(clinic, is_live))

    def send_event(self, event):
        return self.machine.step(event, self.now)

    def set_clock(self, now):
        self.now = now
        self.send_event(events.Tick())

    def send_messages(self, clinic, *messages):
        if messages:
            self.send_event(events.MessagesReceived(clinic, messages))
        effects = self.send_event(events.Flush())
        output = next(item.output for item in effects if isinstance(item, events.Commit))
        self.records += output.records
        self.messages += [(name, message) for name, batch in output.messages.items() for message in batch]
        for effect in effects:
            if isinstance(effect, events.VerifyCopies):
                self.verifications.append(effect)
                if effect.holder not in self.stalled_holders:
                    self.send_event(events.CopiesVerified(effect, True))

    def list_messages(self, message_type):
        return [(name, message) for name, message in self.messages if isinstance(message, message_type)]

    def list_records(self, record_type):
        return [record for record in self.records if isinstance(record, record_type)]

    def save_contribution(self):
        self.send_messages("a", control.Declare(DECLARATION, True, False))
        for holder in "bc":
            self.send_messages(holder, control.Held(PIN, 1.0))

    def seal_lineage(self):
        """Return the plan's three roots and the plan."""
        for clinic in CLINICS:
            self.send_messages(clinic, control.Intent(1, {}, [], None))
        (first, merge), (second, _), (third, _) = self.list_messages(control.Merge)
        return first, second, third, merge.plan

    def report_merge(self, root, plan, label):
        result = control.MergeResult(*(create_digest((label, part)) for part in range(3)))
        digests = (result.digest, result.step_digest, result.remainder_digest)
        reports = [control.Held(Pin(0, 0, digest)) for digest in digests]
        self.send_messages(root, *reports, control.Merged(compute_plan_hash(plan), result))


@pytest.fixture
def driver():
    return Driver()


def test_save_needs_the_declaration_and_two_holders_besides_the_author(driver):
    driver.send_messages("a", control.Declare(DECLARATION, True, False), control.Held(PIN))
    driver.send_messages("b", control.Held(PIN), control.Held(PIN))
    assert not driver.list_messages(control.Receipt)
    driver.send_messages("c", control.Held(PIN))
    ((clinic, receipt),) = driver.list_messages(control.Receipt)
    assert (clinic, receipt.holders) == ("a", ("b", "c"))
    assert driver.records[receipt.sequence - 2].contribution_id == "a:0:0"


def test_report_counts_neither_across_a_restart_nor_while_its_lease_is_expired(driver):
    driver.send_messages("b", control.Held(PIN))
    driver.connect_clinic("b")
    driver.send_messages("c", control.Held(PIN))
    driver.send_event(events.LivenessChanged("c", False))
    driver.send_messages("d", control.Held(PIN))
    driver.send_messages("a", control.Declare(DECLARATION, True, False))
    assert not driver.list_records(ContributionSaved)
    driver.send_event(events.LivenessChanged("c", True))
    driver.send_messages("c")
    assert [record.holders for record in driver.list_records(ContributionSaved)] == [("c", "d")]


def test_retry_gets_the_same_receipt_and_another_digest_is_refused(driver):
    driver.save_contribution()
    other = control.Declaration(0, 0, create_digest(0), create_digest("other"), 10)
    driver.send_messages("a", control.Declare(DECLARATION, True, True), control.Declare(other, True, True))
    first, second = (receipt.sequence for _, receipt in driver.list_messages(control.Receipt))
    assert first == second
    assert [refusal.code for _, refusal in driver.list_messages(control.Refusal)] == [
        "conflicting_contribution"
    ]
    assert len(driver.list_records(ContributionSaved)) == 1


def test_merge_commits_only_on_two_equal_results_and_then_releases_the_contribution(driver):
    driver.save_contribution()
    first, second, third, plan = driver.seal_lineage()
    driver.report_merge(first, plan, "correct")
    driver.report_merge(second, plan, "wrong")
    assert not driver.list_records(VersionCommitted)
    assert not driver.list_messages(control.Release)
    driver.report_merge(third, plan, "correct")
    (version,) = driver.list_records(VersionCommitted)
    assert (version.digest, version.holders) == (create_digest(("correct", 0)), (first, third))
    assert {name for name, release in driver.list_messages(control.Release) if PIN in release.pins} == {
        "a",
        "b",
        "c",
    }


def test_no_lineage_seals_while_a_dropped_fleet_is_still_reconnecting(driver):
    driver.save_contribution()
    for clinic in CLINICS:
        driver.send_event(events.SessionClosed(clinic))
    # The holders come last, and each gap is shorter than the quiet time.
    for index, clinic in enumerate(sorted(CLINICS, key="bc".__contains__), 1):
        driver.set_clock(0.8 * index)
        driver.connect_clinic(clinic, [control.Held(PIN, 1.0)] if clinic in "bc" else [])
        driver.send_messages(clinic, control.Intent(1, {}, [], None))
    assert len(driver.list_messages(control.Merge)) == 3


def test_revoked_clinic_is_refused_and_its_contribution_is_retired(driver):
    driver.save_contribution()
    assert driver.send_event(events.RevocationRequested("a"))[0].records[0][1].retired_contributions == (
        "a:0:0",
    )
    with pytest.raises(RefusalError, match="the key of a is being revoked"):
        driver.connect_clinic("a")


@pytest.mark.parametrize("expert", [-2, 2])
def test_unknown_expert_is_refused(driver, expert):
    for message in (
        control.Held(Pin(expert, 0, PIN.digest)),
        control.Served({expert: 1}),
        control.RequestHeads([expert]),
    ):
        with pytest.raises(RefusalError, match=f"expert {expert} does not exist"):
            driver.send_messages("a", message)


def test_inputs_stay_held_until_the_third_root_has_finished(driver):
    driver.save_contribution()
    first, second, third, plan = driver.seal_lineage()
    for root in (first, second):
        driver.report_merge(root, plan, "correct")
    assert driver.list_records(VersionCommitted)
    assert not driver.list_messages(control.Release)
    driver.report_merge(third, plan, "correct")
    assert {name for name, release in driver.list_messages(control.Release) if PIN in release.pins} == {
        *"abc"
    }


def test_live_but_silent_roots_are_joined_by_another(driver):
    driver.save_contribution()
    first, *silent, plan = driver.seal_lineage()
    driver.report_merge(first, plan, "correct")
    driver.set_clock(1.0)
    driver.send_messages(first)
    assert len(driver.list_messages(control.Merge)) == 3
    for now in (3.0, 6.0):
        driver.set_clock(now)
        driver.send_messages(first)
    (replacement,) = {name for name, _ in driver.list_messages(control.Merge)} - {first, *silent}
    driver.report_merge(replacement, plan, "correct")
    assert [record.holders for record in driver.list_records(VersionCommitted)] == [(first, replacement)]
