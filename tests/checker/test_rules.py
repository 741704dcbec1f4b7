import pytest
from msgspec.structs import replace

from peermoe.errors import InputError
from peermoe.testing.checker import history
from peermoe.testing.checker.rules import check_history
from tests.checker.histories import HistoryBuilder


@pytest.fixture
def builder():
    """A history with one tracer, saved by record 2 and merged into version 1 by record 3."""
    builder = HistoryBuilder()
    builder.tracer, builder.saved = builder.save_tracer()
    builder.commit_version([builder.saved])
    return builder


def test_correct_history_passes_after_a_round_trip_through_a_file(builder, tmp_path):
    builder.record_submission(builder.tracer, 503, error="peers_unreachable")
    builder.record_submission(builder.tracer, 200, builder.saved)
    builder.record_submission(replace(builder.tracer, seed=99), 409, error="conflicting_contribution")
    builder.read_expert("a", 1)
    builder.read_expert("b", 0)
    builder.read_ledger_end()
    with (tmp_path / "history").open("wb") as file:
        for event in [*builder.events, history.Footer(3, True)]:
            history.write_event(file, event)
    report = check_history(history.read_history(tmp_path / "history"))
    assert report.violations == []
    assert report.counts["tracers confirmed once in served weights"] == 1


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "empty"),
        ("{]", "line 1"),
        ('{"event":"Header","format_version":9,"clinic_count":1,"seed":0}', "1"),
    ],
)
def test_invalid_history_is_refused(tmp_path, content, message):
    (tmp_path / "history").write_text(content)
    with pytest.raises(InputError, match=message):
        history.read_history(tmp_path / "history")


def test_history_without_footer_fails(builder):
    assert [item.rule for item in check_history(builder.events).violations] == ["progress incomplete_history"]


@pytest.mark.parametrize(
    ("fields", "rule"),
    [
        ({"holders": ["x"]}, "P1 too_few_holders"),
        ({"holders": ["x", "x"]}, "P1 too_few_holders"),
        ({"holders": ["a", "x"]}, "P1 too_few_holders"),
        ({"base_version": 0}, "P2 saved_twice"),
        ({"base_version": 7}, "P4 invalid_base"),
    ],
)
def test_illegal_save(builder, fields, rule):
    builder.append_save(**fields)
    assert builder.get_violated_rules() == {rule}


@pytest.mark.parametrize(("merge_count", "expected"), [(8, set()), (9, {"P4 stale_base"})])
def test_staleness_ignores_empty_versions(builder, merge_count, expected):
    builder.commit_version([], digest="d1", is_sampled=False)
    for _ in range(merge_count):
        builder.commit_version([builder.append_save()])
    builder.append_save("b", base_version=1)
    assert builder.get_violated_rules() == expected


@pytest.mark.parametrize(
    ("fields", "rule"),
    [
        ({"parent_version": 0}, "P4 fork"),
        ({"version": 1}, "P2 version_not_rising"),
        ({"coefficients": [1.5]}, "P2 coefficient_range"),
        ({"holders": ["x"]}, "P1 too_few_holders"),
    ],
)
def test_illegal_commit(builder, fields, rule):
    builder.commit_version([builder.append_save()], is_sampled=False, **fields)
    assert builder.get_violated_rules() == {rule}


def test_contribution_listed_twice(builder):
    builder.commit_version([builder.saved])
    assert builder.get_violated_rules() == {"P2 merged_twice"}


def test_branch_is_legal_only_after_a_split(builder):
    builder.append_record("lineage_split", expert=0, lineage=64, source=0)
    builder.commit_version([], lineage=64, digest="d1", is_sampled=False)
    builder.append_record("clinics_moved", expert=0, lineage=64, clinics=["b"])
    builder.append_save("b", lineage=64, base_version=1)
    assert builder.get_violated_rules() == set()
    builder.append_save("c", lineage=0, base_version=2)
    builder.commit_version([], lineage=65, digest="d1", is_sampled=False)
    builder.append_save("d", lineage=64, base_version=1)
    assert builder.get_violated_rules() == {"P4 invalid_base", "P4 fork", "P4 wrong_lineage"}


def test_rounds_close_in_order(builder):
    sequence = builder.append_record("round_opened", round=1)["sequence"]
    assert builder.get_violated_rules(sequence) == {"progress round_never_closed"}
    builder.append_record("round_closed", round=1)
    assert builder.get_violated_rules(sequence) == set()
    builder.append_record("round_opened", round=1)
    assert builder.get_violated_rules(sequence) == {"ledger round_order"}


def test_rollback_retires_contributions_and_earlier_bases(builder):
    retired = [builder.append_save()["contribution_id"]]
    fields = {"version": 2, "parent_version": 1, "restored_version": 0, "retired_contributions": retired}
    builder.append_record("version_rolled_back", expert=0, lineage=0, digest="d0", holders=[], **fields)
    assert builder.get_violated_rules(cutoff_sequence=9) == set()
    builder.append_save("b", base_version=1)
    assert builder.get_violated_rules() == {"P4 invalid_base"}


@pytest.mark.parametrize(
    ("replacement", "has_save", "expected"),
    [
        ({"release": None}, False, set()),
        ({"release": None}, True, {"P1 contribution_lost"}),
        ({"release": "first"}, False, {"P4 rollback_digest"}),
        (None, False, {"P4 rollback_digest"}),
    ],
)
def test_only_a_replacement_without_unmerged_contributions_converts_weights(
    builder, replacement, has_save, expected
):
    retired = [builder.append_save()["contribution_id"]] if has_save else []
    if replacement:
        builder.append_record("model_replaced", **replacement)
    fields = {"version": 2, "parent_version": 1, "restored_version": 1, "retired_contributions": retired}
    fields |= {"replaces_model": True, "release": None, "holders": ["x", "y"]}
    builder.append_record("version_rolled_back", expert=0, lineage=0, digest="converted", **fields)
    assert builder.get_violated_rules() == expected


def test_unmerged_contribution_counts_only_up_to_the_cutoff(builder):
    sequence = builder.append_save()["sequence"]
    assert builder.get_violated_rules(sequence - 1) == set()
    assert builder.get_violated_rules(sequence) == {"progress never_merged"}


def test_ledger_rewrite_and_truncation(builder):
    builder.read_ledger(1, [{**builder.saved, "clinic": "b"}])
    builder.read_ledger(2, [])
    assert builder.get_violated_rules() == {"ledger rewritten", "ledger truncated"}


def test_short_page_is_not_the_end_of_the_ledger(builder):
    builder.read_expert("a", 2)
    builder.read_ledger(2, builder.records[2:])
    builder.commit_version([builder.append_save()])
    assert builder.get_violated_rules() == set()


def test_only_sequential_reads_must_be_monotonic(builder):
    builder.read_expert("a", 1)
    builder.read_expert("a", 0, start_s=builder.time_s - 0.5)
    assert builder.get_violated_rules() == set()
    fields = {"clinic": "a", "status": 200, **builder.advance_clock()}
    builder.events.append(history.Prediction(min_versions={}, versions=[(0, 0)], **fields))
    assert builder.get_violated_rules() == {"P2 went_backwards"}


@pytest.mark.parametrize(
    ("version", "fields", "rule"),
    [
        (0, {"min_version": 1}, "P2 below_min_version"),
        (2, {}, "P4 uncommitted_version"),
        (1, {"digest": "other"}, "P4 wrong_digest"),
        (1, {"body_digest": "other"}, "P4 wrong_weights"),
    ],
)
def test_illegal_read(builder, version, fields, rule):
    builder.read_expert("a", version, **fields)
    assert builder.get_violated_rules() == {rule}


def test_restarted_clinic_must_serve_its_min_version(builder):
    builder.append_record("clinic_joined", clinic="b")
    builder.read_expert("b", 0)
    assert builder.get_violated_rules() == {"P2 below_floor"}


def test_forked_base_must_be_refused(builder):
    builder.save_tracer(base_digest="other")
    assert builder.get_violated_rules() == {"P4 accepted_fork"}


def test_receipt_must_precede_no_commit(builder):
    record = {"contribution_id": "c3", "holders": ["x", "y"], "sequence": 4}
    builder.record_submission(builder.create_tracer(), 201, record)
    builder.read_ledger_end()
    builder.append_save()
    assert builder.get_violated_rules() == {"P1 receipt_not_in_ledger"}


def test_replay_must_get_its_receipt(builder):
    builder.record_submission(builder.tracer, 409, error="stale_base")
    assert builder.get_violated_rules() == {"P1 refused_but_saved"}


def test_second_delta_for_an_identity_must_be_refused(builder):
    builder.record_submission(replace(builder.tracer, seed=99), 200, builder.saved)
    assert "P2 accepted_conflict" in builder.get_violated_rules()


def test_refused_identity_may_be_saved_only_by_a_trainer(builder):
    builder.record_submission(builder.create_tracer(), 409, error="conflicting_contribution")
    builder.append_save()
    assert builder.get_violated_rules() == {"P1 refused_but_saved"}
    builder.append_save("trainer")
    assert builder.get_violated_rules() == set()


def test_missing_blob_is_accepted_only_after_an_earlier_release(builder):
    builder.probe_holder("x", missing=[builder.saved["sequence"]])
    assert builder.get_violated_rules() == set()
    saved = builder.append_save()
    builder.probe_holder("x", missing=[saved["sequence"]])
    builder.read_ledger_end()
    builder.commit_version([saved])
    assert builder.get_violated_rules() == {"P1 not_held"}


def test_blob_lost_in_a_restart_must_be_repaired(builder):
    builder.append_record("clinic_joined", clinic="x")
    builder.probe_holder("x", missing=[3])
    assert builder.get_violated_rules() == {"P1 not_repaired"}
    builder.append_record("holders_changed", expert=0, version=1, digest="d1", holders=["y", "z"])
    assert builder.get_violated_rules() == set()


@pytest.mark.parametrize(
    ("metered_bytes", "outside_bytes", "expected"),
    [
        (9_500_000, 10_000_000, set()),
        (10_000_000, 10_000_001, {"P3 allowance_exceeded"}),
        (5_000_000, 9_000_000, {"P3 meter_disagrees"}),
    ],
)
def test_server_bytes(builder, metered_bytes, outside_bytes, expected):
    builder.events.append(history.TrafficSample(0, 1, 1, 0, 10**8, 0, 0))
    builder.events.append(history.TrafficSample(1, 1, 1, 3, 10**8, metered_bytes, outside_bytes))
    assert builder.get_violated_rules() == expected


@pytest.mark.parametrize(
    ("readings_mb", "is_violation"),
    [
        pytest.param([(9, 17, 18), (34, 34, 34), (63, 63, 63)], False, id="burst during an exact reading"),
        pytest.param([(9, 17, 18), (34, 34, 34), (63, 56, 63)], True, id="loss after the burst"),
        pytest.param([(9, 17, 18), (34, 26, 34), (63, 55, 63)], True, id="loss next to the burst"),
        pytest.param([(0, 0, 30), (30, 30, 30), (40, 48, 40), (50, 58, 90)], True, id="excess"),
        pytest.param([(0, 0, 0), (30, 20, 30), (60, 60, 60)], True, id="errors that cancel"),
    ],
)
def test_meter_is_compared_with_the_outside_counts_around_its_reading(builder, readings_mb, is_violation):
    for index, reading in enumerate(readings_mb):
        earlier, metered, later = (10**6 * count for count in reading)
        builder.events.append(history.TrafficSample(index, 1, 1, 0, 10**9, metered, earlier, later))
    assert builder.get_violated_rules() == ({"P3 meter_disagrees"} if is_violation else set())


@pytest.mark.parametrize(("is_dense", "expected"), [(False, set()), (True, {"P3 expert_bytes_on_server"})])
def test_dense_tracer_shows_expert_bytes_beside_small_steps(is_dense, expected):
    builder = HistoryBuilder()
    _, saved = builder.save_tracer()
    builder.commit_version([saved], step_size=200)
    for event in builder.events:
        if isinstance(event, history.WeightSample):
            event.element_count = 5_000_000
        elif isinstance(event, history.Submission):
            event.tracer = replace(event.tracer, is_dense=is_dense)
    builder.events.append(history.TrafficSample(0, 1, 1, 0, 2 * 10**8, 0, 0))
    builder.events.append(history.TrafficSample(1, 1, 1, 3, 2 * 10**8, 2_600_000, 2_600_000))
    assert builder.get_violated_rules() == expected


@pytest.mark.parametrize(
    ("byte_count", "expected"), [(90_000, set()), (2_600_000, {"P3 expert_bytes_on_server"})]
)
def test_expert_bytes_inside_the_allowance(builder, byte_count, expected):
    builder.events = [
        replace(event, element_count=5_000_000) if isinstance(event, history.WeightSample) else event
        for event in builder.events
    ]
    builder.events.append(history.TrafficSample(0, 1, 1, 0, 2 * 10**8, 0, 0))
    builder.events.append(history.TrafficSample(1, 1, 1, 3, 2 * 10**8, byte_count, byte_count))
    assert builder.get_violated_rules() == expected


@pytest.mark.parametrize(
    ("promotions", "expected"),
    [
        ([None, 4, 4, 6], set()),
        ([5], {"P4 uncommitted_version"}),
        ([6, 4], {"P2 went_backwards"}),
        ([4, None], {"P2 went_backwards"}),
    ],
)
def test_default_channel_serves_adopted_promotions_in_order(builder, promotions, expected):
    for _ in range(2):
        version = builder.append_record("release_promoted", name="v1", clinics=[])["sequence"]
        builder.append_record("promotion_adopted", clinic="a", version=version)
    for promotion in promotions:
        fields = {"clinic": "a", "status": 200, "promotion": promotion, **builder.advance_clock()}
        builder.events.append(history.Prediction(min_versions={}, versions=[], **fields))
    assert builder.get_violated_rules() == expected
