"""Gives PyTorch's process-wide generator to one thread at a time."""

import contextlib
import threading
from collections.abc import Iterator

import torch

_generator_lock = threading.Lock()
# A waiting thread holds this, so the owner cannot take `_generator_lock` again before it.
_queue_lock = threading.Lock()


def _acquire_generator() -> None:
    with _queue_lock:
        _generator_lock.acquire()


class SeededGenerator:
    """Within this context, random numbers depend only on `seed`. It is not reentrant."""

    def __init__(self, seed: int) -> None:
        self._state = torch.Generator().manual_seed(seed).get_state()

    def __enter__(self) -> "SeededGenerator":
        _acquire_generator()
        self._swap_state()
        return self

    def __exit__(self, *_: object) -> None:
        self._swap_state()
        _generator_lock.release()

    @contextlib.contextmanager
    def release_generator(self) -> Iterator[None]:
        """Let other threads use the generator, and then continue the sequence."""
        self.__exit__()
        try:
            yield
        finally:
            self.__enter__()

    def _swap_state(self) -> None:
        state, self._state = self._state, torch.get_rng_state()
        torch.set_rng_state(state)
