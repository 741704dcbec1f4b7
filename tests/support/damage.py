"""Damages files in place, as a disk does, so that open descriptors and mappings see the change."""

import os
import resource
from contextlib import contextmanager


def flip_bit(path, offset, bit_index=0):
    with path.open("r+b", buffering=0) as file:
        (value,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([value ^ 1 << bit_index]), offset)


def flip_bits(path, bit_index=0):
    """One bit of a small file, and one in every kilobyte of a database, most of which is free space."""
    size = path.stat().st_size
    for offset in range(1000, size, 1031) if ".sqlite" in path.name else [size // 2][:size]:
        flip_bit(path, offset, bit_index)


def truncate_file(path, bit_index=0):
    os.truncate(path, path.stat().st_size // 2)


@contextmanager
def damage_temporarily(paths, damage_file):
    contents = {path: path.read_bytes() for path in paths}
    try:
        for path in paths:
            damage_file(path)
        yield
    finally:
        for path, content in contents.items():
            path.write_bytes(content)


@contextmanager
def fail_writes(pid):
    """Every write to a file fails with EFBIG, as it would with ENOSPC."""
    _, hard_limit = limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, hard_limit))
    try:
        yield
    finally:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
