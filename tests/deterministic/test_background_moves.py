"""Moves and scoring on whole nodes, on the virtual clock."""

from peermoe.matching.protocol import MatchRequest, Move, Split
from tests.deterministic.failover import find_active
from tests.deterministic.hourly_network import open_network

EXPERTS = range(4)


class ScriptedMatcher:
    def __init__(self):
        self.requests, self.changes, self.reports = {}, [], {}

    def create_requests(self, round_number, cohorts, usage):
        requests, self.requests = self.requests, {}
        return requests

    def decide_changes(self, round_number, cohorts, reports):
        changes, self.changes, self.reports = self.changes, [], reports
        return changes


def test_clinic_moves_once_it_has_the_versions_and_reports_scores_in_the_next_round():
    matcher = ScriptedMatcher()
    with open_network(0, 10, len(EXPERTS), matcher=matcher) as network:
        state = find_active(network).service.get_core().view.state
        mover = network.list_plain_clinics()[0]
        others = [name for name in network.clinics if name != mover]
        matcher.changes = [Split(expert, expert, others[:3]) for expert in EXPERTS]
        network.run_round()
        destinations = {expert: state.get_lineage(others[0], expert) for expert in EXPERTS}
        matcher.requests = {mover: MatchRequest(candidates={0: [destinations[0], 0]})}
        network.run_round()
        assert matcher.reports[mover].scores == {}
        network.advance_time(3)
        matcher.changes = [Move(expert, lineage, [mover]) for expert, lineage in destinations.items()]
        network.run_round()
        assert matcher.reports[mover].scores[0].keys() == {destinations[0], 0}

        clinic = network.clinics[mover].service
        versions = list(map(clinic.model.get_version, EXPERTS))
        network.run_until(lambda: state.assignments.get(mover) == destinations)
        for expert, lineage in destinations.items():
            digests = [package.digest for package in clinic.weights.list_packages(expert)]
            assert state.get_head(lineage).digest in digests
        network.advance_time(1)
        for expert, lineage in destinations.items():
            assert clinic.model.get_version(expert) == state.get_head(lineage).number > versions[expert]
