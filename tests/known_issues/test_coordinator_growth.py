"""Work and messages of the coordinator that grow with the fleet's size or the network's age."""

import cProfile
import sqlite3
import threading
from collections import Counter

import msgspec

from peermoe.config import RoundConfig
from peermoe.coordinator import save_index
from peermoe.coordinator.core import events
from peermoe.coordinator.core.machine import CoordinatorMachine
from peermoe.coordinator.core_driver import CoreDriver
from peermoe.ledger.records import ClinicJoined, NodeRevoked
from peermoe.matching import create_matcher
from peermoe.protocol import control
from peermoe.runtime.tasks import TaskOwner
from tests.coordinator.test_delta_outcomes import DELTA, INITIAL, Ledger
from tests.coordinator.test_machine import Driver
from tests.coordinator.test_outage_cost import create_promoted_driver
from tests.coordinator.test_repair_cost import advance_time
from tests.ledger.builders import build_save, create_digest, create_joined_state
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Revoking many clinics at once stalls the coordinator")
def test_pass_at_ten_times_the_revocations_and_releases_takes_at_most_ten_times_the_calls():
    def count_calls(clinic_count, release_count):
        driver = create_promoted_driver(clinic_count, release_count)
        names = frozenset(map("clinic-{}".format, range(clinic_count)))
        driver.send_event(events.RevocationRequested("clinic-0", other_names=names))
        with cProfile.Profile() as profile:
            advance_time(driver, 1)
        assert len(driver.list_records(NodeRevoked)) == clinic_count
        return sum(entry.callcount for entry in profile.getstats())

    small, large = count_calls(10, 9), count_calls(100, 90)
    with expect_known_bug():
        assert large <= 10 * small


@mark_known_bug("Reconnections grow with every rotated key")
def test_reconnection_does_not_repeat_the_revoked_keys_that_the_clinic_has_received():
    def measure_reconnection(key_count):
        driver = Driver()
        for key in map(create_digest, range(key_count)):
            driver.machine._context.outbox.append_record(ClinicJoined(clinic=key, key=key))
            driver.send_event(events.RevocationRequested(key, False))
        driver.send_messages("a")
        assert len(driver.list_records(NodeRevoked)) == key_count
        driver.messages.clear()
        driver.connect_clinic("a")
        return len(msgspec.msgpack.encode([message for name, message in driver.messages if name == "a"]))

    small, large = measure_reconnection(10), measure_reconnection(100)
    with expect_known_bug():
        assert large <= 1.1 * small


@mark_known_bug("Refused deltas enlarge the ledger's state")
def test_state_does_not_grow_with_the_refused_deltas_on_one_base():
    def measure_state(refusal_count):
        driver = Driver()
        driver.save_contribution()
        for index in range(refusal_count):
            declaration = control.Declaration(0, 0, INITIAL, create_digest(("refused", index)), 10, True)
            driver.send_messages("a", control.Declare(declaration, True, False))
        assert [item.code for _, item in driver.list_messages(control.Refusal)] == refusal_count * [
            "conflicting_contribution"
        ]
        return len(msgspec.msgpack.encode(driver.view.state))

    small, large = measure_state(100), measure_state(1000)
    with expect_known_bug():
        assert large <= 2 * small


@mark_known_bug("A late retry reads the history on the coordinator's event loop")
def test_lookup_in_ten_times_the_history_takes_under_twice_the_database_steps():
    def count_steps(base_count):
        database, state, steps = sqlite3.connect(":memory:"), create_joined_state(), Counter()
        for script in (save_index.VERSION_1_SCHEMA, save_index.SAVES_SCHEMA, save_index.VERSION_4_MIGRATION):
            database.executescript(script)
        saves = [(base + 1, build_save(state, base_version=base)) for base in range(base_count)]
        row_counts = save_index.index_saves(database, saves)
        database.set_progress_handler(lambda: steps.update(["step"]), 1)
        assert save_index.list_candidate_sequences(database, "a:0:0", row_counts) == [1]
        database.close()
        return steps.total()

    small, large = count_steps(100), count_steps(1000)
    with expect_known_bug():
        assert large < 2 * small


@mark_known_bug("A late retry reads the history on the coordinator's event loop")
async def test_event_loop_does_not_read_the_disk_for_a_late_retry(tmp_path):
    ledger, threads = Ledger(tmp_path, tasks := TaskOwner()), set()
    try:
        sequence = ledger.save_delta("a")
        ledger.prune_bases()
        await ledger.archive.read_tail()
        ledger.archive._lookup_database.set_trace_callback(lambda _: threads.add(threading.current_thread()))
        matcher = create_matcher("usage", ledger.state.genesis.model)
        core = CoreDriver(CoordinatorMachine(ledger.state, RoundConfig(), matcher, 0.0), ledger.archive)
        assert core.find_save(control.Declaration(0, 0, INITIAL, DELTA, 10, True)).sequence == sequence
    finally:
        await tasks.cancel_tasks()
    with expect_known_bug():
        assert threading.current_thread() not in threads
