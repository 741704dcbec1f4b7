"""Replacement witnesses whose claims are on different coordinators."""

import pytest

from peermoe.ledger.stored_copy import read_stored_state
from tests.enrolment.test_credentials import deployment, wait_for_witnesses  # noqa: F401
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import STANDBY

pytestmark = pytest.mark.long_fault


def create_split_claims(deployment):  # noqa: F811
    deployment.start_founders(3)
    wait_until(lambda: len(deployment.read_ledger("node_enrolled")) == 6)
    # A claim from a copy that predates the witness's enrolment is void, and the copy is written with a delay.
    sequence, directory = deployment.get_json(COORDINATOR, "/v1/status")["sequence"], deployment.directory
    wait_until(
        lambda: (state := read_stored_state(directory / COORDINATOR / "state")) and state.sequence >= sequence
    )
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
    deployment.accept_possible_loss()


def test_claims_on_two_coordinators_start_the_ledger(deployment):  # noqa: F811
    create_split_claims(deployment)
    start_recovery(deployment)
    wait_for_witnesses(deployment, deployment.wait_for_active_coordinator())
    for name in ("north", "south"):
        deployment.wait_for_ready(name)


def replace_other_address(deployment, port, new_port):  # noqa: F811
    """Make each coordinator dial `new_port` instead of the other's `port`."""
    for name, other_host in ((COORDINATOR, deployment.standby_host), (STANDBY, deployment.coordinator_host)):
        config_file, address = deployment.get_config_file(name), f"{other_host}:{port}"
        settings = config_file.read_text()
        assert address in settings
        config_file.write_text(settings.replace(address, f"{other_host}:{new_port}"))


def test_split_claims_start_the_ledger_without_the_other_enrolment_port(deployment):  # noqa: F811
    create_split_claims(deployment)
    replace_other_address(deployment, deployment.enrolment_port, deployment.allocate_port())
    start_recovery(deployment)
    wait_for_witnesses(deployment, deployment.wait_for_active_coordinator())
