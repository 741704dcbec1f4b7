"""`serve --config` does not mistake a damaged file in `served/` for an address that has served nothing."""

import pytest

from tests.enrolment.test_approval import CLINIC, train_rounds, wait_for_predictions
from tests.enrolment.test_served_bounds import deployment, start_replacement, wait_for_shared_head  # noqa: F401
from tests.support.commands import wait_until
from tests.support.damage import damage_temporarily, flip_bits, truncate_file


def find_served_version(deployment, model_file):  # noqa: F811
    """Return the shared version with which `serve` answers, or None if it refuses to start."""
    start_replacement(deployment, model_file)
    process = deployment.processes[CLINIC]
    wait_until(lambda: process.poll() == 2 or deployment.send_request(CLINIC, "GET", "/readyz").status == 200)
    version = None if process.poll() else wait_for_predictions(deployment)["shared_version"]
    deployment.stop_node(CLINIC)
    return version


@pytest.mark.long_fault
def test_damaged_bounds_admit_no_outdated_export(deployment, tmp_path):  # noqa: F811
    old_file, new_file = tmp_path / "old.safetensors", tmp_path / "new.safetensors"
    deployment.run_command(CLINIC, "export", "--output", old_file)
    train_rounds(deployment, 2)
    version = wait_for_shared_head(deployment)
    deployment.stop_node(CLINIC)
    deployment.run_command(CLINIC, "export", "--offline", "--output", new_file)
    directory = deployment.directory / CLINIC / "state" / "served"

    def check_refusals(name):
        for damage_file in (flip_bits, truncate_file):
            with damage_temporarily([directory / name], damage_file):
                assert find_served_version(deployment, old_file) is None, (name, damage_file.__name__)

    check_refusals("v1.bounds")
    # The refusal names the file, whose deletion lets the operator serve again.
    flip_bits(directory / "v1.bounds")
    refusal = deployment.run_command(CLINIC, "serve", "--model-file", new_file, expected_code=2)
    assert f"{directory / 'v1.bounds'} is damaged" in refusal.stderr
    (directory / "v1.bounds").unlink()
    assert find_served_version(deployment, new_file) == version
    check_refusals("v1.replacement")
    # A power failure can leave the file empty, because it is not fsynced.
    (directory / "v1.replacement").write_bytes(b"")
    assert find_served_version(deployment, new_file) == version
