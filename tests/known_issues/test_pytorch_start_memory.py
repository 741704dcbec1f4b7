"""`create_module` builds all 64 experts of 20 MB, although a clinic trains eight."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.known_bugs import expect_known_bug, mark_known_bug

MAX_PEAK_BYTES = 1.5e9
# `ru_maxrss` would include the peak of the parent process.
SCRIPT = """
from benchmarks.full_rank_model import create_sparse_model
create_sparse_model(["1", "2"]).create_trainer("clinic")
print(next(line.split()[1] for line in open("/proc/self/status") if line.startswith("VmHWM")))
"""


@pytest.mark.exhaustive
@mark_known_bug("A large custom model starts with 1.7 GB, and folds inside the round")
def test_trainer_of_a_large_pytorch_model_starts_within_the_memory_target():
    pytest.importorskip("torch")
    peak_kib = int(subprocess.check_output([sys.executable, "-c", SCRIPT], cwd=Path(__file__).parents[2]))
    with expect_known_bug():
        assert 1024 * peak_kib < MAX_PEAK_BYTES
