"""Emulated links give lower bounds on time, which hold however slow the machine is."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.skipif(not os.access("/dev/net/tun", os.R_OK | os.W_OK), reason="needs /dev/net/tun")
def test_star_is_correct_and_no_faster_than_its_links():
    arguments = "--clinics 8 --runs 1 --model synthetic --expert-size 64KiB --server-mbps 40"
    command = [sys.executable, "-m", "benchmarks.star", *arguments.split()]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    bound_s = float(re.search(r"([\d.]+) s without headers", output)[1])
    assert 0.4 < bound_s <= float(re.search(r"is correct; .* all current p99 ([\d.]+) s", output)[1])
