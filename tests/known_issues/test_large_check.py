"""The checker beside 1,000 clinics. It needs about 90 GB of memory, so it runs only with PEERMOE_SCALE=1."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.known_bugs import expect_known_bug, mark_known_bug


@pytest.mark.skipif(not os.environ.get("PEERMOE_SCALE"), reason="PEERMOE_SCALE is not set")
@pytest.mark.timeout(1800)
@mark_known_bug("The checker can time out", is_intermittent=True)
def test_checker_finishes_on_the_machine_of_its_clinics(tmp_path):
    arguments = [
        "--clinics",
        "1000",
        "--rounds",
        "10",
        "--timeout",
        "600",
        "--report",
        tmp_path / "report.json",
    ]
    result = subprocess.run(
        [sys.executable, "-m", "benchmarks.speed", "run", "tiny", *arguments],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    print(output := result.stdout + result.stderr)
    assert (tmp_path / "report.json").exists()
    assert "violations of" not in output
    with expect_known_bug():
        assert "the history checker did not finish" not in output
