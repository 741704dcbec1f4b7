from tests.faults.conftest import cluster, running_clusters, start_tracer_cluster  # noqa: F401
