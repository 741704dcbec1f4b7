"""A lost machine is replaced on a network of real processes."""

import shutil

import pytest

from tests.enrolment.test_credentials import list_keys, list_revoked_keys, wait_for_witnesses
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import SMALL_MODEL, Deployment


def test_a_replaced_or_revoked_machine_can_keep_its_saved_contributions(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=4) as deployment:
        shutil.rmtree(tmp_path / "data")
        *_, lost, stolen = deployment.clinic_names
        deployment.start_founders(3)
        deployment.join_clinic(stolen, deployment.invite_clinics(stolen)[stolen])
        deployment.start_node(stolen)
        deployment.wait_for_ready(stolen)
        # The next round is an hour away, so both stay unmerged.
        wait_until(lambda: deployment.read_ledger("round_closed"))
        saved_ids = {
            deployment.save_constant_delta(name, index, 1e-3, 10) for index, name in enumerate((lost, stolen))
        }

        deployment.kill_node(lost)
        shutil.rmtree(tmp_path / lost)
        token = deployment.invite_clinics("--replace", f"--witness=witness-3={lost}")[lost]
        deployment.join_clinic(lost, token)
        deployment.start_node(lost)
        deployment.wait_for_json(
            COORDINATOR,
            "/v1/status",
            lambda status: (
                (status["live_clinic_count"], len(status["connected_witnesses"])) == (4, 3)
                and not status["under_replicated_count"]
            ),
        )
        deployment.run_command(COORDINATOR, "revoke", stolen, "--keep-contributions")
        assert [record["name"] for record in deployment.read_ledger("node_revoked")] == [
            lost,
            "witness-3",
            stolen,
        ]

        deployment.kill_node(COORDINATOR)
        config_file = deployment.get_config_file(COORDINATOR)
        config_file.write_text(config_file.read_text().replace("interval_s = 3600", "interval_s = 1"))
        deployment.start_coordinator()
        wait_until(
            lambda: (
                saved_ids
                == {
                    entry["contribution_id"]
                    for record in deployment.read_ledger("version_committed")
                    for entry in record["contributions"]
                }
            )
        )


@pytest.mark.long_fault
def test_a_name_that_is_revoked_and_invited_again_can_contribute(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=4) as deployment:
        shutil.rmtree(tmp_path / "data")
        name = deployment.clinic_names[-1]
        deployment.start_founders(3)

        def join_and_save(value):
            deployment.join_clinic(name, deployment.invite_clinics(name)[name])
            deployment.start_node(name)
            deployment.wait_for_ready(name)
            # The next round is an hour away, so no merge advances the head.
            wait_until(lambda: deployment.read_ledger("round_closed"))
            return deployment.save_constant_delta(name, 0, value, 10)

        assert join_and_save(1e-3) == f"{name}:0:0"
        assert "1 unmerged" in deployment.run_command(COORDINATOR, "revoke", name).stdout
        deployment.kill_node(name)
        shutil.rmtree(tmp_path / name)
        wait_until(lambda: any(item["expert"] == 0 for item in deployment.read_ledger("version_committed")))
        assert join_and_save(2e-3) == f"{name}:0:1"


def test_a_replacement_in_the_same_directory_makes_new_keys(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, *SMALL_MODEL, clinic_count=3) as deployment:
        deployment.start_founders(3)
        wait_for_witnesses(deployment)
        old_keys = list_keys(tmp_path / (name := deployment.clinic_names[2]))
        deployment.join_clinic(
            name, deployment.invite_clinics("--replace", f"--witness=witness-3={name}")[name]
        )
        assert old_keys.isdisjoint(list_keys(tmp_path / name))
        wait_until(lambda: list_revoked_keys(deployment) == old_keys)
        deployment.stop_node(name)
        deployment.start_node(name)
        deployment.wait_for_ready(name)
        wait_for_witnesses(deployment)
