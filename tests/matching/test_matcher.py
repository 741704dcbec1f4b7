import numpy as np
import pytest

from peermoe.errors import InputError
from peermoe.matching import STRATEGIES, create_matcher
from peermoe.matching.profiles import create_signature_report
from peermoe.matching.protocol import Cohorts, MatchReport, Move, SignatureRequest, Split
from peermoe.matching.reconcile import reconcile_partition
from peermoe.model.builtin import create_spec
from peermoe.model.protocol import HeldOutScore, Signature

SPEC = create_spec("12345")
CLINICS = [f"clinic-{index:02d}" for index in range(60)]
MINORITY = CLINICS[::3]
USAGE = {clinic: dict.fromkeys(range(1, 9), 30) for clinic in CLINICS}
CONFLICTING_EXPERTS = (1, 2, 3)


def create_cohorts(members=()):
    """Put `members` on lineage 100 + expert of each conflicting expert."""
    lineages = {expert: {expert: 0} for expert in range(64)}
    for expert in CONFLICTING_EXPERTS if members else ():
        lineages[expert][100 + expert] = 6
    return Cohorts(lineages, {clinic: {e: 100 + e for e in CONFLICTING_EXPERTS} for clinic in members})


def create_reports(shift, field="residual", seed=0):
    generator = np.random.default_rng(seed)

    def create_signature(clinic, expert):
        vectors = dict(zip(("proxy", "residual"), generator.normal(0, 0.1, (2, 2)), strict=True))
        vectors[field][0] += shift * (clinic in MINORITY and expert in CONFLICTING_EXPERTS)
        return Signature(30, **{name: vector.astype("<f2").tobytes() for name, vector in vectors.items()})

    return {c: MatchReport({expert: create_signature(c, expert) for expert in USAGE[c]}) for c in CLINICS}


def create_scores(requests, own_loss, root_loss):
    return {
        clinic: MatchReport(
            scores={
                expert: {own: HeldOutScore(5, own_loss), root: HeldOutScore(5, root_loss)}
                for expert, (own, root) in request.candidates.items()
            }
        )
        for clinic, request in requests.items()
    }


@pytest.mark.parametrize("field", ["residual", "proxy"])
def test_only_the_conflicting_experts_split_and_the_majority_keeps_the_root(field):
    changes = create_matcher(field, SPEC).decide_changes(6, create_cohorts(), create_reports(0.6, field))
    assert changes == [Split(expert, expert, MINORITY) for expert in CONFLICTING_EXPERTS]


@pytest.mark.parametrize("strategy", ["usage", "proxy"])
def test_other_strategies_do_not_see_a_conflict_in_labelling(strategy):
    assert create_matcher(strategy, SPEC).decide_changes(6, create_cohorts(), create_reports(0.6)) == []


def create_residuals(note_counts, value):
    residual = np.array([value, 0], "<f2").tobytes()
    return {expert: Signature(count, b"proxy!", residual) for expert, count in note_counts.items()}


def test_a_clinic_with_one_note_per_expert_finds_its_group_without_sending_a_signature():
    matcher, reports = create_matcher("residual", SPEC), create_reports(0.6)
    matcher.decide_changes(6, create_cohorts(), reports)
    request = matcher.create_requests(10, create_cohorts(MINORITY), USAGE)[CLINICS[0]].signature_request
    for clinic, value in (("like-minority", 0.6), ("like-majority", 0.0)):
        reports[clinic] = create_signature_report(create_residuals({1: 1, 2: 1, 3: 2}, value), request, SPEC)
        assert not reports[clinic].signatures
    assert create_signature_report(create_residuals({1: 1, 2: 1}, 0.6), request, SPEC) == MatchReport()
    changes = matcher.decide_changes(10, create_cohorts(MINORITY), reports)
    assert changes == [Move(expert, 100 + expert, ["like-minority"]) for expert in CONFLICTING_EXPERTS]


def test_a_report_has_only_the_requested_field_of_at_least_three_notes():
    signatures = create_residuals({1: 2, 2: 3}, 0.5)
    assert create_signature_report(signatures, SignatureRequest("residual"), SPEC).signatures == {
        2: Signature(3, b"", signatures[2].residual)
    }
    assert create_signature_report(signatures, SignatureRequest("proxy"), SPEC).signatures == {
        2: Signature(3, b"proxy!", b"")
    }


def test_random_cohorts_have_the_same_sizes_and_other_members():
    changes = create_matcher("random", SPEC).decide_changes(6, create_cohorts(), create_reports(0.6))
    assert [len(change.clinics) for change in changes] == [len(MINORITY)] * 3
    assert len(set(changes[0].clinics) & set(MINORITY)) < 12


@pytest.mark.parametrize("seed", range(5))
def test_noise_causes_no_split(seed):
    assert (
        create_matcher("residual", SPEC).decide_changes(6, create_cohorts(), create_reports(0, seed=seed))
        == []
    )


def test_a_restarted_matcher_keeps_correct_cohorts():
    assert (
        create_matcher("residual", SPEC).decide_changes(30, create_cohorts(MINORITY), create_reports(0.6))
        == []
    )


def test_new_and_misplaced_clinics_move():
    cohorts = create_cohorts([*MINORITY[1:], CLINICS[1]])
    changes = create_matcher("residual", SPEC).decide_changes(10, cohorts, create_reports(0.6))
    assert changes == [
        move
        for e in CONFLICTING_EXPERTS
        for move in (Move(e, e, [CLINICS[1]]), Move(e, 100 + e, MINORITY[:1]))
    ]


def test_cohorts_rejoin_when_the_conflict_ends():
    changes = create_matcher("residual", SPEC).decide_changes(10, create_cohorts(MINORITY), create_reports(0))
    assert changes == [Move(expert, expert, MINORITY) for expert in CONFLICTING_EXPERTS]


def test_a_confirmed_split_stays_and_is_not_scored_again_soon():
    matcher, cohorts = create_matcher("residual", SPEC), create_cohorts(MINORITY)
    requests = matcher.create_requests(9, cohorts, USAGE)
    assert len(requests) == 12
    assert matcher.decide_changes(9, cohorts, create_scores(requests, 3.0, 5.0)) == []
    assert matcher.create_requests(13, cohorts, USAGE) == {}


@pytest.mark.parametrize(("own_loss", "rejoin_round"), [(6.0, 9), (5.0, 17)])
def test_a_split_without_a_held_out_gain_is_undone_and_not_proposed_again(own_loss, rejoin_round):
    matcher, cohorts = create_matcher("residual", SPEC), create_cohorts(MINORITY)
    for round_number in range(9, rejoin_round + 1, 4):
        reports = create_scores(matcher.create_requests(round_number, cohorts, USAGE), own_loss, 5.0)
        changes = matcher.decide_changes(round_number, cohorts, reports)
        assert bool(changes) == (round_number == rejoin_round)
    assert changes == [Move(expert, expert, MINORITY) for expert in CONFLICTING_EXPERTS]
    assert matcher.decide_changes(rejoin_round + 1, create_cohorts(), create_reports(0.6)) == []


def test_cohorts_stay_if_few_clinics_report():
    matcher, cohorts = create_matcher("residual", SPEC), create_cohorts(MINORITY)
    matcher.create_requests(10, cohorts, USAGE)
    assert matcher.decide_changes(10, cohorts, dict(list(create_reports(0).items())[:20])) == []


def test_malformed_signatures_are_ignored():
    not_finite = np.array([np.nan, np.inf], "<f2").tobytes()
    reports = create_reports(0.6)
    reports[CLINICS[1]].signatures.update(
        {4: Signature(9, b"", not_finite), 5: Signature(9, b"", b"odd"), 99: Signature(9, b"", bytes(4))}
    )
    reports[CLINICS[2]].signatures[4] = Signature(-3, b"", bytes(4))
    changes = create_matcher("residual", SPEC).decide_changes(6, create_cohorts(), reports)
    assert changes == [Split(expert, expert, MINORITY) for expert in CONFLICTING_EXPERTS]


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_trainers_without_signatures_cause_no_change(strategy):
    reports = {clinic: MatchReport() for clinic in CLINICS}
    assert create_matcher(strategy, SPEC).decide_changes(6, create_cohorts(MINORITY), reports) == []


def test_a_new_part_splits_from_the_lineage_of_most_of_its_members():
    lineages = {"a": 1, "b": 1, "c": 1, "d": 70, "e": 70, "f": 70, "g": 70, "h": 70, "i": 1}
    parts = [["a", "b", "c"], ["d", "e", "f"], ["g", "h", "i"]]
    assert reconcile_partition(1, parts, lineages) == [Split(1, 70, ["g", "h"])]


def test_an_unknown_strategy_is_refused():
    with pytest.raises(InputError, match="'nearest'"):
        create_matcher("nearest", SPEC)


def test_scores_that_arrive_with_signatures_rejoin_until_the_move_commits():
    matcher, cohorts = create_matcher("residual", SPEC), create_cohorts(MINORITY)
    reports = create_reports(0.6)
    for clinic, report in create_scores(matcher.create_requests(9, cohorts, USAGE), 6.0, 5.0).items():
        reports[clinic] = MatchReport(reports[clinic].signatures, report.scores)
    expected = [Move(expert, expert, MINORITY) for expert in CONFLICTING_EXPERTS]
    assert matcher.decide_changes(10, cohorts, reports) == expected
    assert matcher.create_requests(14, cohorts, USAGE)[CLINICS[0]].signature_request.group_count == 2
    assert matcher.decide_changes(14, cohorts, create_reports(0.6)) == expected
