"""A move commits between rounds, and only once its clinic has the destination's version."""

import pytest

from peermoe.blobs.store import Pin
from peermoe.config import RoundConfig
from peermoe.coordinator.core import events
from peermoe.durations import DEFERRAL_S
from peermoe.matching.protocol import MatchReport, Move, Split
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver
from tests.ledger.builders import CLINICS, create_digest


def close_round(driver, changes):
    number = driver.view.state.round_number
    for clinic in CLINICS:
        driver.send_messages(clinic, control.Intent(number, {}, [], None), control.Served({0: 99}))
    for clinic in CLINICS:
        driver.send_messages(clinic, control.Finished(number, None, 0, 0, 0, 0, MatchReport()))
    driver.send_event(events.CohortsDecided(changes))
    driver.send_messages("a")


def open_round(driver):
    driver.send_event(events.RoundRequested(driver.view.state.round_number + 1))
    driver.send_messages("a")
    assert driver.view.state.is_round_open


def answer_prefetch(driver, clinic, digest=None):
    (head,) = dict(driver.list_messages(control.Prefetch))[clinic].heads
    driver.send_messages(clinic, control.Prefetched(head.expert, head.lineage, digest or head.digest))


def list_moved_clinics(driver):
    return [clinic for clinic in "ab" if driver.view.state.get_lineage(clinic, 0) == 0]


@pytest.fixture
def driver():
    """The clinics a and b have split off, and are to return to the root lineage."""
    driver = Driver(RoundConfig(interval_s=3600))
    driver.save_contribution()
    *roots, plan = driver.seal_lineage()
    for root in roots:
        driver.report_merge(root, plan, "merged")
    close_round(driver, [Split(0, 0, ["a", "b"])])
    open_round(driver)
    close_round(driver, [Move(0, 0, ["a", "b"])])
    assert list_moved_clinics(driver) == []
    return driver


def test_ready_clinics_move_in_one_version_with_a_higher_number(driver):
    state = driver.view.state
    version = state.get_head(state.get_lineage("a", 0)).number
    for clinic in "ab":
        answer_prefetch(driver, clinic)
    assert list_moved_clinics(driver) == ["a", "b"]
    assert state.get_head(0).number == version + 1


@pytest.mark.parametrize("fault", ["no answer", "other version", "restart", "absence"])
def test_clinic_that_is_not_ready_blocks_neither_a_move_nor_a_round(driver, fault):
    if fault != "no answer":
        answer_prefetch(driver, "b", create_digest("old") if fault == "other version" else None)
    if fault == "restart":
        held = [control.Held(pin) for pin in driver.machine._context.holdings.pins_by_clinic["b"]]
        driver.connect_clinic("b", held)
    driver.set_liveness("b", fault != "absence")
    answer_prefetch(driver, "a")
    driver.set_clock(DEFERRAL_S)
    driver.send_messages("a")
    assert list_moved_clinics(driver) == ["a"]
    open_round(driver)


def test_move_that_becomes_ready_during_a_round_commits_at_its_close(driver):
    open_round(driver)
    answer_prefetch(driver, "a")
    driver.set_clock(DEFERRAL_S)
    driver.send_messages("a")
    assert list_moved_clinics(driver) == []
    driver.messages.clear()
    close_round(driver, [])
    assert list_moved_clinics(driver) == ["a"]
    assert [clinic for clinic, _ in driver.list_messages(control.Prefetch)] == ["b"]


def test_paused_network_commits_no_move(driver):
    driver.send_event(events.PauseRequested(True))
    for clinic in "ab":
        answer_prefetch(driver, clinic)
    assert list_moved_clinics(driver) == []


def test_rollback_drops_the_moves_that_were_proposed_before_it(driver):
    state = driver.view.state
    for lineage, chain in state.lineages.items():
        head = state.get_head(lineage)
        for clinic in "cd":
            driver.send_messages(
                clinic, control.Held(Pin(chain.expert, head.number, head.digest, lineage=lineage))
            )
    driver.send_event(events.ReleaseRequested("first"))
    answer_prefetch(driver, "a")
    (recorded,) = driver.send_event(events.RollbackRequested("first"))
    assert isinstance(recorded, events.Recorded)
    driver.set_clock(DEFERRAL_S)
    answer_prefetch(driver, "b")
    assert list_moved_clinics(driver) == []
