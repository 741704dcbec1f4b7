"""Tokens and invitations that the second 0.1.0 release issued."""

import pytest

from tests.enrolment.test_credentials import create_token, get_token_status, start_standby, wait_for_witnesses
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import SMALL_MODEL, STANDBY, Deployment


@pytest.mark.long_fault
def test_released_tokens_and_founding_invitations_keep_working(extract_commit, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(extract_commit("5fe5481") / "src"))
    with Deployment(
        tmp_path, "--witnesses", 3, "--round-interval", 3, *SMALL_MODEL, clinic_count=3
    ) as deployment:
        names = deployment.clinic_names
        kept, revoked = (create_token(deployment, name) for name in ("kept", "revoked"))
        invitations = deployment.invite_clinics(
            *(f"--witness=witness-{number}={name}" for number, name in enumerate(names, 1))
        )
        deployment.start_coordinator()
        deployment.join_clinic(names[0], invitations[names[0]])
        deployment.stop_node(COORDINATOR)
        deployment.create_standby()
        assert len(list(tmp_path.glob(f"{STANDBY}/witnesses/*.key"))) == 3
        monkeypatch.undo()

        deployment.start_coordinator()
        for name in names[1:]:
            deployment.join_clinic(name, invitations[name])
        for name in names:
            deployment.start_node(name)
        wait_for_witnesses(deployment)
        deployment.run_command(COORDINATOR, "token", "revoke", "revoked")
        start_standby(deployment, STANDBY)
        wait_until(lambda: not list(tmp_path.glob("*/witnesses/*.key")))
        deployment.kill_node(COORDINATOR)
        wait_for_witnesses(deployment, STANDBY)
        assert [get_token_status(deployment, STANDBY, token) for token in (kept, revoked)] == [200, 401]
        deployment.wait_for_json(STANDBY, "/v1/status", lambda status: status["live_clinic_count"] == 3)


@pytest.mark.long_fault
def test_nothing_that_release_0_2_revoked_comes_back(extract_commit, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(extract_commit("033d81e") / "src"))
    with Deployment(
        tmp_path, "--witnesses", 3, "--round-interval", 3, *SMALL_MODEL, clinic_count=3
    ) as deployment:
        clinic, *_, lost_host = deployment.clinic_names
        invitations = deployment.start_founders(3)
        deployment.wait_for_ready(clinic)
        invitations |= deployment.invite_clinics("pending", "withdrawn", "offline")
        tokens = {
            (node, name): deployment.run_command(
                node, "token", "create", name, "--scope=admin"
            ).stdout.strip()
            for node in (COORDINATOR, clinic)
            for name in ("kept", "revoked", "offline")
        }
        backups = {path: path.read_bytes() for path in tmp_path.glob("*/api.token.scoped.json")}
        deployment.run_command(COORDINATOR, "revoke", "withdrawn")
        for node in (COORDINATOR, clinic):
            deployment.run_command(node, "token", "revoke", "revoked")
        for name in list(deployment.processes):
            deployment.stop_node(name)
        for path, content in backups.items():
            path.write_bytes(content)
        # Only the files have these revocations, and the recovery of witness-3.
        for node in (COORDINATOR, clinic):
            deployment.run_command(node, "token", "revoke", "offline", expected_code=1)
        deployment.run_command(COORDINATOR, "revoke", "offline", expected_code=1)
        deployment.start_coordinator()
        deployment.join_clinic(
            "north", deployment.invite_clinics("--witness=witness-3=north", "--recover")["north"]
        )
        deployment.stop_node(COORDINATOR)
        monkeypatch.undo()

        deployment.start_coordinator()
        for name in (*deployment.clinic_names[:2], "north"):
            deployment.start_node(name)
        wait_for_witnesses(deployment)
        deployment.wait_for_ready(clinic)
        for (node, name), token in tokens.items():
            assert get_token_status(deployment, node, token, "/metrics") == (200 if name == "kept" else 401)
        for name, code in (("withdrawn", "withdrawn"), ("offline", "withdrawn"), (lost_host, "used")):
            refusal = deployment.join_clinic("copy", invitations[name], expected_code=1).stderr
            assert f"({code}_invitation)" in refusal
        deployment.join_clinic("pending", invitations["pending"])
        assert [record["name"] for record in deployment.read_ledger("node_revoked")] == ["witness-3"]
        assert not [*tmp_path.glob("*/witnesses/*"), *tmp_path.glob("*/invitation-cutoffs.json")]
