"""The units in deploy/, checked against the command line and against systemd's parser."""

import configparser
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from peermoe.testing.cluster.exit_codes import FENCED_EXIT_CODE
from tests.support.commands import run_peermoe

UNIT_DIRECTORY = Path(__file__).parents[2] / "deploy"
PROGRAM = "/opt/peermoe/bin/peermoe"


@pytest.mark.parametrize(("role", "min_delay_s"), [("clinic", 10), ("coordinator", 60)])
def test_a_failing_node_is_restarted_with_a_growing_delay_unless_it_is_fenced(tmp_path, role, min_delay_s):
    unit = configparser.ConfigParser()
    unit.read(UNIT_DIRECTORY / f"peermoe-{role}.service")
    service = unit["Service"]
    program, *arguments, _ = service["ExecStart"].split()
    assert program == PROGRAM
    assert "missing.toml" in run_peermoe(*arguments, tmp_path / "missing.toml", expected_code=2).stderr
    assert (service["Restart"], unit["Unit"]["StartLimitIntervalSec"]) == ("on-failure", "0")
    assert min_delay_s <= service.getint("RestartSec") < service.getint("RestartMaxDelaySec")
    assert service.getint("RestartSteps") > 0
    assert service.getint("RestartPreventExitStatus") == (FENCED_EXIT_CODE if role == "coordinator" else None)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd-analyze")
@pytest.mark.parametrize("role", ["clinic", "coordinator"])
def test_systemd_accepts_the_unit(tmp_path, role):
    path = tmp_path / f"peermoe-{role}.service"
    path.write_text((UNIT_DIRECTORY / path.name).read_text().replace(PROGRAM, sys.executable))
    result = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    # These two keys need systemd 254, and older versions ignore them.
    warnings = [line for line in result.stderr.splitlines() if path.name in line]
    assert all("RestartSteps" in line or "RestartMaxDelaySec" in line for line in warnings), warnings
