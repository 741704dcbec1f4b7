"""Runs one cluster on several machines. See docs/multi-machine.md."""

import os
import sys

if __name__ == "__main__":
    # As in `peermoe`: one BLAS thread per node. NumPy reads these when it loads.
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    from benchmarks.multi_machine.commands import app
    from peermoe.cluster.exit_codes import run_for_exit_code

    sys.exit(run_for_exit_code(app))
