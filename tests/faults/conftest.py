from tests.faults.fixtures import cluster, running_clusters, start_tracer_cluster  # noqa: F401
