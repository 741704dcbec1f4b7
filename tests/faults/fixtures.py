"""Fixtures for the tests on a `TracerCluster`."""

from contextlib import ExitStack

import pytest

from tests.faults.cluster import TracerCluster


@pytest.fixture
def start_tracer_cluster(tmp_path_factory):
    """Return a function with the arguments of `TracerCluster`, whose clusters stop after the test."""
    with ExitStack() as clusters:
        yield lambda *arguments, **keywords: clusters.enter_context(
            TracerCluster(tmp_path_factory.mktemp("cluster"), *arguments, **keywords)
        )


@pytest.fixture(scope="module")
def running_clusters():
    clusters = []
    yield clusters
    for cluster in clusters:
        cluster.__exit__()


@pytest.fixture
def cluster(request, running_clusters, tmp_path_factory):
    """The module's cluster, made with its `CLUSTER_OPTIONS`. A failed test's cluster is not used again."""
    if not running_clusters:
        options = getattr(request.module, "CLUSTER_OPTIONS", {})
        running_clusters.append(TracerCluster(tmp_path_factory.mktemp("cluster"), **options).__enter__())
    running_clusters[0].wait_for_clinics()
    failure_count = request.session.testsfailed
    yield running_clusters[0]
    if request.session.testsfailed > failure_count:
        running_clusters.pop().__exit__()
