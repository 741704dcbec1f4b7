"""Other traffic cannot starve the confirmation of `under_replicated_count`."""

from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network


def test_count_reaches_zero_without_spare_tokens():
    with open_network(0, 7, 8, clinic_allowance_bytes=4e6) as network:
        active, results = find_active(network), []
        for _ in range(20):
            for node in network.list_nodes():
                limiter = node.service.endpoint.link.limiter
                spare_bytes = node.process.run_function(limiter.count_spare_tokens)
                node.process.run_function(limiter.charge_bytes, max(spare_bytes + 10_000, 0))
            task = active.process.run_function(
                active.tasks.start_task, active.service.list_under_replicated()
            )
            network.run_until(task.done)
            results.append(task.result())
            network.advance_time(1)
        assert 1 <= results.count([]) <= 2
