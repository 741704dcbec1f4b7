"""The default soak stays within its growth limit. It takes 7 minutes, so it runs only with PEERMOE_SOAK=1."""

import os
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.skipif(not os.environ.get("PEERMOE_SOAK"), reason="PEERMOE_SOAK is not set")
@pytest.mark.timeout(1800)
def test_resources_level_off_within_500_rounds(tmp_path):
    command = [sys.executable, "-m", "benchmarks.faults.soak", "--output", tmp_path / "soak"]
    output = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True).stdout
    assert "\n0 violations" in output
    assert "largest clinic RSS" in output
    assert "GROWING" not in output
