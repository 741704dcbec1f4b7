"""The units in deploy/, checked against the command line and against systemd's parser."""

import configparser
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.commands import run_peermoe

UNIT_DIRECTORY = Path(__file__).parents[2] / "deploy"
PROGRAM = "/opt/peermoe/bin/peermoe"


@pytest.mark.parametrize("role", ["clinic", "coordinator"])
def test_a_failing_node_is_restarted_without_a_limit(tmp_path, role):
    unit = configparser.ConfigParser()
    unit.read(UNIT_DIRECTORY / f"peermoe-{role}.service")
    service = unit["Service"]
    program, *arguments, _ = service["ExecStart"].split()
    assert program == PROGRAM
    assert "missing.toml" in run_peermoe(*arguments, tmp_path / "missing.toml", expected_code=2).stderr
    assert (service["Restart"], unit["Unit"]["StartLimitIntervalSec"]) == ("on-failure", "0")


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd-analyze")
@pytest.mark.parametrize("role", ["clinic", "coordinator"])
def test_systemd_accepts_the_unit(tmp_path, role):
    path = tmp_path / f"peermoe-{role}.service"
    path.write_text((UNIT_DIRECTORY / path.name).read_text().replace(PROGRAM, sys.executable))
    result = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert path.name not in result.stderr
