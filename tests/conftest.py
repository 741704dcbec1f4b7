"""Fixtures shared by all tests."""

import os

# Tests run in parallel, so BLAS thread pools would only compete. NumPy reads this when it loads.
os.environ["OPENBLAS_NUM_THREADS"] = os.environ["OMP_NUM_THREADS"] = "1"
# Tests start hundreds of interpreters, which would each compile the package without a bytecode cache.
os.environ.pop("PYTHONDONTWRITEBYTECODE", None)

from contextlib import ExitStack

import pytest

from tests.support.cluster import LocalCluster

pytest.register_assert_rewrite("tests.faults.cluster", "tests.faults.promises")

# Workers take whole files in order, so one of these would otherwise run alone at the end.
SLOWEST_FILES = (
    "tests/deterministic/test_schedules.py",
    "tests/enrolment/test_deployment.py",
    "tests/upgrade/test_released_networks.py",
    "tests/upgrade/test_upgrade_order.py",
    "tests/simulation/test_network.py",
    "tests/model/pytorch/test_example.py",
)


def pytest_collection_modifyitems(items):
    """Run the slowest files first."""
    items.sort(key=lambda item: item.location[0] not in SLOWEST_FILES)


@pytest.fixture(scope="session", autouse=True)
def randomise_child_hashes():
    """Real nodes must agree although their hash seeds differ, so they do not inherit the Makefile's."""
    os.environ.pop("PYTHONHASHSEED", None)


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Return a function with the arguments of `LocalCluster`, whose clusters stop after the test."""
    with ExitStack() as clusters:

        def start(*arguments, **keywords):
            cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), *arguments, **keywords)
            return clusters.enter_context(cluster)

        yield start
