from tests.support.commands import run_peermoe
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A coordinator's key cannot be rotated")
def test_rotation_of_a_coordinators_key_needs_only_a_running_coordinator(tmp_path):
    run_peermoe("init", "--directory", tmp_path / "network", "--host", "127.0.0.1")
    result = run_peermoe("rotate-key", "--config", tmp_path / "network" / "coordinator.toml", expected_code=2)
    with expect_known_bug():
        assert "cannot be rotated" not in result.stderr
