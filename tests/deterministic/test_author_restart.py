"""An open round awaits the author of an API delta that restarts within `STALL_S`."""

import pytest
from msgspec.structs import replace

from peermoe.data.links import Link
from peermoe.durations import STALL_S
from tests.deterministic.failover import find_active
from tests.deterministic.floods import submit_delta
from tests.deterministic.hourly_network import open_network
from tests.deterministic.test_rollback_holders import block_peer_links


@pytest.mark.parametrize("downtime_s", [0.0, STALL_S / 4, STALL_S / 2])
def test_round_closes_only_once_the_restarted_author_serves_its_merge(downtime_s):
    with open_network(0, 7, links=[Link(100, 100, index < 5) for index in range(7)]) as network:
        context, view = network.get_context(), find_active(network).service.get_core().view
        author = network.clinics["clinic-6"]
        # No trainer uses it, so no Intent makes the round await it.
        expert = next(expert for expert in range(64) if context.state.get_head(expert).number == 0)
        answer = submit_delta(author, expert, context.state.get_head(expert), 0)
        network.run_until(answer.done)
        assert answer.result() == "saved"
        # The round has only this merge, and the other clinics' Intents follow the restart.
        author.config = replace(author.config, train=False)
        for name in network.clinics.keys() - {author.name}:
            network.world.job_times_s[name, "trainer"] = 2 * STALL_S
            network.clinics[name].service.training.is_enabled = False

        def restart_author(_):
            author.stop_process()
            network.advance_time(downtime_s)
            author.start_process(author.copy_disk())
            network.run_until(lambda: author.service.context.link.is_welcomed)
            assert context.state.get_head(expert).number == 0
            # The author is now the last clinic to serve a merge.
            network.run_until(lambda: context.state.get_head(expert).number == 1)
            block_peer_links(network, [author.name], STALL_S / 4)
            network.run_until(lambda: view.get_progress().phase in ("closing", "waiting"))
            assert not context.state.lineages[expert].pending
            assert context.fleet.members[author.name].served_versions.get(expert) == 1
            assert author.service.model.get_version(expert) == 1
            return ()

        network.run_round(restart_author, 0.1)
        result = network.find_result(context.state.round_number).clinics[author.name]
        assert result.included_count == 1
