"""Replacement witnesses whose claims are on different coordinators."""

import pytest

from tests.enrolment.test_credentials import deployment  # noqa: F401
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import STANDBY
from tests.support.known_bugs import expect_known_bug, mark_known_bug

pytestmark = pytest.mark.long_fault


@mark_known_bug("Replacements invited on different machines do not start the ledger")
def test_claims_on_two_coordinators_start_the_ledger(deployment):  # noqa: F811
    deployment.start_founders(3)
    wait_until(lambda: len(deployment.read_ledger("node_enrolled")) == 6)
    deployment.create_standby()
    for name in (COORDINATOR, *deployment.clinic_names[1:3]):
        deployment.kill_node(name)
    for index, (name, coordinator) in enumerate([("north", COORDINATOR), ("south", STANDBY)], 2):
        deployment.start_coordinator(coordinator)
        option = f"--witness=witness-{index}={name}"
        deployment.join_clinic(
            name, deployment.invite_clinics(option, "--recover", coordinator=coordinator)[name]
        )
        deployment.stop_node(coordinator)
    for coordinator in (COORDINATOR, STANDBY):
        deployment.start_coordinator(coordinator)
    for name in ("north", "south"):
        deployment.start_node(name)

    def is_ledger_running():
        return any(
            deployment.send_request(name, "GET", "/readyz").status == 200 for name in (COORDINATOR, STANDBY)
        )

    with expect_known_bug():
        wait_until(is_ledger_running)
