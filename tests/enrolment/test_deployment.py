"""Networks set up with `init`, `invite` and `join`, on real processes."""

import csv
import socket
import stat
import time
from types import SimpleNamespace

import pytest
import typer

from peermoe.cli import doctor
from peermoe.cli.node_api import load_node_config
from peermoe.config import split_address
from peermoe.enrolment.authority import load_authority, load_certificate, write_certificate
from peermoe.enrolment.client import (
    EnrolmentClient,
    connect_coordinator,
    create_node_context,
    create_pinned_context,
)
from peermoe.enrolment.invitation import decode_token
from peermoe.enrolment.messages import IssuedCertificate, NetworkDescription, NetworkQuery
from peermoe.errors import RefusalError
from peermoe.transport.tls import load_identity
from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe, wait_until
from tests.support.deployment import SMALL_MODEL, STANDBY, Deployment


def wait_for_merges(deployment, coordinator, *authors):
    """Wait until a contribution that each of `authors` saves from now on is merged."""
    start = deployment.wait_for_ready(coordinator)["sequence"]

    def has_merges():
        records = deployment.read_ledger(coordinator=coordinator, after=start)
        merged = {item["contribution_id"] for record in records for item in record.get("contributions", ())}
        return set(authors) <= {
            record["clinic"] for record in records if record.get("contribution_id") in merged
        }

    wait_until(has_merges, 120)


def test_a_network_survives_revocation_replacements_and_departure(tmp_path):
    with Deployment(tmp_path, "--round-interval", 1, *SMALL_MODEL, clinic_count=7) as deployment:
        *founders, outbound, new_clinic = deployment.clinic_names
        tokens = deployment.start_founders(5)
        tokens |= deployment.invite_clinics(outbound)
        deployment.join_clinic(outbound, tokens[outbound], inbound=False)
        deployment.start_node(outbound)
        wait_for_merges(deployment, COORDINATOR, *founders, outbound)
        assert stat.S_IMODE((tmp_path / outbound / "clinic.key").stat().st_mode) == 0o600
        wait_until(lambda: not list((tmp_path / COORDINATOR / "witnesses").glob("*.key")))
        deployment.create_standby()

        # A stolen machine, which keeps running: its clinic and its witness are revoked.
        stolen = founders.pop()
        assert (
            "only the coordinator's operator"
            in deployment.run_command(outbound, "revoke", stolen, expected_code=2).stderr
        )
        assert "'nobody'" in deployment.run_command(COORDINATOR, "revoke", "nobody", expected_code=1).stderr
        deployment.run_command(COORDINATOR, "revoke", stolen, "witness-5")
        deployment.wait_for_json(
            COORDINATOR,
            "/v1/fleet",
            lambda fleet: (
                fleet["lineages"] and not any(stolen in item["holders"] for item in fleet["lineages"])
            ),
        )
        deployment.join_clinic(
            new_clinic, deployment.invite_clinics(f"--witness=witness-5={new_clinic}")[new_clinic]
        )
        deployment.start_node(new_clinic)
        wait_for_merges(deployment, COORDINATOR, new_clinic)

        # The coordinator's machine is lost, and the standby starts without any state.
        records = deployment.read_ledger()
        deployment.kill_node(COORDINATOR)
        deployment.start_coordinator(STANDBY)
        deployment.wait_for_ready(STANDBY)
        wait_until(lambda: deployment.read_ledger(coordinator=STANDBY)[: len(records)] == records)
        wait_for_merges(deployment, STANDBY, *founders, outbound, new_clinic)
        assert "5 of 5 witnesses connected" in deployment.run_command(STANDBY, "status").stdout
        assert "already used" in deployment.join_clinic("copy", tokens[outbound], expected_code=1).stderr
        deployment.kill_node(stolen)
        deployment.start_node(stolen)
        assert (
            f"the key of {stolen} is revoked"
            in deployment.run_command(stolen, "doctor", expected_code=1).stdout
        )

        deployment.run_command(outbound, "leave")
        wait_for_merges(deployment, STANDBY, *founders, new_clinic)
        records = deployment.read_ledger(coordinator=STANDBY)
        revocations = {record["name"]: record for record in records if record["type"] == "node_revoked"}
        assert revocations.keys() == {stolen, "witness-5", outbound}
        assert revocations[outbound]["retired_contributions"] == []
        for record in records[revocations[stolen]["sequence"] :]:
            assert stolen not in (record.get("clinic"), *record.get("holders", ()))


def test_certificates_renew_while_running_and_a_lost_witness_is_recovered(tmp_path):
    lifetime_s = 30
    arguments = ("--witnesses", 3, "--round-interval", 3, "--certificate-days", lifetime_s / 86400)
    with Deployment(tmp_path, *arguments, *SMALL_MODEL, clinic_count=4) as deployment:
        first, second, lost, new_clinic = deployment.clinic_names
        deployment.start_founders(3)
        paths = list(tmp_path.glob("*/[cw][!a]*.crt"))
        assert len(paths) == 7
        expires_at = max(load_certificate(path).not_valid_after_utc for path in paths)
        wait_until(lambda: time.time() > expires_at.timestamp())
        assert min(load_certificate(path).not_valid_after_utc for path in paths) > expires_at

        # Three witnesses must all answer a starting coordinator, so the ledger stays down without the third.
        deployment.kill_node(lost)
        deployment.kill_node(COORDINATOR)
        deployment.start_coordinator()
        token = deployment.invite_clinics(f"--witness=witness-3={new_clinic}", "--recover")[new_clinic]
        assert (
            "waiting for 3 of 3 witnesses"
            in deployment.run_command(COORDINATOR, "status", expected_code=1).stderr
        )
        deployment.join_clinic(new_clinic, token)
        deployment.start_node(new_clinic)
        # The running clinics make new connections, which only renewed certificates can open.
        wait_for_merges(deployment, COORDINATOR, first, second, new_clinic)
        wait_until(
            lambda: [record["name"] for record in deployment.read_ledger("node_revoked")] == ["witness-3"]
        )


def expire_certificates(deployment, name):
    """Stop the clinic, and leave its files as a long downtime would."""
    deployment.kill_node(name)
    issuer = load_authority(*(deployment.directory / COORDINATOR / file for file in ("ca.crt", "ca.key")))
    for role in ("clinic", "witness"):
        path = deployment.directory / name / f"{role}.crt"
        key = load_certificate(path).public_key()
        write_certificate(path, issuer.issue_certificate(load_identity(path).name, role, key, -0.5))


def test_a_witness_host_joins_again_after_an_expiry_or_a_revocation(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=3) as deployment:

        def join_again(index, *invite_arguments):
            name = deployment.clinic_names[index]
            tokens = deployment.invite_clinics(f"--witness=witness-{index + 1}={name}", *invite_arguments)
            assert "were kept" in deployment.join_clinic(name, tokens[name]).stdout
            deployment.start_node(name)

        def wait_for_all_nodes():
            deployment.wait_for_json(
                COORDINATOR,
                "/v1/status",
                lambda status: status["live_clinic_count"] == len(status["connected_witnesses"]) == 3,
            )

        deployment.start_founders(3)
        first = deployment.clinic_names[0]
        wait_until(lambda: not list((tmp_path / COORDINATOR / "witnesses").glob("*.key")))
        expire_certificates(deployment, first)
        output = deployment.run_command(first, "doctor", expected_code=1).stdout
        assert "witness.crt expired at" in output
        assert "certificate has expired by the coordinator's clock" in output
        join_again(0)
        wait_for_all_nodes()
        assert deployment.read_ledger("node_revoked") == []

        deployment.run_command(COORDINATOR, "revoke", "witness-1")
        deployment.kill_node(first)
        join_again(0)
        wait_for_all_nodes()

        # The coordinator was down for so long that no node could renew, so the ledger cannot start.
        records = deployment.read_ledger()
        deployment.kill_node(COORDINATOR)
        for name in deployment.clinic_names:
            expire_certificates(deployment, name)
        deployment.start_coordinator()
        for index in range(3):
            join_again(index, "--recover")
        wait_for_all_nodes()
        assert deployment.read_ledger()[: len(records)] == records


@pytest.fixture(scope="module")
def idle_deployment(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("deployment"), "--witnesses", 3, *SMALL_MODEL) as deployment:
        deployment.start_founders(3)
        yield deployment


def test_a_roster_of_1200_becomes_distinct_tokens(idle_deployment, tmp_path):
    names = [f"Clinic {index}, Süd" for index in range(1200)]
    rows = "".join(f"{index};{name}\r\n" for index, name in enumerate(names))
    (tmp_path / "roster.csv").write_text(f"Our sites\r\n\r\nNo;Clinic\r\n{rows}", encoding="utf-8-sig")
    arguments = ("invite", "--roster", tmp_path / "roster.csv", "--output", tmp_path / "tokens.csv")
    idle_deployment.run_command(COORDINATOR, *arguments)
    with (tmp_path / "tokens.csv").open(newline="") as file:
        invitations = [decode_token(row["token"]) for row in csv.DictReader(file)]
    assert [invitation.clinic for invitation in invitations] == names
    assert len({invitation.identifier for invitation in invitations}) == 1200
    assert stat.S_IMODE((tmp_path / "tokens.csv").stat().st_mode) == 0o600
    assert "exists" in idle_deployment.run_command(COORDINATOR, *arguments, expected_code=2).stderr
    (tmp_path / "roster.csv").write_text("clinic\nnorth\nsouth\nnorth\n")
    refusal = idle_deployment.run_command(COORDINATOR, *arguments[:3], expected_code=2).stderr
    assert "row 4: the clinic 'north' is already in row 2" in refusal


def test_init_accepts_its_defaults_and_never_replaces_a_network(tmp_path):
    directory = tmp_path / COORDINATOR
    refusal = run_peermoe("init", "--directory", directory, "--host", "0.0.0.0", expected_code=2).stderr
    assert "clinics cannot dial --host 0.0.0.0" in refusal
    run_peermoe("init", "--directory", directory, "--host", "127.0.0.1")
    key = (directory / "ca.key").read_bytes()
    assert (
        "never replaces"
        in run_peermoe("init", "--directory", directory, "--host", "127.0.0.1", expected_code=2).stderr
    )
    assert (directory / "ca.key").read_bytes() == key


def test_a_mismatch_is_refused_by_name_and_does_not_use_the_invitation(idle_deployment):
    name = idle_deployment.clinic_names[3]
    token = idle_deployment.invite_clinics(name)[name]
    for arguments, expected in [
        (("--labels", "low,high"), "the labels are ['low', 'high'], but this network's are ['1',"),
        (("--model", "builtin"), "the model is 'builtin', but this network's is 'synthetic'"),
        (("--label-column", "acuity"), "'acuity'"),
    ]:
        assert expected in idle_deployment.join_clinic(name, token, *arguments, expected_code=2).stderr
    assert "incomplete" in idle_deployment.join_clinic(name, token[:-20], expected_code=1).stderr
    invitation = decode_token(token)
    client = EnrolmentClient(invitation.enrolment_addresses, create_pinned_context(invitation.ca_certificate))
    with pytest.raises(RefusalError, match="the protocol version is 999"):
        client.send_request("/v1/network", NetworkQuery(999, token), NetworkDescription)
    with pytest.raises(RefusalError, match="needs a node's certificate"):
        client.send_request("/v1/renewals", {}, IssuedCertificate)
    assert not (idle_deployment.directory / name).exists()
    assert f"Enrolled {name}." in idle_deployment.join_clinic(name, token).stdout


def test_a_clinic_cannot_act_as_another_or_as_the_operator(idle_deployment):
    first, second = idle_deployment.clinic_names[:2]
    token = idle_deployment.invite_clinics(second)[second]
    assert f"belongs to {first!r}" in idle_deployment.join_clinic(first, token, expected_code=2).stderr
    assert "enrolled with another key" in idle_deployment.join_clinic("other", token, expected_code=1).stderr
    assert idle_deployment.send_request(first, "POST", "/v1/revocations", {"name": second}).status == 404

    # A token is never sent to a clinic, although its certificate comes from the same authority.
    config = load_node_config(idle_deployment.get_config_file(first))
    peer_address = load_node_config(idle_deployment.get_config_file(second)).listen_address
    with pytest.raises(RefusalError, match=f"the clinic '{second}', not a coordinator"):
        EnrolmentClient([peer_address], create_node_context(config.credentials)).fetch_network(token)


def test_doctor_names_a_blocked_port_and_a_bad_export(idle_deployment):
    for name in (COORDINATOR, idle_deployment.clinic_names[0]):
        assert "ok    node: running" in idle_deployment.run_command(name, "doctor").stdout
    name = idle_deployment.clinic_names[4]
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed_port.getsockname()[1]}"
        idle_deployment.join_clinic(name, idle_deployment.invite_clinics(name)[name], "--address", address)
        (idle_deployment.directory / "data" / name / "new.csv").write_text("text,label\nMrs Secret,9\n")
        output = idle_deployment.run_command(name, "doctor", expected_code=1).stdout
    assert f"FAIL  peer port: the coordinator cannot connect to {address}" in output
    assert "new.csv, row 2: unknown label '9'" in output
    assert output.count("FAIL") == 2
    assert "Secret" not in output


@pytest.mark.parametrize(
    ("offset_days", "expected"),
    [
        (0.01, "FAIL  clock: this clock is +86"),
        (80, "renewal is overdue"),
        (91, "expired at"),
        (-2, "not valid yet"),
    ],
)
def test_doctor_names_a_wrong_clock_and_an_expiring_certificate(
    idle_deployment, monkeypatch, capsys, offset_days, expected
):
    monkeypatch.setattr(doctor, "time", SimpleNamespace(time=lambda: time.time() + offset_days * 86400))
    with pytest.raises(typer.Exit):
        doctor.diagnose_node(idle_deployment.get_config_file(idle_deployment.clinic_names[0]))
    assert expected in capsys.readouterr().out


def test_the_listener_frees_and_meters_every_connection(idle_deployment):
    """It uses up the bytes that admit `doctor`, so it is the last test of `idle_deployment`."""
    token = idle_deployment.invite_clinics("late")["late"]
    config = load_node_config(idle_deployment.get_config_file(idle_deployment.clinic_names[0]))
    before = idle_deployment.get_json(COORDINATOR, "/v1/status")["server_bytes"]
    # More than the listener accepts at once: half are not TLS, and half leave after the handshake.
    # Those have no certificate, as for `join`, because the limiter would hold a member's.
    address, context = (
        config.enrolment_addresses[0],
        create_pinned_context(decode_token(token).ca_certificate),
    )
    for _ in range(150):
        with socket.create_connection(split_address(address)) as connection:
            connection.sendall(b"GET / HTTP/1.0\r\n\r\n")
        connect_coordinator(address, context, None).close()
    assert EnrolmentClient([address], context).fetch_network(token).observed_host == "127.0.0.1"
    assert idle_deployment.get_json(COORDINATOR, "/v1/status")["server_bytes"] > before + 150 * 2000
