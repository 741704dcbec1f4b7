import json
import subprocess
import sys

import pytest

SOURCE = """
import threading
from peermoe.runtime.exit_codes import run_and_exit
from peermoe.runtime.process import run_process
from peermoe.runtime.tasks import Worker

class FailingFinaliser:
    def __del__(self):
        int("finaliser")

async def start_node(tasks):
    {statement}
    tasks.stop_node()

run_and_exit(lambda: run_process(start_node))
"""


@pytest.mark.parametrize(
    ("statement", "expected_text"),
    [
        ("Worker('test').run_function(print)", "was never awaited"),
        ("FailingFinaliser()", "'finaliser'"),
        ("(thread := threading.Thread(target=int, args=['thread'])).start(); thread.join()", "'thread'"),
    ],
    ids=["warning", "finaliser", "thread"],
)
def test_interpreter_messages_are_json_lines(statement, expected_text):
    command = [sys.executable, "-c", SOURCE.format(statement=statement)]
    log = subprocess.run(command, capture_output=True, text=True, check=True, timeout=60).stderr
    (entry,) = map(json.loads, log.splitlines())
    assert expected_text in entry["message"] + entry.get("traceback", "")
