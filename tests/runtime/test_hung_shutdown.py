"""SIGTERM ends a node whose last writes hang."""

import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, os, signal, sys, threading
from peermoe.runtime import process

async def hang_in_thread():
    await asyncio.to_thread(threading.Event().wait)

async def hang_at_exit():
    try:
        await asyncio.Event().wait()
    finally:
        threading.Event().wait()

async def start_node(tasks):
    tasks.start_service(globals()[sys.argv[1]]())
    await asyncio.sleep(0)
    os.kill(os.getpid(), signal.SIGTERM)

process._SHUTDOWN_TIMEOUT_S = 0.2
process.run_process(start_node)
"""


@pytest.mark.parametrize("service", ["hang_in_thread", "hang_at_exit"])
def test_node_exits_with_0(service):
    result = subprocess.run([sys.executable, "-c", PROGRAM, service], capture_output=True, timeout=60)
    assert result.returncode == 0, result.stderr
