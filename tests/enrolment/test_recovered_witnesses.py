"""A replacement must not vote in a recovery, which would then start without the last copy of a record."""

import shutil

import pytest

from tests.enrolment.test_credentials import create_backup, create_token, get_token_status, restore_backup
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import SMALL_MODEL, Deployment


def wait_for_all_witnesses(deployment):
    deployment.wait_for_json(COORDINATOR, "/v1/status", lambda body: len(body["connected_witnesses"]) == 5)


def assign_witness(deployment, witness, host, *options):
    deployment.join_clinic(host, deployment.invite_clinics(f"--witness={witness}={host}", *options)[host])
    if host in deployment.processes:
        deployment.stop_node(host)
    deployment.start_node(host)


@pytest.mark.long_fault
@pytest.mark.parametrize("replacement", ["former host", "founding token"])
def test_recovery_with_a_replacement_and_an_old_disk_waits_for_the_last_copy(tmp_path, replacement):
    with Deployment(tmp_path, "--witnesses", 5, "--round-interval", 3, *SMALL_MODEL) as deployment:
        backup = create_backup(deployment, "early-backup")
        deployment.start_founders(5)
        holder, lost_host, rewound_host, *lagging_hosts, new_host = deployment.clinic_names
        wait_for_all_witnesses(deployment)
        options = []
        if replacement == "former host":
            deployment.run_command(COORDINATOR, "revoke", "witness-2")
            assign_witness(deployment, "witness-2", new_host)
            wait_for_all_witnesses(deployment)
            lost_host, new_host, options = new_host, lost_host, ["--recover"]
            backup = create_backup(deployment, "backup")
        token = create_token(deployment, "leaked")
        deployment.stop_node(rewound_host)
        state_directory = tmp_path / rewound_host / "state"
        old_disk = shutil.copytree(state_directory, tmp_path / "old-disk")
        deployment.start_node(rewound_host)
        deployment.wait_for_ready(rewound_host)
        wait_for_all_witnesses(deployment)
        for name in lagging_hosts:
            deployment.kill_node(name)
        deployment.wait_for_ready(COORDINATOR)
        deployment.run_command(COORDINATOR, "token", "revoke", "leaked")

        for name in (COORDINATOR, holder, lost_host, rewound_host):
            deployment.kill_node(name)
        shutil.rmtree(state_directory)
        old_disk.rename(state_directory)
        restore_backup(deployment, backup)
        for name in (rewound_host, *lagging_hosts):
            deployment.start_node(name)
        assign_witness(deployment, "witness-2", new_host, *options)

        def is_decided():
            response = deployment.send_request(COORDINATOR, "GET", "/v1/status")
            if replacement == "founding token":
                return response.status == 200 or "no valid `join`" in response.parse_json()["message"]
            return response.status == 200 or "empty disk (witness-2)" in response.parse_json()["message"]

        wait_until(is_decided)
        deployment.start_node(holder)
        deployment.wait_for_ready(COORDINATOR)
        assert get_token_status(deployment, COORDINATOR, token) == 401


def test_member_takes_over_a_witness_with_labels_that_the_restored_coordinator_does_not_know(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, "--round-interval", 3600, clinic_count=4) as deployment:
        deployment.start_founders(3)
        *_, lost_host, new_host = deployment.clinic_names
        deployment.join_clinic(new_host, deployment.invite_clinics(new_host)[new_host])
        backup = create_backup(deployment, "backup")
        # As after `model replace --labels`, which only the witnesses' ledger records.
        (tmp_path / "data" / new_host / "new.csv").write_text("text,label\n" + "fever,direct\n" * 500)
        for name in (COORDINATOR, lost_host):
            deployment.kill_node(name)
        restore_backup(deployment, backup)
        assign_witness(deployment, "witness-3", new_host, "--recover")
        deployment.wait_for_ready(COORDINATOR)
