"""The ledger decides on tokens, invitations and keys, on every machine. Real processes."""

import contextlib
import shutil
import socket

import pytest

from peermoe.cli.node_api import create_api, load_node_config
from peermoe.enrolment.client import EnrolmentClient, create_node_context
from peermoe.errors import RefusalError
from peermoe.transport.tls import load_identity
from tests.support.cluster import COORDINATOR
from tests.support.commands import send_request, wait_until
from tests.support.deployment import SMALL_MODEL, STANDBY, Deployment


@pytest.fixture
def deployment(tmp_path):
    with Deployment(
        tmp_path, "--witnesses", 3, "--round-interval", 3, *SMALL_MODEL, clinic_count=4
    ) as result:
        yield result


def create_token(deployment, name):
    return deployment.run_command(COORDINATOR, "token", "create", name, "--scope", "admin").stdout.strip()


def get_token_status(deployment, node, token, path="/v1/rounds"):
    url = create_api(load_node_config(deployment.get_config_file(node))).url
    return send_request(url, token, "GET", path).status


def create_backup(deployment, name):
    source, backup = deployment.directory / COORDINATOR, deployment.directory / name
    return shutil.copytree(source, backup, ignore=shutil.ignore_patterns("state", ".*"))


def copy_offline_invitations(deployment, directory):
    """Unlike a backup, a snapshot of the whole machine has them."""
    (directory / "state").mkdir()
    shutil.copy(deployment.directory / COORDINATOR / "state" / "invitations.json", directory / "state")


def restore_backup(deployment, backup):
    shutil.rmtree(deployment.directory / COORDINATOR)
    shutil.copytree(backup, deployment.directory / COORDINATOR)
    deployment.start_coordinator()


def start_standby(deployment, name):
    deployment.start_coordinator(name)
    wait_until(
        lambda: deployment.send_request(name, "GET", "/v1/status").parse_json().get("error") == "standby"
    )


def wait_for_witnesses(deployment, node=COORDINATOR):
    deployment.wait_for_json(node, "/v1/status", lambda status: len(status["connected_witnesses"]) == 3)


def list_keys(directory):
    return {load_identity(directory / f"{role}.crt").key for role in ("clinic", "witness")}


def list_revoked_keys(deployment, node=COORDINATOR):
    return {
        key for record in deployment.read_ledger("node_revoked", coordinator=node) for key in record["keys"]
    }


def move_witness(deployment, witness, host):
    deployment.run_command(COORDINATOR, "revoke", witness)
    deployment.join_clinic(host, deployment.invite_clinics(f"--witness={witness}={host}")[host])
    if host in deployment.processes:
        deployment.stop_node(host)
    deployment.start_node(host)
    wait_for_witnesses(deployment)


@pytest.mark.long_fault
def test_every_spent_credential_stays_refused_after_failover_restart_and_restore(deployment, tmp_path):
    # The first two are only in the file, as are those of an earlier release.
    valid_token, *revoked_tokens = (create_token(deployment, name) for name in ("kept", "early"))
    invitations = deployment.start_founders(3)
    first, _, former_host, host = deployment.clinic_names
    revoked_tokens.append(create_token(deployment, "late"))
    invitations |= deployment.invite_clinics("revoked", "withdrawn", "replaced")
    invitations |= deployment.invite_clinics(f"--witness=witness-3={host}", "--recover")
    deployment.create_standby()
    backup = create_backup(deployment, "backup")

    wait_for_witnesses(deployment)
    for name in ("revoked", host):
        deployment.join_clinic(name, invitations[name])
    deployment.start_node(host)
    wait_for_witnesses(deployment)
    start_standby(deployment, STANDBY)
    assert "ok    node: running" in deployment.run_command(STANDBY, "doctor").stdout
    assert "no longer works" in deployment.run_command(STANDBY, "invite", "replaced").stderr
    deployment.run_command(COORDINATOR, "revoke", "revoked", "withdrawn")
    for name in ("early", "late"):
        deployment.run_command(COORDINATOR, "token", "revoke", name)
    valid_tokens = [valid_token, create_token(deployment, "late")]
    refusal = deployment.run_command(STANDBY, "token", "create", "other", "--scope=admin", expected_code=1)
    assert "the active one is at" in refusal.stderr

    def assert_refused(node):
        deployment.wait_for_ready(node)
        assert [get_token_status(deployment, node, token) for token in revoked_tokens] == [401, 401]
        assert [get_token_status(deployment, node, token) for token in valid_tokens] == [200, 200]
        for name in (first, host, "revoked", "withdrawn", "replaced"):
            expected = "(used_invitation)" if name in (first, host) else "(withdrawn_invitation)"
            assert expected in deployment.join_clinic("copy", invitations[name], expected_code=1).stderr
        clinic, former = (
            load_node_config(deployment.get_config_file(name)) for name in ("revoked", former_host)
        )
        for credentials in (clinic.credentials, former.witness):
            with pytest.raises(RefusalError, match="is revoked"):
                EnrolmentClient(clinic.enrolment_addresses, create_node_context(credentials)).fetch_network()

    assert_refused(COORDINATOR)
    deployment.kill_node(COORDINATOR)
    assert_refused(STANDBY)
    deployment.kill_node(STANDBY)
    deployment.start_coordinator(STANDBY)
    assert_refused(STANDBY)
    deployment.kill_node(STANDBY)
    # The revoked witness still runs, and this coordinator has no copy of the ledger that would refuse it.
    restore_backup(deployment, backup)
    assert get_token_status(deployment, COORDINATOR, revoked_tokens[0]) in (401, 503)
    assert_refused(COORDINATOR)


@pytest.mark.long_fault
def test_a_founding_token_reused_at_an_early_snapshot_obtains_only_revoked_keys(deployment, tmp_path):
    assert {path.name for path in (tmp_path / COORDINATOR).rglob("*.key")} == {"ca.key", "coordinator.key"}
    names = deployment.clinic_names[:3]
    tokens = deployment.invite_clinics(*(f"--witness=witness-{i}={name}" for i, name in enumerate(names, 1)))
    deployment.create_standby()
    copy_offline_invitations(deployment, tmp_path / STANDBY)
    deployment.start_coordinator()
    for name in names:
        deployment.join_clinic(name, tokens[name])
        deployment.start_node(name)
    deployment.wait_for_ready(COORDINATOR)
    wait_until(lambda: len(deployment.read_ledger("node_enrolled")) == 6)
    deployment.stop_node(names[2])
    deployment.stop_node(COORDINATOR)

    deployment.start_coordinator(STANDBY)
    deployment.join_clinic("copy", tokens[names[0]])
    assert list_keys(tmp_path / "copy").isdisjoint(list_keys(tmp_path / names[0]))
    deployment.stop_node(STANDBY)

    # The machine with that `join` never becomes active.
    deployment.start_coordinator()
    deployment.start_node(names[2])
    wait_for_witnesses(deployment)
    deployment.start_node("copy")
    wait_until(lambda: f"has not enrolled this key of {names[0]}" in deployment.read_log("copy"))
    start_standby(deployment, STANDBY)
    wait_until(lambda: list_revoked_keys(deployment) == list_keys(tmp_path / "copy"))
    wait_for_witnesses(deployment)


@pytest.mark.long_fault
def test_witnesses_move_repeatedly_but_never_lose_the_majority(deployment, tmp_path):
    deployment.start_founders(3)
    first, second, third, fourth = deployment.clinic_names
    wait_for_witnesses(deployment)
    deployment.stop_node(second)
    refusal = deployment.run_command(COORDINATOR, "revoke", "witness-3", expected_code=1).stderr
    assert "first start witness-2" in refusal
    token = deployment.invite_clinics(f"--witness=witness-3={fourth}", "--replace")[fourth]
    assert "first start witness-2" in deployment.join_clinic(fourth, token, expected_code=1).stderr
    assert not list_revoked_keys(deployment)
    deployment.start_node(second)
    wait_for_witnesses(deployment)

    move_witness(deployment, "witness-3", fourth)
    token = deployment.invite_clinics(f"--witness=witness-2={first}", "--replace")[first]
    assert "hosts witness-1" in deployment.join_clinic(first, token, expected_code=1).stderr
    # The former host of witness-3 has also deleted the export that it once supplied.
    config_file = deployment.get_config_file(third)
    config_file.write_text(f'initial_model_file = "deleted.safetensors"\n{config_file.read_text()}')
    deployment.run_command(COORDINATOR, "revoke", "witness-2")
    refusal = deployment.run_command(COORDINATOR, "revoke", "witness-1", expected_code=1).stderr
    assert "first invite a host for witness-2" in refusal
    deployment.join_clinic(third, deployment.invite_clinics(f"--witness=witness-2={third}")[third])
    config_file.write_text(config_file.read_text().partition("\n")[2])
    move_witness(deployment, "witness-2", third)


@pytest.mark.long_fault
def test_an_offline_revocation_covers_a_token_that_only_the_ledger_has(deployment):
    deployment.start_founders(3)
    backup = create_backup(deployment, "backup")
    revoked_token, valid_token = (create_token(deployment, name) for name in ("leaked", "kept"))
    deployment.stop_node(COORDINATOR)
    shutil.rmtree(deployment.directory / COORDINATOR)
    shutil.copytree(backup, deployment.directory / COORDINATOR)
    refusal = deployment.run_command(COORDINATOR, "token", "revoke", "leaked", expected_code=1).stderr
    assert "has not confirmed" in refusal
    deployment.start_coordinator()
    deployment.wait_for_ready(COORDINATOR)
    wait_until(lambda: deployment.read_ledger("token_revoked"))
    assert get_token_status(deployment, COORDINATOR, revoked_token) == 401
    assert get_token_status(deployment, COORDINATOR, valid_token) == 200


def test_idle_connections_do_not_block_enrolment(deployment):
    deployment.start_coordinator()
    token = deployment.invite_clinics("--witness=witness-1=north")["north"]
    address = deployment.coordinator_host, deployment.enrolment_port
    with contextlib.ExitStack() as cleanup:
        for _ in range(300):
            cleanup.enter_context(socket.create_connection(address))
        assert "Enrolled north" in deployment.join_clinic("north", token).stdout
