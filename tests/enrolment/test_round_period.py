"""A clinic that loses its state paces its connections by the period in `clinic.toml`."""

from peermoe.config import ClinicConfig, load_config
from tests.support.deployment import Deployment


def test_join_writes_the_default_deadline(tmp_path):
    with Deployment(tmp_path, "--witnesses", 3, clinic_count=3) as deployment:
        name = deployment.clinic_names[0]
        token = deployment.invite_clinics(f"--witness=witness-1={name}")[name]
        deployment.start_coordinator()
        deployment.join_clinic(name, token)
        config = load_config(deployment.get_config_file(name), ClinicConfig)
    assert 30 < config.round_deadline_s < 32
