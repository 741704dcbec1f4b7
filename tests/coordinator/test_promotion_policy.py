"""The scheduled promotion, on the real core and with clinics whose comparisons the test decides."""

from types import SimpleNamespace

import pytest

from peermoe.config import PromotionConfig, RoundConfig
from peermoe.coordinator.core import events
from peermoe.coordinator.fleet_evaluation import compare_releases
from peermoe.coordinator.promotion_policy import PromotionPolicy
from peermoe.errors import RefusalError
from peermoe.ledger.records import RoundClosed, RoundOpened
from peermoe.model.evaluation import PairedCounts
from peermoe.protocol.control import AdoptPromotion
from tests.coordinator.test_machine import Driver

INTERVAL_S, TRIAL_S = 1000, 100


class Fleet:
    def __init__(self):
        self.driver = driver = Driver(RoundConfig(limit=0))
        self.state, self.counts = driver.view.state, PairedCounts()
        self.names = sorted(self.state.list_clinics())
        self.connections = dict.fromkeys(self.names, self)
        self.on_call = lambda: None
        self.restart_policy()
        driver.send_event(events.ReleaseRequested("first"))
        driver.send_event(events.PromotionRequested("first", ()))
        self.close_round()

    def restart_policy(self):
        self.service = service = SimpleNamespace(
            get_core=lambda: self.driver, get_view=lambda: self.driver.view, get_sessions=lambda: self
        )
        config = PromotionConfig(interval_s=INTERVAL_S, trial_s=TRIAL_S, first_clinics=self.names[:1])
        self._policy = PromotionPolicy(service, config)

    async def call_peer(self, *_, is_watched):
        self.on_call()
        if self.counts is None:
            raise RefusalError("no_test_notes", "")
        return self.counts

    def close_round(self):
        number = self.state.round_number + 1
        self.state.apply_record(RoundOpened(round=number, opened_at=0, run="", training=True))
        self.state.apply_record(RoundClosed(round=number))

    async def advance_time(self, duration_s, adopts=True):
        """Return the releases that are promoted for the first and the last clinic, without their numbers."""
        self.driver.now += duration_s
        for _ in range(3):
            self.driver.send_event(events.Tick())
            await self._policy.advance_schedule(self.driver.now)
            for name in self.names if adopts else ():
                version = self.state.promotions.get_promotion(name).version
                self.driver.send_messages(name, AdoptPromotion(version, "fit"))
        promotions = map(self.state.promotions.get_promotion, (self.names[0], self.names[-1]))
        return [promotion.release.partition("-")[0] for promotion in promotions]


async def test_passing_release_reaches_all_clinics_after_its_trial_and_a_takeover():
    fleet = Fleet()
    assert await fleet.advance_time(INTERVAL_S - 1) == ["first", "first"]
    assert await fleet.advance_time(1) == ["scheduled", "first"]
    fleet.restart_policy()
    assert await fleet.advance_time(TRIAL_S - 1) == ["scheduled", "first"]
    assert await fleet.advance_time(1) == ["scheduled", "scheduled"]
    for _ in range(10):
        fleet.close_round()
        await fleet.advance_time(INTERVAL_S)
        await fleet.advance_time(TRIAL_S)
    assert len(fleet.state.releases.by_name) == 6
    assert fleet.state.promotions.default.release == f"scheduled-{fleet.state.round_number}"


@pytest.mark.parametrize("counts", [PairedCounts(20, 0, 0, 0), None])
@pytest.mark.parametrize("is_after_trial", [False, True])
async def test_worse_or_uncompared_release_is_served_nowhere(counts, is_after_trial):
    fleet = Fleet()
    if is_after_trial:
        assert await fleet.advance_time(INTERVAL_S) == ["scheduled", "first"]
    fleet.counts = counts
    assert await fleet.advance_time(TRIAL_S if is_after_trial else INTERVAL_S) == ["first", "first"]
    fleet.counts = PairedCounts()
    assert await fleet.advance_time(TRIAL_S) == ["first", "first"]


async def test_release_that_no_first_clinic_adopts_goes_no_further():
    fleet = Fleet()
    await fleet.advance_time(INTERVAL_S, adopts=False)
    assert await fleet.advance_time(TRIAL_S, adopts=False) == ["scheduled", "first"]
    assert await fleet.advance_time(INTERVAL_S, adopts=False) == ["first", "first"]


@pytest.mark.parametrize(("release", "index"), [("first", 0), ("manual", -1)])
async def test_policy_never_undoes_an_operators_promotion(release, index):
    fleet = Fleet()
    fleet.driver.send_event(events.ReleaseRequested("manual"))
    assert await fleet.advance_time(INTERVAL_S) == ["scheduled", "first"]
    fleet.driver.send_event(events.PromotionRequested(release, [fleet.names[index]]))
    assert (await fleet.advance_time(TRIAL_S))[index] == release


async def refuse_scheduled_release(fleet):
    """Return its name. Later comparisons pass."""
    fleet.counts = PairedCounts(20, 0, 0, 0)
    assert await fleet.advance_time(INTERVAL_S) == ["first", "first"]
    fleet.counts = PairedCounts()
    return f"scheduled-{fleet.state.round_number}"


async def test_takeover_does_not_promote_a_refused_release_over_an_operators_newer_one():
    fleet = Fleet()
    await refuse_scheduled_release(fleet)
    fleet.close_round()
    fleet.driver.send_event(events.ReleaseRequested("manual"))
    fleet.driver.send_event(events.PromotionRequested("manual", ()))
    fleet.restart_policy()
    assert await fleet.advance_time(TRIAL_S) == ["manual", "manual"]
    assert await fleet.advance_time(INTERVAL_S) == ["scheduled", "manual"]


@pytest.mark.parametrize("counts", [PairedCounts(20, 0, 0, 0), PairedCounts()])
async def test_policy_neither_ends_nor_extends_an_operators_trial_of_a_scheduled_release(counts):
    fleet = Fleet()
    name = await refuse_scheduled_release(fleet)
    fleet.driver.send_event(events.PromotionRequested(name, fleet.names[:1]))
    fleet.counts = counts
    assert await fleet.advance_time(INTERVAL_S) == ["scheduled", "first"]


async def test_operators_release_with_the_policys_prefix_is_not_promoted():
    fleet = Fleet()
    fleet.driver.send_event(events.ReleaseRequested("scheduled-maintenance"))
    assert await fleet.advance_time(1) == ["first", "first"]


async def test_policy_deletes_no_release_of_an_operator():
    fleet = Fleet()
    for name in (names := {"scheduled-review", "scheduled-2027"}):
        fleet.driver.send_event(events.ReleaseRequested(name))
    for _ in range(8):
        fleet.close_round()
        await fleet.advance_time(INTERVAL_S)
        assert await fleet.advance_time(TRIAL_S) == ["scheduled", "scheduled"]
    assert names < fleet.state.releases.by_name.keys()


@pytest.mark.parametrize("is_after_trial", [False, True])
async def test_pause_during_the_comparison_postpones_the_promotion(is_after_trial):
    fleet = Fleet()
    before = await fleet.advance_time(INTERVAL_S if is_after_trial else 0)
    fleet.on_call = lambda: fleet.driver.send_event(events.PauseRequested(True))
    assert await fleet.advance_time(TRIAL_S if is_after_trial else INTERVAL_S) == before
    fleet.on_call = lambda: None
    fleet.driver.send_event(events.PauseRequested(False))
    assert await fleet.advance_time(1) == ["scheduled", "scheduled" if is_after_trial else "first"]


@pytest.mark.parametrize("phase", ["first comparison", "trial", "second comparison"])
async def test_release_is_served_nowhere_after_a_rollback(phase):
    fleet = Fleet()

    def roll_back_model():
        fleet.on_call = lambda: None
        (effect,) = fleet.driver.machine.step(events.RollbackRequested("first"), fleet.driver.now)
        assert isinstance(effect, events.Recorded)

    if phase != "first comparison":
        assert await fleet.advance_time(INTERVAL_S) == ["scheduled", "first"]
    if phase == "trial":
        roll_back_model()
        fleet.restart_policy()
    else:
        fleet.on_call = roll_back_model
    assert await fleet.advance_time(INTERVAL_S if phase == "first comparison" else TRIAL_S) == ["first"] * 2
    assert await fleet.advance_time(TRIAL_S) == ["first", "first"]
    fleet.close_round()
    assert await fleet.advance_time(INTERVAL_S) == ["scheduled", "first"]


@pytest.mark.parametrize("cause", ["no_test_notes", "changed during"])
async def test_gate_refuses_a_release_without_a_valid_comparison(cause):
    fleet = Fleet()
    fleet.driver.send_event(events.ReleaseRequested("second"))
    assert await compare_releases(fleet.service, "second", None, 60) == {}
    if cause == "no_test_notes":
        fleet.counts = None
    else:
        fleet.on_call = lambda: fleet.driver.send_event(events.PromotionRequested("first", ()))
    with pytest.raises(RefusalError, match=cause) as error:
        await compare_releases(fleet.service, "second", None, 60)
    assert error.value.code == "not_evaluated"


async def test_schedule_continues_while_the_operator_has_the_most_releases():
    fleet = Fleet()
    for index in range(99):
        fleet.driver.send_event(events.ReleaseRequested(f"v{index}"))
    assert await fleet.advance_time(INTERVAL_S) == ["scheduled", "first"]
    with pytest.raises(RefusalError, match="100 named releases"):
        fleet.driver.send_event(events.ReleaseRequested("further"))
