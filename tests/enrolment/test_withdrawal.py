"""Withdrawal of unused invitations, on real processes."""

from peermoe.enrolment.invitation import decode_token
from peermoe.ledger.stored_copy import read_stored_state
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import SMALL_MODEL, STANDBY, Deployment


def assert_withdrawn(deployment, token):
    assert "(withdrawn_invitation)" in deployment.join_clinic("refused", token, expected_code=1).stderr
    assert not (deployment.directory / "refused").exists()


def test_revoke_and_a_new_invitation_void_a_token_also_on_a_standby(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=3) as deployment:
        deployment.create_standby()

        # A founding token hands over a witness's key, and can leak before the ledger runs.
        deployment.start_coordinator()
        tokens = deployment.invite_clinics("--witness=witness-1=north", "--witness=witness-2=south")
        result = deployment.run_command(COORDINATOR, "revoke", "north", expected_code=1)
        assert "invitations of north, on this machine only" in result.stdout
        assert "no key was revoked: waiting for 3 of 3 witnesses" in result.stderr
        assert_withdrawn(deployment, tokens["north"])
        deployment.invite_clinics("--witness=witness-2=east")
        assert_withdrawn(deployment, tokens["south"])
        deployment.kill_node(COORDINATOR)

        deployment.start_founders(3)
        tokens |= deployment.invite_clinics("revoked", "replaced", "unchanged", "late")
        replacement = deployment.invite_clinics("replaced")["replaced"]
        # A mistyped name fails the command, but does not keep the other names valid.
        result = deployment.run_command(COORDINATOR, "revoke", "mistyped", "revoked", expected_code=1)
        assert result.stdout == "Withdrew the unused invitations of revoked.\n"
        assert "named 'mistyped'" in result.stderr

        # The standby's directory predates every invitation, so it has only the ledger's records.
        deployment.kill_node(COORDINATOR)
        deployment.start_coordinator(STANDBY)
        deployment.wait_for_ready(STANDBY)
        for name in ("north", "south", "revoked", "replaced"):
            assert_withdrawn(deployment, tokens[name])
        deployment.run_command(STANDBY, "revoke", "late")
        assert_withdrawn(deployment, tokens["late"])

        valid_tokens = {"replaced": replacement, "unchanged": tokens["unchanged"]}
        valid_tokens |= deployment.invite_clinics("revoked", coordinator=STANDBY)
        for name, token in valid_tokens.items():
            assert f"Enrolled {name}." in deployment.join_clinic(name, token).stdout


def test_standby_refuses_withdrawn_witness_tokens_while_no_coordinator_is_active(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=3) as deployment:
        # Before the ledger has run, the standby knows of neither the invitation nor its withdrawal.
        deployment.create_standby()
        token = deployment.invite_clinics("--witness=witness-1=north")["north"]
        deployment.run_command(COORDINATOR, "revoke", "north", expected_code=1)
        deployment.start_coordinator(STANDBY)
        assert (
            "only on the machine that issued it"
            in deployment.join_clinic("north", token, expected_code=1).stderr
        )
        assert not list((tmp_path / "north").rglob("witness*.crt"))
        deployment.kill_node(STANDBY)

        deployment.start_founders(3)
        deployment.start_coordinator(STANDBY)
        tokens = deployment.invite_clinics("--witness=witness-1=south", "--recover", coordinator=STANDBY)
        deployment.invite_clinics("south")
        deployment.run_command(COORDINATOR, "revoke", "south")
        identifier = decode_token(tokens["south"]).identifier
        wait_until(
            lambda: (
                (state := read_stored_state(tmp_path / STANDBY / "state"))
                and identifier in state.invitations.withdrawn
            )
        )
        for name in [STANDBY, COORDINATOR, *deployment.clinic_names]:
            deployment.kill_node(name)
        deployment.start_coordinator(STANDBY)
        assert_withdrawn(deployment, tokens["south"])
