import numpy as np
import pytest
import safetensors.numpy

from peermoe.testing.checker import tracers
from tests.checker.histories import ELEMENT_COUNT, HistoryBuilder, expand_tracer, quantise_int4

ENCODINGS = ["float32", "int4"]


def run_merges(builder, rng, trainer_scale, merge_count=30):
    """Merge up to 40 tracers at a time with unequal coefficients, and leave some versions unsampled."""
    for _ in range(merge_count):
        records = [builder.save_tracer(f"t{index}")[1] for index in range(rng.integers(1, 40))]
        if trainer_scale:
            records.append(builder.append_save("trainer"))
            delta = trainer_scale * rng.standard_t(2, ELEMENT_COUNT) * (rng.random(ELEMENT_COUNT) < 0.3)
            builder.deltas[records[-1]["contribution_id"]] = delta
        coefficients = rng.dirichlet(np.full(len(records), 0.7))
        builder.commit_version(records, coefficients, is_sampled=rng.random() < 0.7)


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("trainer_scale", [0, 0.01, 1])
def test_correct_merges_pass(encoding, trainer_scale):
    builder = HistoryBuilder(encoding)
    run_merges(builder, np.random.default_rng(1), trainer_scale)
    report = builder.check_history()
    assert report.violations == []
    # Of about 600 tracers, half are seen by the trainer before they are sampled, and few of the rest are
    # decidable when its delta is ten times their amplitude.
    confirmed_count = report.counts["tracers confirmed once in served weights"]
    assert confirmed_count > 250 if trainer_scale < 1 else 0 < confirmed_count < 100


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("trainer_scale", [0, 0.01])
@pytest.mark.parametrize("bug", ["twice", "never", "again_later", "refused"])
def test_wrong_multiplicity_is_found(encoding, trainer_scale, bug):
    builder = HistoryBuilder(encoding)
    run_merges(builder, np.random.default_rng(2), trainer_scale, merge_count=3)
    tracer, record = builder.save_tracer()
    others = [builder.append_save("trainer")] if trainer_scale else []
    refused = builder.create_tracer(base_digest="other")
    builder.record_submission(refused, 409, error="conflicting_contribution")
    surplus = {"twice": 0.5, "never": -0.5}.get(bug, 0) * expand_tracer(tracer)
    builder.commit_version([record, *others], [0.5] * (1 + len(others)), surplus)
    surplus = 0.5 * {"again_later": expand_tracer(tracer), "refused": expand_tracer(refused)}.get(bug, 0)
    builder.commit_version([builder.save_tracer()[1]], [0.5], surplus)
    assert "P2 tracer_count" in builder.get_violated_rules()


@pytest.mark.parametrize(("base_version", "expected"), [(1, set()), (0, {"P2 tracer_count"})])
def test_trainer_may_undo_only_a_tracer_in_its_base(base_version, expected):
    builder = HistoryBuilder()
    tracer, record = builder.save_tracer()
    builder.commit_version([record])
    trained = builder.append_save("trainer", base_version=base_version)
    builder.commit_version([trained], extra_delta=-0.8 * expand_tracer(tracer))
    assert builder.get_violated_rules() == expected


def test_dropped_rounding_error_is_found():
    builder = HistoryBuilder()
    for index in range(40):
        records = [builder.save_tracer(clinic, slot=0)[1] for clinic in "ab"]
        builder.commit_version(records, [0.95, 0.05], is_sampled=index == 39)
        builder.carried_error *= 0
    assert builder.get_violated_rules() == {"P2 weights_mismatch"}


def test_tracer_is_exact_in_int4_and_follows_name_order():
    tracer = HistoryBuilder().create_tracer(slot=7)
    body = tracers.encode_tracer(tracer, {"b": (1098,), "a": (19, 50)})
    tensors = safetensors.numpy.load(body)
    delta = np.concatenate([tensors["a"].ravel(), tensors["b"]])
    assert np.flatnonzero(delta).tolist() == list(range(896, 1024))
    assert np.array_equal(quantise_int4(delta), delta)
    assert tracers.extract_slots(body)[1] == expand_tracer(tracer).tobytes()
