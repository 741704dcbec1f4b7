"""Shields bit-reproducible arithmetic from a thread's floating-point mode."""

import contextlib
import ctypes
from collections.abc import Iterator

# PyDLL keeps the GIL, whose release would cost more than these calls.
_LIBC = ctypes.PyDLL(None)
# FE_DFL_ENV in glibc and musl, on every architecture.
_DEFAULT_ENVIRONMENT = ctypes.c_void_p(-1)
# At least sizeof(fenv_t).
_ENVIRONMENT_BYTES = 64


@contextlib.contextmanager
def use_default_float_environment() -> Iterator[None]:
    """Round to nearest and keep subnormals.

    `torch.set_flush_denormal`, or loading a library built with -ffast-math, turns on flush-to-zero.
    """
    saved = ctypes.create_string_buffer(_ENVIRONMENT_BYTES)
    _LIBC.fegetenv(saved)
    _LIBC.fesetenv(_DEFAULT_ENVIRONMENT)
    try:
        yield
    finally:
        _LIBC.fesetenv(saved)
