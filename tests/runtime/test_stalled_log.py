import subprocess
import sys

SOURCE = """
import logging
from peermoe.runtime.exit_codes import run_and_exit
from peermoe.runtime.process import run_process

async def start_node(tasks):
    for index in range(20_000):
        logging.warning("line %d", index)
    tasks.stop_node()

run_and_exit(lambda: run_process(start_node))
"""


def test_process_runs_and_exits_although_nothing_reads_its_log():
    with subprocess.Popen([sys.executable, "-c", SOURCE], stderr=subprocess.PIPE) as process:
        try:
            assert process.wait(60) == 0
        finally:
            process.kill()
        assert b'"line 0"' in process.stderr.readline()
