"""Attributes that are computed at their first use, by one of the threads that share a model."""

import threading
from collections.abc import Callable
from typing import Any, Generic, TypeVar

_Value = TypeVar("_Value")


class LockedProperty(Generic[_Value]):
    """A `functools.cached_property` that computes its value once. That one has no lock from Python 3.12."""

    def __init__(self, compute_value: Callable[[Any], _Value]) -> None:
        self._compute_value, self._name, self._lock = compute_value, compute_value.__name__, threading.RLock()

    def __get__(self, instance: object, owner: type | None = None) -> _Value:
        if instance is None:
            return self  # type: ignore[return-value]
        with self._lock:
            if self._name not in (attributes := vars(instance)):
                attributes[self._name] = self._compute_value(instance)
            value: _Value = attributes[self._name]
            return value
