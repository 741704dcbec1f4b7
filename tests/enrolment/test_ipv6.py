from peermoe.cli.node_api import load_node_config
from tests.support.deployment import SMALL_MODEL, Deployment


def test_clinic_enrols_and_is_probed_over_ipv6(tmp_path):
    with Deployment(
        tmp_path, *SMALL_MODEL, "--witnesses", 3, "--round-interval", 0, clinic_count=3, host="::1"
    ) as deployment:
        deployment.start_founders(3)
        name = deployment.clinic_names[0]
        config = load_node_config(deployment.get_config_file(name))
        assert config.coordinator_addresses[0] == f"[::1]:{deployment.port}"
        assert "the coordinator reached ::1" in deployment.run_command(name, "doctor").stdout
        deployment.wait_for_round(2)
        assert deployment.read_ledger("contribution_saved")
