"""The clinic's round core, one event at a time."""

from peermoe.clinic.core import round as rounds
from peermoe.clinic.core.round import CancelJob, JobFinished, Report, SendReport, TrainerState
from peermoe.model.protocol import SHARED, HeldOutScore
from peermoe.protocol.control import Head, Intent, RoundClosing, RoundOpen, Withdraw

SELECTION = rounds.Selection({0: 9, 1: 4}, {0: 9, 1: 4}, {0}, "shared")
CANDIDATES = [Head(1, lineage, 3, "digest", (), None, None, 0) for lineage in (1, 70)]
SCORES = {1: HeldOutScore(2.0, 3), 70: HeldOutScore(1.0, 3)}


def create_opening(number, keys=()):
    return RoundOpen(number, True, [2, 1, 0], list(keys), 60.0)


def start_training(core, number, keys=()):
    *_, selection = core.step(create_opening(number, keys))
    _, training = core.step(JobFinished(selection, SELECTION))
    return training


def test_training_starts_with_the_selection_in_the_common_order():
    core = rounds.RoundCore()
    (selection,) = core.step(create_opening(1))
    intent, training = core.step(JobFinished(selection, SELECTION))
    assert intent == Intent(1, SELECTION.example_counts, [], SELECTION.usage, [0])
    assert training.experts == [1, 0]
    assert core.step(JobFinished(training)) == []
    (report,) = core.step(RoundClosing(1, True))
    assert not core.is_idle
    assert core.step(JobFinished(report, Report(0.5))) == [SendReport(1, Report(0.5))]
    assert core.is_idle


def test_required_expert_is_trained_and_an_omitted_one_is_not():
    core = rounds.RoundCore()
    (selection,) = core.step(RoundOpen(1, True, [2, 0], [], 60.0, required_experts=[2]))
    intent, training = core.step(JobFinished(selection, SELECTION))
    assert (training.experts, intent.example_counts[2]) == ([2, 0], 1)


def test_repeated_opening_repeats_only_the_intent_and_an_older_one_is_ignored():
    core = rounds.RoundCore()
    start_training(core, 2)
    assert core.step(create_opening(2)) == [Intent(2, SELECTION.example_counts, [], None, [0])]
    assert core.step(create_opening(1)) == []


def test_shared_update_follows_the_training_and_is_withdrawn_if_it_fails():
    core = rounds.RoundCore()
    (offer,) = core.step(JobFinished(start_training(core, 1, [b"key"])))
    assert offer.opening.unmasking_keys == [b"key"]
    assert core.step(JobFinished(offer)) == [Withdraw(1, SHARED)]
    assert core.step(TrainerState.IDLE) == []


def test_next_round_cancels_a_training_that_waits_for_downloads_but_awaits_a_busy_trainer():
    core = rounds.RoundCore()
    training = start_training(core, 1)
    core.step(TrainerState.BUSY)
    assert core.step(create_opening(2)) == []
    cancellation, selection = core.step(TrainerState.IDLE)
    assert (cancellation, selection.opening.round) == (CancelJob(training), 2)


def test_overdue_trainer_delays_no_report_and_reports_one_round_behind():
    core = rounds.RoundCore()
    training = start_training(core, 1)
    core.step(TrainerState.BUSY)
    assert core.step(RoundClosing(1, False)) == []
    assert core.step(TrainerState.OVERDUE) == [SendReport(1, Report())]
    assert core.step(create_opening(2)) == core.step(JobFinished(training)) == []
    (late_report,) = core.step(TrainerState.IDLE)
    (selection,) = core.step(TrainerState.IDLE)
    core.step(JobFinished(late_report, Report(0.7)))
    core.step(JobFinished(selection, SELECTION))
    core.step(TrainerState.OVERDUE)
    assert core.step(RoundClosing(2, False)) == [SendReport(2, Report(0.7))]


def test_hung_trainer_declares_no_expert():
    core = rounds.RoundCore()
    core.step(TrainerState.HUNG)
    intent, training = core.step(create_opening(9))
    assert (intent, training.experts) == (Intent(9, {}, [], None), [])


def test_candidates_delay_neither_a_report_nor_training():
    core = rounds.RoundCore()
    (report,) = core.step(RoundClosing(1, True, None, CANDIDATES))
    sent, download = core.step(JobFinished(report, Report(0.5)))
    assert (sent, download.heads) == (SendReport(1, Report(0.5)), CANDIDATES)
    training = start_training(core, 2)
    assert core.step(JobFinished(download, ["own", "root"])) == []
    (scoring,) = core.step(JobFinished(training))
    core.step(TrainerState.IDLE)
    core.step(JobFinished(scoring, SCORES))
    for number, expected in ((2, {1: SCORES}), (3, {})):
        (report,) = core.step(RoundClosing(number, True))
        (sent,) = core.step(JobFinished(report, Report()))
        assert sent.report.match_report.scores == expected


def test_usage_distinguishes_an_empty_selection_from_a_failure():
    core, empty = rounds.RoundCore(), rounds.Selection(SELECTION.usage, shared="shared")
    usages = []
    for number, result in enumerate([SELECTION, empty, empty, SELECTION, None], 1):
        *_, job = core.step(create_opening(number))
        intent, _ = core.step(JobFinished(job, result))
        usages.append(intent.usage)
    assert usages == [SELECTION.usage, SELECTION.usage, None, None, None]
