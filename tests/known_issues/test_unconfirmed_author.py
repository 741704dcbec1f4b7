"""The author of a masked contribution keeps its seeds, but status confirms only the holders of record."""

from peermoe.data.links import Link
from peermoe.enrolment.genesis import ModelSettings
from tests.deterministic.hourly_network import open_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def list_under_replicated(network):
    node = next(node for node in network.coordinators if node.is_running)
    task = node.process.run_function(node.process.create_task, node.service.list_under_replicated())
    network.run_until(task.done)
    return task.result()


@mark_known_bug("`under_replicated_count` is 0 just after an author's power loss")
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
    with expect_known_bug():
        assert subjects
