"""`status` drops `approval_lost` once the clinic serves its release, although no round opens."""

from peermoe.coordinator.core import promotions, releases
from peermoe.protocol import control
from tests.coordinator.test_machine import Driver


def test_approval_lost_ends_when_the_clinic_serves_its_adoption():
    driver = Driver()
    releases.create_release(driver.machine._context, "v1", 0.0)
    promotions.promote_release(driver.machine._context, "v1", [])
    promotion = driver.view.state.promotions.default
    adoption = control.AdoptPromotion(promotion.version, "fit")
    driver.send_messages("a", adoption, control.Problem("approval_lost", "no fit"))
    assert driver.view.describe_member("a")[0].last_problem == "approval_lost: no fit"
    driver.send_messages("a", control.ApprovedServed(promotion))
    assert driver.view.describe_member("a")[0].last_problem is None
    driver.send_messages("a", control.Problem("trainer_failed", "ValueError"))
    assert driver.view.describe_member("a")[0].last_problem == "trainer_failed: ValueError"
