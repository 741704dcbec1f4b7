from tests.coordinator.test_first_norm_history import list_merging_experts, start_round
from tests.ledger.builders import CLINICS
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("An API delta is not clipped if the coordinator knows no trainer")
def test_api_delta_waits_for_an_absent_trainer_that_has_not_reported_to_any_coordinator():
    driver = start_round([1], [name for name in CLINICS if name != "a"])
    assert not list_merging_experts(driver)
    driver.set_liveness("a", False)
    driver.send_messages("b")
    with expect_known_bug():
        assert not list_merging_experts(driver)
