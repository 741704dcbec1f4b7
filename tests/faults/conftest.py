import pytest

pytest.register_assert_rewrite("tests.faults.cluster", "tests.faults.promises")

from tests.faults.fixtures import cluster, running_clusters, start_tracer_cluster  # noqa: E402, F401
