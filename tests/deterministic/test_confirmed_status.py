"""The confirmation of `under_replicated_count` covers every keeper, and other traffic cannot starve it."""

from peermoe.data.links import Link
from peermoe.enrolment.genesis import ModelSettings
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


def list_under_replicated(network):
    node = next(node for node in network.coordinators if node.is_running)
    task = node.process.run_function(node.process.create_task, node.service.list_under_replicated())
    network.run_until(task.done)
    return task.result()


def test_silent_author_of_an_unmerged_contribution_counts_as_under_replicated():
    settings = ModelSettings(model="synthetic", expert_bytes=280, masking=True, options={"expert_count": 1})
    # The author accepts no connection, and so is no holder.
    links = [Link(100, 100, index < 3) for index in range(5)]
    with open_network(0, 5, links=links, settings=settings) as network:
        lineage, subjects = network.get_context().state.lineages[0], []
        # The merge waits for this author.
        network.throttle_node("clinic-4", 200, ["blob-writer"])

        def silence_author(_):
            network.run_until(lambda: "clinic-3:0:2" in lineage.pending)
            assert not list_under_replicated(network)
            network.pause_clinics(["clinic-3"])
            subjects.extend(list_under_replicated(network))
            assert "clinic-3:0:2" in lineage.pending
            return ["clinic-3"]

        network.run_round(silence_author)
    assert subjects
