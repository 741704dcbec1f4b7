import pytest


def mark_exhaustive(cases, *, excluding):
    """Return `cases` for `parametrize`. `make test` runs only those in `excluding`."""
    assert set(excluding) <= set(cases), f"{excluding} are not all among {cases}"
    return [
        pytest.param(
            *(case if isinstance(case, tuple) else [case]),
            marks=() if case in excluding else pytest.mark.exhaustive,
        )
        for case in cases
    ]
