"""Fixed seeds of the schedules with operator commands. docs/simulation.md has the long sweep."""

import pytest

from tests.deterministic.journalled_bugs import JOURNALLED_BUGS
from tests.deterministic.test_schedules import run_schedules


def test_first_operator_schedules_keep_the_promises():
    (result,) = run_schedules("--operator 3")
    assert not result["failures"], next(iter(result["failures"].values()))
    assert result["counts"]["status_200"] > 0
    assert result["counts"]["latest_predictions"] > 0


def test_first_schedules_that_replace_the_model_keep_the_promises():
    (result,) = run_schedules("--replacement 2")
    assert not result["failures"], next(iter(result["failures"].values()))
    assert result["counts"]["model_replaced"] > 0


@pytest.mark.exhaustive
def test_seed_determines_an_operator_schedule():
    first, second = (run_schedules("--operator 2 --first-seed 3")[0] for _ in range(2))
    assert not first["failures"], next(iter(first["failures"].values()))
    assert first["counts"] == second["counts"]


@pytest.mark.parametrize("name", JOURNALLED_BUGS)
def test_journalled_bug_can_still_be_put_back(name):
    JOURNALLED_BUGS[name].compile_function()
