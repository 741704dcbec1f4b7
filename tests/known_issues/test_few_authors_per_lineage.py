"""Masked lineages that have fewer than three authors."""

from peermoe.data.links import Link
from peermoe.enrolment.genesis import ModelSettings
from tests.deterministic.hourly_network import FAULTS, open_network
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def open_masked_network(links, **options):
    settings = ModelSettings(model="synthetic", expert_bytes=256_000, masking=True, options=options)
    return open_network(0, len(links), links=links, settings=settings)


@mark_known_bug("A domain's loss can defer contributions by a round")
def test_round_that_loses_a_domain_includes_every_contribution_of_the_others():
    links = [Link(100, 100, True, domain=f"domain-{index % 3}") for index in range(12)]
    with open_masked_network(links, expert_count=12, experts_per_round=3, used_expert_count=3) as network:
        state = network.get_context().state

        def count_excluded_contributions():
            results = network.find_result(state.round_number).clinics
            live_results = [item for name, item in results.items() if network.clinics[name].process.is_alive]
            return sum(item.contribution_count - item.included_count for item in live_results)

        assert count_excluded_contributions() == 0
        kill_domain, _ = FAULTS["domain-killed"]
        network.run_round(kill_domain, 0.3)
        excluded_count = count_excluded_contributions()
        network.advance_time(20)
        network.run_round()
        assert not any(chain.pending for chain in state.lineages.values())
    with expect_known_bug():
        assert excluded_count == 0
