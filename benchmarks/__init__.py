"""Benchmarks, each run with `python -m`. See docs/performance.md and docs/quality.md."""

import os

# As in the `peermoe` command: one BLAS thread per process. NumPy reads these when it loads.
os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
