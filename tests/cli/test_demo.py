import os
import re

import pytest

from tests.support.commands import run_peermoe


def test_the_demo_beats_local_only_training_and_cleans_up(tmp_path):
    output = run_peermoe(
        "demo", "--clinics", 10, "--rounds", 8, env={**os.environ, "TMPDIR": str(tmp_path)}
    ).stdout
    assert "10 clinics (5 outbound-only)" in output
    local_only, federated = map(float, re.search(r"All 10 clinics +([\d.]+)% +([\d.]+)%", output).groups())
    assert federated > local_only + 5
    assert list(tmp_path.iterdir()) == []


@pytest.mark.skipif(not os.access("/dev/net/tun", os.R_OK | os.W_OK), reason="needs /dev/net/tun")
def test_the_benchmark_prints_the_round_time_last(tmp_path):
    arguments = (
        "--clinics",
        6,
        "--rounds",
        2,
        "--emulate-links",
        "--latency-ms",
        "20:40",
        "--state-parent",
        tmp_path,
    )
    lines = run_peermoe("benchmark", "round", *arguments).stdout.splitlines()
    assert "inclusion: mean 100.00%, worst 100.00%" in lines
    assert float(re.fullmatch(r"ratio to bound: (.+)", lines[-2])[1]) > 1
    assert re.fullmatch(r"round time p99: median [\d.]+ s, worst [\d.]+ s", lines[-1])
    assert list(tmp_path.iterdir()) == []
