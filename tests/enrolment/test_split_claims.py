"""Replacement witnesses whose claims are on different coordinators."""

import pytest

from tests.enrolment.test_credentials import deployment, wait_for_witnesses  # noqa: F401
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import STANDBY

pytestmark = pytest.mark.long_fault


def create_split_claims(deployment):  # noqa: F811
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


def start_recovery(deployment):  # noqa: F811
    for coordinator in (COORDINATOR, STANDBY):
        deployment.start_coordinator(coordinator)
    for name in ("north", "south"):
        deployment.start_node(name)


def test_claims_on_two_coordinators_start_the_ledger(deployment):  # noqa: F811
    create_split_claims(deployment)
    start_recovery(deployment)
    wait_for_witnesses(deployment, deployment.wait_for_active_coordinator())
    for name in ("north", "south"):
        deployment.wait_for_ready(name)
