"""Runs one cluster on several machines. See docs/multi-machine.md."""

import sys

from benchmarks.multi_machine.commands import app
from peermoe.testing.cluster.exit_codes import run_for_exit_code

if __name__ == "__main__":
    sys.exit(run_for_exit_code(app))
