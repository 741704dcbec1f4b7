"""Shaped links give lower bounds on time, which hold however slow the machine is."""

import asyncio
import re
import subprocess
import sys
import time
from pathlib import Path

import pytest

from benchmarks import star
from benchmarks.paced_relay import open_relay
from peermoe.data.links import Link


@pytest.mark.parametrize(
    ("module", "arguments"),
    [("star", "--expert-size 256KiB --server-mbps 40"), ("fan_out", "--holder-mbps 10")],
)
def test_comparison_is_correct_and_no_faster_than_its_links(module, arguments):
    command = [sys.executable, "-m", f"benchmarks.{module}", "--clinics=8", "--runs=1", "--link-scale=1"]
    output = subprocess.check_output([*command, *arguments.split()], cwd=Path(__file__).parents[2], text=True)
    bound_s = float(re.search(r"([\d.]+) s without headers", output)[1])
    assert 0.4 < bound_s <= float(re.search(r"is correct; .* median ([\d.]+) s", output)[1])


def test_stripes_cover_every_expert_once_and_fit_the_priority_byte():
    workload = star.create_workload([f"clinic-{index:04d}" for index in range(1000)], 1_000_000, seed=0)
    assert sum(map(len, workload.cohorts.values())) == 8000
    assert max(workload.stripes) <= 255
    for expert in workload.cohorts:
        stripes = [stripe for stripe in workload.stripes.values() if stripe.expert == expert]
        assert [0, *(stripe.stop for stripe in stripes)] == [*(stripe.start for stripe in stripes), 250_000]


@pytest.mark.parametrize("slow_stage", range(4))
async def test_relay_keeps_the_bytes_and_applies_each_of_the_four_rates(slow_stage):
    payload = bytes(range(256)) * 2000
    rates = [20 if stage == slow_stage else 10_000 for stage in range(4)]

    async def echo_payload(reader, writer):
        writer.write(await reader.readexactly(len(payload)))
        writer.close()

    async with await asyncio.start_server(echo_payload, "127.0.0.1", 0) as server:
        server_port = server.sockets[0].getsockname()[1]
        async with open_relay(server_port, Link(*rates[:2], True), [Link(*rates[2:], True)]) as (port,):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            started_at = time.monotonic()
            writer.write(payload)
            assert await reader.read() == payload
            assert time.monotonic() - started_at >= len(payload) / (20 * 125_000)
            writer.close()
