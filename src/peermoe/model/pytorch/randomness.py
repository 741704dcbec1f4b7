"""Gives PyTorch's process-wide generator to one thread at a time, and an evaluation its own."""

import contextlib
import functools
import threading
from collections.abc import Iterator, Sequence
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode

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


class ThreadGenerator(TorchDispatchMode):
    """Gives this thread the numbers of a `SeededGenerator` without its lock, at a cost for each operator."""

    def __init__(self, seed: int) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._generator = torch.Generator().manual_seed(seed)

    def __torch_dispatch__(
        self, func: Any, types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs = kwargs or {}
        # The CPU's attention kernel has the tag, but supports no dropout.
        if torch.Tag.nondeterministic_seeded not in func.tags or "attention" in func.name():
            return func(*args, **kwargs)
        tensors = [argument for argument in args if isinstance(argument, torch.Tensor)]
        device = torch.device(kwargs.get("device") or (tensors[0].device if tensors else "cpu"))
        if device.type != "cpu" or any(isinstance(v, torch.Generator) for v in (*args, *kwargs.values())):
            return func(*args, **kwargs)
        if overload := _find_generator_overload(func):
            return overload(*args, **kwargs | {"generator": self._generator})
        # In PyTorch 2.9 and earlier, `randn_like` and its relatives take no generator, but call what does.
        if func.has_kernel_for_dispatch_key(key := torch._C.DispatchKey.CompositeExplicitAutograd):
            with self:
                return func._op_dk(key, *args, **kwargs)
        with SeededGenerator(self._generator.initial_seed()):
            return func(*args, **kwargs)


@functools.cache
def _find_generator_overload(operator: Any) -> Any:
    """Return the overload that has the arguments of `operator` and a generator, or None."""
    expected = {(item.name, str(item.type)) for item in operator._schema.arguments}
    packet = operator.overloadpacket
    for overload in (getattr(packet, name) for name in packet.overloads()):
        arguments = {(item.name, str(item.type)) for item in overload._schema.arguments}
        if arguments == expected | {("generator", "Optional[Generator]")}:
            return overload
    return None
