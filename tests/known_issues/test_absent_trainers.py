import pytest

from peermoe.protocol import control
from tests.coordinator.test_first_norm_history import list_merging_experts, start_round
from tests.ledger.builders import CLINICS
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@pytest.mark.parametrize("has_intent", [False, True])
@mark_known_bug("An API delta is not clipped if the trainers miss their first round")
def test_api_delta_waits_for_a_trainer_that_is_absent_or_has_withdrawn(has_intent):
    driver = start_round([1], [name for name in CLINICS if has_intent or name != "a"])
    driver.send_messages("a", control.Health("0.2.0", is_training=True))
    assert not list_merging_experts(driver)
    if has_intent:
        driver.send_messages("a", control.Withdraw(1, 0))
    else:
        driver.set_liveness("a", False)
        driver.send_messages("b")
    with expect_known_bug():
        assert not list_merging_experts(driver)
