import numpy as np
import pytest
from blake3 import blake3

from peermoe.blobs.codec import DEFAULT_ENCODING
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.data.generate import LABELS, generate_clinics
from peermoe.errors import InputError
from peermoe.model.aggregation import aggregate_updates
from peermoe.model.builtin import create_aggregator, create_model, create_spec, score_local_only
from peermoe.model.builtin.local_update import _DAMPING
from peermoe.model.deltas import expand_delta
from peermoe.model.layout import ModelLayout
from peermoe.model.protocol import SHARED, SharedUpdate

CLINICS = generate_clinics("skew", 6, 0)


def create_trainer(model, clinic):
    trainer = model.create_trainer(clinic.name)
    trainer.set_notes(clinic.train_texts, [LABELS.index(label) for label in clinic.train_labels])
    return trainer


def collect_updates(model, shared, clinics=CLINICS):
    return [create_trainer(model, c).train_shared(1, shared, model.create_initial_weights) for c in clinics]


@pytest.fixture(scope="module")
def model():
    return create_model(create_spec(LABELS))


@pytest.fixture(scope="module")
def initial(model):
    return model.create_initial_weights(SHARED)


@pytest.fixture(scope="module")
def fitted(model, initial):
    """The shared parts after the update that fits the gate."""
    return aggregate_updates(create_aggregator(model.spec), 1, initial, collect_updates(model, initial))


@pytest.mark.parametrize("expert_bytes", [4096, 65536, 1_000_000, 20_000_000])
@pytest.mark.parametrize("label_count", [2, 5, 77])
def test_an_expert_has_the_requested_size(expert_bytes, label_count):
    layout = ModelLayout(create_spec([str(index) for index in range(label_count)], expert_bytes))
    assert 0 <= expert_bytes - 4 * layout.expert.element_count < 4 * label_count


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"labels": ["a"]}, "at least two distinct"),
        ({"labels": LABELS, "expert_bytes": 8}, "got 8"),
        ({"labels": LABELS, "options": {"bigram": False}}, "unknown field `bigram`"),
        ({"labels": LABELS, "options": {"held_out_fraction": 1.0}}, "held_out_fraction"),
    ],
)
def test_an_invalid_spec_is_refused(arguments, message):
    with pytest.raises(InputError, match=message):
        create_spec(**arguments)


@pytest.mark.parametrize(("options", "count"), [({}, 8), ({"routed_experts_per_round": 15}, 16)])
def test_a_round_has_the_general_expert_and_the_requested_routed_ones(options, count):
    assert create_spec(("1", "2"), options=options).experts_per_round == count


def test_initial_weights_are_fixed_and_distinct(model):
    digests = [
        blake3(model.create_initial_weights(e)["linear"].tobytes()).hexdigest()[:16] for e in range(64)
    ]
    assert digests[7] == "e8dfc6ea8eb488b4"
    assert len(set(digests)) == 64


def test_a_large_expert_trains_and_leaves_the_shared_parts_small():
    model = create_model(create_spec(LABELS, 4_000_000))
    assert ModelLayout(model.spec).shared.file_size < 323_000
    shared, weights = model.create_initial_weights(SHARED), model.create_initial_weights(0)
    trainer = create_trainer(model, CLINICS[0])
    (update,) = trainer.train_experts(1, shared, list(trainer.select_experts(1, shared)), lambda _: weights)

    def compute_training_loss(expert):
        probabilities = trainer.predict_batch(
            trainer.route_texts(CLINICS[0].train_texts, shared), shared, {0: expert}
        )
        labels = [LABELS.index(label) for label in CLINICS[0].train_labels]
        return -np.log(probabilities[np.arange(len(labels)), labels]).mean()

    trained = {"linear": weights["linear"] + expand_delta(model.spec, 0, weights, update.delta)["linear"]}
    assert compute_training_loss(trained) < compute_training_loss(weights) - 0.1


def test_selection_respects_the_limits_and_starves_no_expert(model, initial):
    shared = aggregate_updates(create_aggregator(model.spec), 1, initial, collect_updates(model, initial))
    trainer = create_trainer(model, max(CLINICS, key=lambda clinic: len(clinic.train_texts)))
    selections = [trainer.select_experts(round_number, shared) for round_number in range(1, 41)]
    assert selections[0] == trainer.select_experts(1, shared)
    assert all(len(counts) == 8 and 0 in counts and min(counts.values()) >= 5 for counts in selections)
    assert set().union(*selections) >= {e for e, count in trainer.count_usage(shared).items() if count >= 10}


@pytest.mark.parametrize("texts", [[], [""], [""] * 30, ["fever"] * 30])
def test_degenerate_notes_give_finite_results(model, initial, texts):
    trainer, load_expert = model.create_trainer("clinic"), model.create_initial_weights
    trainer.set_notes(texts, [2] * len(texts))
    updates = list(trainer.train_experts(1, initial, list(trainer.select_experts(1, initial)), load_expert))
    assert len(updates) == (len(texts) == 30)
    update = trainer.train_shared(1, initial, load_expert)
    shared = aggregate_updates(create_aggregator(model.spec), 1, initial, [update] * 3 if update else [])
    assert all(np.isfinite(tensor).all() for tensor in shared.values())
    trainer.personalise_model(1, shared, load_expert)
    trainer.compute_signatures(shared, load_expert)
    experts = {expert: load_expert(expert) for expert in range(64)}
    probabilities = trainer.predict_batch(trainer.route_texts(["", "fever"], shared), shared, experts)
    assert np.allclose(probabilities.sum(axis=1), 1)
    assert not updates or probabilities.argmax(axis=1).tolist() == [2, 2]


@pytest.mark.parametrize("update_count", [0, 1, 10])
def test_a_shared_update_fits_the_byte_allowance_of_three_clinics(model, initial, update_count):
    shared = {**initial, "update_count": np.array([update_count], np.float32)}
    update_bytes = sum(tensor.nbytes for tensor in collect_updates(model, shared)[0].tensors.values())
    assert update_bytes <= 0.72 * ModelLayout(model.spec).shared.file_size


def test_malformed_shared_updates_are_ignored(model, fitted):
    updates = collect_updates(model, fitted)
    tensors = updates[0].tensors
    malformed = [
        SharedUpdate({}, 10),
        SharedUpdate({**tensors, "linear": tensors["linear"][:2]}, 10),
        SharedUpdate(tensors, 0),
    ]
    expected = aggregate_updates(create_aggregator(model.spec), 1, fitted, updates)
    result = aggregate_updates(create_aggregator(model.spec), 1, fitted, updates + malformed)
    assert all(np.array_equal(result[name], expected[name]) for name in expected)


def test_a_scaled_shared_update_is_clipped(model, fitted):
    updates = collect_updates(model, fitted)
    scaled = SharedUpdate(
        {name: 1000 * t for name, t in updates[0].tensors.items()},
        updates[0].example_count,
        updates[0].scalars,
    )
    expected = aggregate_updates(create_aggregator(model.spec), 1, fitted, updates)
    result = aggregate_updates(create_aggregator(model.spec), 1, fitted, [scaled, *updates[1:]])
    assert np.linalg.norm(result["linear"]) < 2 * np.linalg.norm(expected["linear"])
    assert np.allclose(result["linear_frequencies"], expected["linear_frequencies"], atol=1e-4)
    assert np.allclose(result["expert_frequencies"], expected["expert_frequencies"], atol=1e-4)


def test_shared_deltas_are_weighted_by_the_square_root_of_the_example_count(model, fitted):
    tensors = collect_updates(model, fitted)[0].tensors
    opposite = {**tensors, "linear": -tensors["linear"] / 2}
    updates = [SharedUpdate(tensors, 100), SharedUpdate(opposite, 400)] * 2
    result = aggregate_updates(create_aggregator(model.spec), 1, fitted, updates)
    assert result["update_count"][0] == 2
    assert np.linalg.norm(result["linear"]) < 1e-4 * np.linalg.norm(tensors["linear"])


def test_a_network_that_grows_refits_its_gate(model, initial):
    aggregator = create_aggregator(model.spec)
    smallest = [min(CLINICS, key=lambda clinic: len(clinic.train_texts))] * 3
    shared = aggregate_updates(aggregator, 1, initial, collect_updates(model, initial, smallest))
    first_vectors, update_counts = shared["word_vectors"], []
    for round_number in (2, 3, 4):
        shared = aggregate_updates(aggregator, round_number, shared, collect_updates(model, shared))
        update_counts.append(shared["update_count"][0])
    assert 0 in update_counts[:-1]
    assert np.count_nonzero(shared["word_vectors"]) > np.count_nonzero(first_vectors)


def test_personal_parts_of_another_shape_are_refused(model):
    with pytest.raises(InputError, match=r"\(3, 5\)"):
        model.create_trainer("clinic").import_personal({"offsets": np.zeros((3, 5), np.float32)})


def test_local_only_training_learns_a_simple_rule():
    texts = ["mild rash", "cardiac arrest", "itchy rash", "respiratory arrest"]
    spec = create_spec(["urgent", "routine"])
    assert score_local_only(spec, texts, [1, 0, 1, 0], ["new rash", "in arrest", "rash"], [1, 0, 0]) == 2 / 3


def test_a_large_expert_s_contribution_does_not_grow_with_its_size():
    model = create_model(create_spec(LABELS, 8_000_000))
    codec = UpdateCodec(model.spec, DEFAULT_ENCODING)
    shared, trainer = model.create_initial_weights(SHARED), create_trainer(model, CLINICS[0])
    (update,) = trainer.train_experts(1, shared, [0], model.create_initial_weights)
    blob = codec.encode_delta(update.delta)
    assert codec.measure_norm(blob, 0) > 0
    assert len(blob) < 100_000


def test_step_on_coordinates_changes_the_logits_as_the_solver_assumes(fitted):
    model = create_model(create_spec(LABELS, 400_000, options={"held_out_fraction": 0.0}))
    shared = {**fitted, "expert_frequencies": np.zeros(8192, np.float32)}
    # The notes repeat, so the two-note rule removes no term from the step.
    trainer, texts = model.create_trainer("clinic"), ["chest pain", "sprained ankle"] * 30
    trainer.set_notes(texts, [0, 4] * 30)
    experts = list(trainer.select_experts(2, shared))
    solution = trainer._solve_round(2, shared, experts, model.create_initial_weights)
    assert len(solution.bases) == len(experts) > 1
    before = trainer._compute_training_logits(solution.batch.rows, shared, model.create_initial_weights)

    def load_expert(expert):
        step = solution.bases[expert].expand_coordinates(solution.deltas[expert])
        return {"linear": model.create_initial_weights(expert)["linear"] + step}

    shared["linear"] = shared["linear"] + solution.deltas[SHARED]
    change = (trainer._compute_training_logits(solution.batch.rows, shared, load_expert) - before).sum(axis=0)
    assert np.abs(change).max() > 0.5
    np.testing.assert_allclose(change, _DAMPING * (solution.batch.logits - before.sum(axis=0)), atol=1e-3)


def test_recruited_author_trains_an_expert_without_notes_on_five_others(model, fitted):
    trainer = create_trainer(model, CLINICS[0])
    selected = sorted(trainer.select_experts(2, fitted))
    unused = next(expert for expert in range(64) if expert not in trainer.count_usage(fitted))
    expected = list(trainer.train_experts(2, fitted, selected, model.create_initial_weights))
    recruited, *others = trainer.train_experts(2, fitted, [unused, *selected], model.create_initial_weights)
    assert (recruited.expert, recruited.example_count) == (unused, 5)
    assert np.abs(recruited.delta["linear"]).max() > 0.01
    for update, reference in zip(others, expected, strict=True):
        np.testing.assert_allclose(update.delta["linear"], reference.delta["linear"], atol=1e-5)
