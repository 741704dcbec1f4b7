import os
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.skipif(not os.access("/dev/net/tun", os.R_OK | os.W_OK), reason="needs /dev/net/tun")
def test_no_holder_is_replaced_on_a_slow_uplink_with_a_wrong_configured_rate():
    command = [sys.executable, "-m", "benchmarks.links", "upload", "--mbps", "3", "25", "--runs", "1"]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True, timeout=120)
    assert "1.000 x the bytes uploaded" in output
