"""Fixtures shared by all tests."""

import os

# Tests run in parallel, so BLAS thread pools would only compete. NumPy reads this when it loads.
os.environ["OPENBLAS_NUM_THREADS"] = os.environ["OMP_NUM_THREADS"] = "1"
# Tests start about a thousand interpreters. Without a bytecode cache, each takes three times as long to load.
os.environ.pop("PYTHONDONTWRITEBYTECODE", None)

from contextlib import ExitStack

import pytest

from tests.support.cluster import LocalCluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Return a function with the arguments of `LocalCluster`, whose clusters stop after the test."""
    with ExitStack() as clusters:

        def start(*arguments, **keywords):
            cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), *arguments, **keywords)
            return clusters.enter_context(cluster)

        yield start
