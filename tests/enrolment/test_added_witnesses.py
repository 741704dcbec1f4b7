"""An operator spreads a running network of three witnesses over three domains, and then loses one."""

import shutil

from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe
from tests.support.deployment import SMALL_MODEL, STANDBY, Deployment

DOMAINS = ("north", "south", "west")


def wait_for_rounds(deployment, node):
    number = deployment.wait_for_json(node, "/v1/status", lambda status: "round" in status)["round"]
    deployment.wait_for_json(node, "/v1/status", lambda status: status["round"] >= number + 2)


def test_added_witnesses_let_even_an_empty_standby_take_over_after_the_loss_of_a_domain(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, "--round-interval", 1, *SMALL_MODEL) as deployment:
        deployment.start_founders(3)
        founders, others = deployment.clinic_names[:3], deployment.clinic_names[3:]
        deployment.wait_for_json(COORDINATOR, "/v1/status", lambda status: status["live_clinic_count"] == 3)
        deployment.run_command(COORDINATOR, "domain", "set", " North", *founders[:2])
        deployment.run_command(COORDINATOR, "domain", "set", "south", founders[2])
        refusal = deployment.run_command(COORDINATOR, "domain", "set", "south", "typo", expected_code=1)
        assert "no enrolled clinic is named 'typo'" in refusal.stderr
        report = deployment.run_command(COORDINATOR, "doctor", expected_code=1).stdout
        assert "The loss of the domain north would stop the ledger" in report

        hosts = [f"--witness=witness-{number}={name}" for number, name in enumerate(others, 4)]
        tokens = deployment.invite_clinics(*hosts)
        for name, domain in zip(others, ("south", "west", "west"), strict=True):
            deployment.join_clinic(name, tokens[name], "--domain", domain)
            deployment.start_node(name)
        deployment.wait_for_json(
            COORDINATOR, "/v1/status", lambda status: len(status["connected_witnesses"]) == 6
        )
        deployment.wait_for_json(COORDINATOR, "/v1/fleet", lambda fleet: not fleet["under_replicated"])
        assert (
            "survives the loss of any one of north, south, west"
            in deployment.run_command(COORDINATOR, "doctor").stdout
        )

        # The standby knows only the three founders, of which one is left.
        deployment.create_standby()
        for name in (COORDINATOR, *founders[:2]):
            deployment.kill_node(name)
            shutil.rmtree(tmp_path / name / "state")
        deployment.start_coordinator(STANDBY)
        wait_for_rounds(deployment, STANDBY)
        fleet = deployment.get_json(STANDBY, "/v1/fleet?confirm=false")
        assert fleet["lost"] == []
        assert "No node of the domain north can hold copies" in " ".join(fleet["warnings"])


def test_init_plans_nine_witnesses_in_three_domains(tmp_path):
    command = ("init", "--directory", tmp_path, "--host", "localhost", *SMALL_MODEL)
    domains = [f"--domain={name}" for name in DOMAINS]
    assert "needs at least 3" in run_peermoe(*command, *domains[:2], expected_code=2).stderr
    assert "use 9" in run_peermoe(*command, *domains, "--witnesses", 7, expected_code=2).stderr
    assert "--domain west host: witness-3, witness-6, witness-9." in run_peermoe(*command, *domains).stdout
