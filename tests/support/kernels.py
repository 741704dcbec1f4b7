"""Runs a test with each library of the kernels that the processor supports."""

import pytest

from peermoe.model import kernels


@pytest.fixture(params=["avx2", "avx512"])
def instruction_set(request, monkeypatch):
    if (kernels.find_instruction_set() or "") < request.param:
        pytest.skip(f"the processor lacks {request.param}")
    monkeypatch.setattr(kernels, "find_instruction_set", lambda: request.param)
    kernels._load_library.cache_clear()
    yield request.param
    kernels._load_library.cache_clear()
