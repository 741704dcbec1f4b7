"""Damages files in place, as a disk does, so that open descriptors and mappings see the change."""

import os
import resource
from contextlib import contextmanager


def flip_bit(path, offset, bit_index=0):
    with path.open("r+b", buffering=0) as file:
        (value,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([value ^ 1 << bit_index]), offset)


@contextmanager
def fail_writes(pid):
    """Every write to a file fails with EFBIG, as it would with ENOSPC."""
    _, hard_limit = limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, hard_limit))
    try:
        yield
    finally:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
