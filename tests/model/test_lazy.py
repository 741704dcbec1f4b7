import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from peermoe.model import kernels


def test_concurrent_first_uses_get_one_packed_matrix(monkeypatch):
    def pack_matrix(*_):
        # Both threads arrive here only without a lock.
        with contextlib.suppress(threading.BrokenBarrierError):
            barrier.wait(0.5)
        return object()

    barrier, matrix = threading.Barrier(2), kernels.PackedMatrix(np.zeros((32, 32), np.float32))
    monkeypatch.setattr(kernels, "_pack_matrix", pack_matrix)
    # A `functools.cached_property` then behaves on Python 3.11 as on later versions.
    monkeypatch.setattr(kernels.PackedMatrix.packed, "lock", contextlib.nullcontext(), raising=False)
    with ThreadPoolExecutor(2) as executor:
        first, second = executor.map(lambda _: matrix.packed, range(2))
    assert first is second is matrix.packed
