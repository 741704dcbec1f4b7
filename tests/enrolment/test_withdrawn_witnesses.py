"""A witness key from a withdrawn invitation, issued by a machine that missed the withdrawal."""

import shutil
import time

import pytest

from peermoe.coordinator.ledger_driver import _KEY_TURN_S
from tests.enrolment.test_credentials import (
    copy_offline_invitations,
    create_backup,
    create_token,
    deployment,  # noqa: F401
    get_token_status,
    list_keys,
    list_revoked_keys,
    restore_backup,
    start_standby,
    wait_for_witnesses,
)
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import STANDBY

# ruff: noqa: F811
pytestmark = pytest.mark.long_fault


def create_withdrawn_invitation(deployment):
    """Return a token for witness-3, and a snapshot that lacks its withdrawal."""
    deployment.start_founders(3)
    wait_for_witnesses(deployment)
    deployment.stop_node(COORDINATOR)
    invitation = deployment.invite_clinics("--witness=witness-3=north", "--recover")["north"]
    copy_offline_invitations(deployment, backup := create_backup(deployment, "backup"))
    deployment.start_coordinator()
    wait_for_witnesses(deployment)
    deployment.run_command(COORDINATOR, "revoke", "north")
    return invitation, backup


def is_active(deployment):
    return deployment.send_request(COORDINATOR, "GET", "/readyz").status == 200


def test_a_withdrawn_witness_does_not_complete_a_recovery(deployment, tmp_path):
    invitation, backup = create_withdrawn_invitation(deployment)
    lagging_host, wiped_host, holder, _ = deployment.clinic_names
    token = create_token(deployment, "leaked")
    wait_for_witnesses(deployment)
    # Its restart proves that every witness has the withdrawal.
    deployment.kill_node(COORDINATOR)
    deployment.start_coordinator()
    wait_for_witnesses(deployment)
    deployment.kill_node(lagging_host)
    deployment.run_command(COORDINATOR, "token", "revoke", "leaked")
    for name in (COORDINATOR, wiped_host, holder):
        deployment.kill_node(name)
    shutil.rmtree(tmp_path / wiped_host / "state")
    restore_backup(deployment, backup)
    deployment.join_clinic("north", invitation)
    for name in (lagging_host, wiped_host, "north"):
        deployment.start_node(name)
    # Not even the operator's consent lets the withdrawn key take part.
    deployment.accept_possible_loss()
    wait_until(lambda: is_active(deployment) or "no valid `join`" in deployment.read_log(COORDINATOR))
    deployment.start_node(holder)
    deployment.wait_for_ready(COORDINATOR)
    assert get_token_status(deployment, COORDINATOR, token) == 401
    wait_until(lambda: list_revoked_keys(deployment) == list_keys(tmp_path / "north"))


def test_a_withdrawn_witness_does_not_displace_the_real_one(deployment):
    invitation, backup = create_withdrawn_invitation(deployment)
    stopped_host = deployment.clinic_names[0]
    for name in (COORDINATOR, stopped_host):
        deployment.kill_node(name)
    restore_backup(deployment, backup)
    deployment.join_clinic("north", invitation)

    def describe_wait():
        return deployment.send_request(COORDINATOR, "GET", "/v1/status").parse_json()["message"]

    wait_until(lambda: "connected: witness-2, witness-3" in describe_wait())
    time.sleep(_KEY_TURN_S)
    deployment.start_node("north")
    wait_until(
        lambda: "with another key" in deployment.read_log(COORDINATOR) or "empty disk" in describe_wait()
    )
    assert "empty disk" not in describe_wait()
    deployment.start_node(stopped_host)
    wait_for_witnesses(deployment)


def test_a_valid_claim_on_the_standby_starts_the_ledger_beside_the_preferred_coordinator(deployment):
    deployment.start_founders(3)
    wait_until(lambda: len(deployment.read_ledger("node_enrolled")) == 6)
    deployment.create_standby()
    for name in (COORDINATOR, deployment.clinic_names[2]):
        deployment.kill_node(name)
    deployment.start_coordinator(STANDBY)
    tokens = deployment.invite_clinics("--witness=witness-3=north", "--recover", coordinator=STANDBY)
    deployment.join_clinic("north", tokens["north"])
    deployment.start_coordinator()
    deployment.start_node("north")
    wait_for_witnesses(deployment, active := deployment.wait_for_active_coordinator())
    wait_until(lambda: list_revoked_keys(deployment, active))
    deployment.kill_node(active)
    wait_for_witnesses(deployment, STANDBY if active == COORDINATOR else COORDINATOR)


def test_a_withdrawn_founder_never_joins_the_witness_majority(deployment, tmp_path):
    first, second, third = names = deployment.clinic_names[:3]
    tokens = deployment.invite_clinics(*(f"--witness=witness-{i}={name}" for i, name in enumerate(names, 1)))
    deployment.create_standby()
    copy_offline_invitations(deployment, tmp_path / STANDBY)
    deployment.run_command(COORDINATOR, "revoke", third, expected_code=1)
    deployment.start_coordinator(STANDBY)
    deployment.join_clinic(third, tokens[third])
    deployment.stop_node(STANDBY)
    deployment.start_coordinator()
    for name in (first, second):
        deployment.join_clinic(name, tokens[name])
    for name in names:
        deployment.start_node(name)
    wait_until(lambda: "no valid `join`" in deployment.read_log(COORDINATOR))
    assert not is_active(deployment)
    deployment.join_clinic("north", deployment.invite_clinics("--witness=witness-3=north")["north"])
    deployment.start_node("north")
    wait_for_witnesses(deployment)
    deployment.stop_node(second)

    start_standby(deployment, STANDBY)
    wait_until(lambda: list_revoked_keys(deployment) == list_keys(tmp_path / third))
    deployment.run_command(COORDINATOR, "pause")
