import itertools
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.columns import create_record
from peermoe.errors import InputError
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import registry
from peermoe.model.budget import TrainingBudget
from peermoe.model.deltas import expand_delta
from peermoe.model.export import load_offline_model, write_model_file
from peermoe.model.factors import FactoredMatrix, Factors
from peermoe.model.transformer import personal, share
from peermoe.model.transformer.cohort import COHORT_EXPERT
from peermoe.simulation.network import SimulatedNetwork
from tests.support.tiny_encoder import write_tiny_encoder

TOPICS = {
    "breathing": ("short of breath", "difficulty breathing", "wheezing"),
    "skin": ("itchy rash", "red spots on skin", "eczema flare"),
    "limb": ("twisted ankle", "sprained wrist", "broken foot"),
}
ASIDES = ("since morning", "for two days", "after work", "overnight", "getting worse", "at home")
NOTES = [
    (f"{wording}. {aside}", label)
    for aside in ASIDES
    for label, wordings in enumerate(TOPICS.values())
    for wording in wordings
]
TEXTS = [wordings[0] for wordings in TOPICS.values()]
# With five labels or fewer, the model would be a blend.
LABELS = [*TOPICS, "eye", "ear", "tooth"]
CLINIC = "clinic-0"
MATRIX = "layers.2.output.dense.weight"


@pytest.fixture(scope="module")
def encoder_directory(tmp_path_factory):
    words = sorted({word for text, _ in NOTES for word in text.replace(".", "").split()})
    return write_tiny_encoder(tmp_path_factory.mktemp("encoder"), words)


def train_network(directory, notes=NOTES, round_count=7, labels=LABELS, columns=(), **options):
    spec = registry.create_spec(
        "transformer",
        list(labels),
        1,
        0,
        {"encoder": str(directory), **options},
        columns,
    )
    matcher = create_matcher(DEFAULT_STRATEGY, spec)
    network = SimulatedNetwork(registry.load_model(spec), registry.create_aggregator(spec), matcher)
    for index in range(3):
        network.add_clinic(f"clinic-{index}", *zip(*notes[index:], *notes[:index], strict=True))
    for round_number in range(1, round_count + 1):
        network.run_round(fits_personal_parts=round_number == round_count)
    return network


@pytest.fixture(scope="module")
def network(encoder_directory):
    return train_network(encoder_directory)


@pytest.fixture(scope="module")
def blend(encoder_directory):
    return train_network(encoder_directory, labels=TOPICS)


def create_trainer(network, notes=NOTES):
    trainer = network.model.create_trainer("other")
    trainer.set_notes(*zip(*notes, strict=True))
    return trainer


def read_values(delta):
    return {name: getattr(change, "values", change) for name, change in delta.items()}


def train_round(trainer, round_number, shared, experts):
    selected = sorted(trainer.select_experts(round_number, shared))
    updates = trainer.train_experts(round_number, shared, selected, experts.get)
    return {update.expert: read_values(update.delta) for update in updates}


def predict_texts(trainer, texts, shared, experts):
    return trainer.predict_batch(trainer.route_texts(texts, shared), shared, experts)


def test_network_learns_and_abstains_without_a_basis_for_an_answer(network):
    predictions = network.answer_texts(
        CLINIC, [*TEXTS, "", "the quarterly invoice lists seven green tractors"]
    )
    assert predictions.label_indices[:3].tolist() == [0, 1, 2]
    assert predictions.abstain_reasons[3:] == ["empty_text", "unfamiliar_text"]


def test_untrained_network_abstains(encoder_directory):
    answers = train_network(encoder_directory, round_count=0).answer_texts(CLINIC, TEXTS)
    assert set(answers.abstain_reasons) == {"untrained_model"}


def test_encoder_learns_without_the_term_model(encoder_directory):
    network = train_network(encoder_directory, round_count=24, routed_experts_per_round=0)
    experts = network.export_experts()
    experts[0] = {**experts[0], "terms": np.zeros_like(experts[0]["terms"])}
    probabilities = predict_texts(
        create_trainer(network), [text for text, _ in NOTES], network.shared, experts
    )
    assert np.mean(probabilities.argmax(axis=1) == [label for _, label in NOTES]) > 0.8


def test_initial_head_classifies_before_any_training_and_stays_fixed(network, encoder_directory):
    shared = train_network(encoder_directory, round_count=1).shared
    experts = dict.fromkeys(range(64), network.model.create_initial_weights(0))
    probabilities = predict_texts(create_trainer(network), [text for text, _ in NOTES], shared, experts)
    assert np.mean(probabilities.argmax(axis=1) == [label for _, label in NOTES]) > 0.6
    assert np.array_equal(shared["initial_head_weight"], network.shared["initial_head_weight"])


def test_contributions_are_coordinates_on_each_experts_public_basis(network):
    trainer, spec, experts = create_trainer(network, NOTES * 5), network.model.spec, network.export_experts()
    selected, codec = sorted(trainer.select_experts(9, network.shared)), UpdateCodec(spec, "lowrank")
    assert len(selected) == 6
    for update in trainer.train_experts(9, network.shared, selected, experts.get):
        expert, values = update.expert, read_values(update.delta)
        assert ("terms" in values) == (expert == 0)
        if expert == COHORT_EXPERT:
            assert values.keys() == {"output_weight", "output_bias"}
        else:
            assert values[MATRIX].shape == (32, 2 if expert else 16)
            assert values[MATRIX].any()
        decoded = codec.layout.split_vector(codec.decode_update(codec.encode_delta(update.delta, expert)))
        for name, dense in expand_delta(spec, expert, experts[expert], update.delta).items():
            assert np.abs(decoded[name] - dense).max() <= 0.02 * np.abs(dense).max() + 1e-4


def test_matrices_train_at_full_rank(encoder_directory):
    network = train_network(encoder_directory, round_count=6, general_rank=64, routed_rank=64)
    deltas = train_round(create_trainer(network, NOTES * 5), 9, network.shared, network.export_experts())
    assert [delta[MATRIX].shape for delta in deltas.values() if MATRIX in delta] == [(32, 64)] * 5
    assert network.export_experts()[0][MATRIX].any()


def test_cohort_expert_learns_a_practice_that_spans_all_topics(network):
    trainer = create_trainer(network, [(text, (1, 0, 2)[label]) for text, label in NOTES] * 3)
    experts, texts = network.export_experts(), [text for text, _ in NOTES]
    # The prior of so small a network would allow no such change.
    shared = {**network.shared, "note_counts": 100 * network.shared["note_counts"]}
    initial = experts[COHORT_EXPERT]
    for round_number in range(20):
        (update,) = trainer.train_experts(round_number, shared, [COHORT_EXPERT], experts.get)
        base, delta = experts[COHORT_EXPERT], read_values(update.delta)
        experts[COHORT_EXPERT] = {name: base[name] + delta.get(name, 0) for name in base}
    expected = [(1, 0, 2)[label] for _, label in NOTES]
    assert np.mean(predict_texts(trainer, texts, shared, experts).argmax(axis=1) == expected) > 0.7
    assert all(route[1] == COHORT_EXPERT for route in trainer.route_texts(texts, shared).experts)
    trainer.personalise_model(1, shared, experts.get)
    own, root = (trainer.score_expert(COHORT_EXPERT, shared, w) for w in (experts[COHORT_EXPERT], initial))
    assert own.loss_sum < root.loss_sum


def test_general_expert_does_not_depend_on_the_routed_ones(network, encoder_directory):
    experts = train_network(encoder_directory, routed_experts_per_round=0).export_experts()
    assert np.array_equal(experts[0][MATRIX], network.export_experts()[0][MATRIX])
    assert [expert for expert, tensors in experts.items() if tensors[MATRIX].any()] == [0]


def test_word_of_one_note_does_not_enter_the_term_weights(network):
    experts = network.export_experts()
    experts[0] = {**experts[0], "terms": np.zeros_like(experts[0]["terms"])}

    def find_trained_terms(*texts):
        trainer = create_trainer(network, [*NOTES, *((text, 1) for text in texts)])
        return np.flatnonzero(train_round(trainer, 9, network.shared, experts)[0]["terms"]).tolist()

    assert find_trained_terms("psoriasis") == find_trained_terms() != find_trained_terms(*["psoriasis"] * 2)


@pytest.mark.parametrize(
    ("round_number", "update_count", "momentum"), [(10, 8, 0.64), (11, 9, 0), (9, 7, 0), (10, 3, 0)]
)
def test_own_step_is_continued_except_after_a_gap_a_repeat_or_a_rollback(
    network, round_number, update_count, momentum
):
    experts, trainer = network.export_experts(), create_trainer(network)
    shared = {**network.shared, "update_count": np.array([update_count], np.float32)}
    first, second, fresh = (
        train_round(*arguments, experts)[0]["output_weight"]
        for arguments in (
            (trainer, 9, network.shared),
            (trainer, round_number, shared),
            (create_trainer(network), round_number, shared),
        )
    )
    assert np.abs(first).max() > 1e-4
    assert second - fresh == pytest.approx(momentum * first / 1.8, abs=1e-6)


def test_step_that_a_rollback_of_one_round_has_withdrawn_is_not_continued(network):
    experts, trainer = network.export_experts(), create_trainer(network)
    train_round(trainer, 9, network.shared, experts)
    trainer.handle_rollback()
    second, fresh = (
        train_round(item, 10, network.shared, experts)[0]["output_weight"]
        for item in (trainer, create_trainer(network))
    )
    assert second == pytest.approx(fresh, abs=1e-6)


def test_contribution_of_another_author_is_not_continued(network):
    experts, deltas = network.export_experts(), []
    # An equal bias for all labels changes no gradient.
    for bias in (0, 1):
        train_round(trainer := create_trainer(network), 9, network.shared, experts)
        changed = {**experts, 0: {**experts[0], "output_bias": experts[0]["output_bias"] + np.float32(bias)}}
        shared = {**network.shared, "update_count": network.shared["update_count"] + 1}
        deltas.append(train_round(trainer, 10, shared, changed)[0]["output_bias"])
    assert deltas[1] == pytest.approx(deltas[0], abs=1e-4)


def test_factored_and_dense_experts_give_the_same_answers(network):
    generator, dense, factored = np.random.default_rng(0), {}, {}
    for expert, tensors in network.export_experts().items():
        rank = 1 + expert % 3
        factors = Factors(*(generator.normal(0, 0.3, s).astype(np.float32) for s in ((32, rank), (rank, 64))))
        tensors = {**tensors, **{n: 0 * v for n, v in tensors.items() if expert and n.startswith("layers.")}}
        dense[expert] = {**tensors, MATRIX: factors.left @ factors.right}
        factored[expert] = {**tensors, MATRIX: FactoredMatrix((32, 64), None, 1, lambda f=factors: f)}
    first, second, unchanged = (
        predict_texts(network.trainers[CLINIC], TEXTS, network.shared, experts)
        for experts in (dense, factored, network.export_experts())
    )
    # A dense change is rounded to 16 bits with its matrix.
    assert np.abs(first - second).max() < 1e-4 < np.abs(first - unchanged).max()


def test_prediction_depends_on_neither_the_batch_nor_concurrent_training(network):
    texts, trainer, experts = (
        [text for text, _ in NOTES] * 2,
        create_trainer(network),
        network.export_experts(),
    )
    expected = np.concatenate([predict_texts(trainer, [text], network.shared, experts) for text in texts[:9]])
    with ThreadPoolExecutor() as pool:
        training = pool.submit(lambda: [train_round(trainer, n, network.shared, experts) for n in range(5)])
        for _ in range(3):
            assert predict_texts(trainer, texts, network.shared, experts)[:9] == pytest.approx(
                expected, abs=1e-5
            )
        training.result()


def test_personal_fit_follows_the_clinics_labels_and_leaves_a_copy_unchanged(network):
    trainer, experts = (
        create_trainer(network, [(t, (i + 1) % 3) for t, i in NOTES] * 3),
        network.export_experts(),
    )
    unfitted, texts = trainer.copy_trainer(), [text for text, _ in NOTES[:9:3]]
    trainer.personalise_model(1, network.shared, experts.get)
    assert predict_texts(trainer, texts, network.shared, experts).argmax(axis=1).tolist() == [1, 2, 0]
    assert predict_texts(unfitted, texts, network.shared, experts).argmax(axis=1).tolist() == [0, 1, 2]


def test_signatures_and_scores_serve_the_matcher(network):
    trainer, experts = create_trainer(network, NOTES * 10), network.export_experts()
    trainer.personalise_model(1, network.shared, experts.get)
    signatures = trainer.compute_signatures(network.shared, experts.get)
    assert signatures.keys() == trainer.count_usage(network.shared).keys() - {0}
    assert all(item.proxy and item.residual for item in signatures.values())
    expert = next(e for e in signatures if trainer.score_expert(e, network.shared, experts[e]).note_count)
    wrong = {**experts[expert], "output_weight": -20 * network.shared["initial_head_weight"]}
    own, other = (trainer.score_expert(expert, network.shared, w).loss_sum for w in (experts[expert], wrong))
    assert own < other


@pytest.mark.parametrize("label_count", [2, 6])
def test_measurement_in_a_column_decides_the_label(encoder_directory, label_count):
    columns = ("text", "heartrate")
    rates = itertools.cycle((62, 135, 75, 150, 84, 142, 70))
    notes = [
        (create_record(columns, (t, str(r))), int(r > 120)) for (t, _), r in zip(NOTES, rates, strict=False)
    ]
    network = train_network(encoder_directory, notes, labels=LABELS[:label_count], columns=columns)
    records = [create_record(columns, ("wheezing", rate)) for rate in ("72", "145", "9999")]
    answers = network.answer_texts(CLINIC, records)
    assert answers.label_indices.tolist() == [0, 1, -1]
    assert answers.ignored[2] == [("heartrate", "implausible_value")]


def test_blend_trains_both_models_and_prefers_the_better_one(blend):
    deltas = train_round(create_trainer(blend, NOTES * 5), 9, blend.shared, blend.export_experts())
    assert len(deltas) == 8
    assert all(delta["linear"].any() and delta[MATRIX].any() for delta in deltas.values())
    assert blend.answer_texts(CLINIC, TEXTS).label_indices.tolist() == [0, 1, 2]
    # The encoder is random.
    prior = share.get_builtin_share({share.EVIDENCE: np.zeros_like(share.SHARES)})
    assert share.get_builtin_share(blend.shared) > prior + 0.02


def test_share_follows_the_evidence_of_most_clinics():
    evidence = share.sum_evidence(np.array([[0.3] * 20, [0.9] * 20], np.float32))[share.EVIDENCE]
    updates = np.array([*[evidence] * 6, *[0 * evidence] * 9, -1e6 * evidence])
    weights = share.weigh_evidence(np.linalg.norm(updates, axis=1))
    assert share.get_builtin_share({share.EVIDENCE: weights @ updates}) < 0.25


def test_expert_without_enough_notes_is_trained_once_it_is_assigned(network):
    trainer, experts = create_trainer(network), network.export_experts()
    expert = min(experts.keys() - trainer.count_usage(network.shared).keys())
    assert expert not in trainer.select_experts(9, network.shared)
    (update,) = trainer.train_experts(9, network.shared, [expert], experts.get)
    assert update.example_count == 5
    assert update.delta["output_weight"].values.any()


@pytest.mark.parametrize("fixture_name", ["network", "blend"])
def test_export_predicts_with_a_copy_of_the_encoder_only(request, fixture_name, encoder_directory, tmp_path):
    network = request.getfixturevalue(fixture_name)
    parts, path = network.trainers[CLINIC].export_personal(), tmp_path / "model.safetensors"
    path.write_bytes(write_model_file(network.model.spec, network.shared, network.export_experts(), parts))
    (tmp_path / "copy").symlink_to(encoder_directory)
    model = load_offline_model(path, encoder_directory=tmp_path / "copy")
    assert np.array_equal(model.predict_probabilities(TEXTS), network.predict_texts(CLINIC, TEXTS))
    with pytest.raises(InputError, match="has the digest"):
        load_offline_model(path, encoder_directory=write_tiny_encoder(tmp_path / "other", seed=1))


def fit_distinct_notes(network, *generals):
    """Return the trainer after a fit to each of `generals`, and the notes that the last one encoded."""
    notes = [(f"{text} {number}", label) for number in (1, 2) for text, label in NOTES]
    trainer, experts = create_trainer(network, notes), network.export_experts()
    encoder = trainer._composer.encoder
    for general in generals:
        with mock.patch.object(encoder, "compute_features", wraps=encoder.compute_features) as compute:
            trainer.personalise_model(1, network.shared, (experts | {0: general}).get)
    return trainer, sum(len(call.args[0]) for call in compute.call_args_list)


def read_personal_head(trainer):
    return trainer.export_personal()["transformer.head"]


def test_fit_after_a_merge_encodes_few_notes_and_is_exact_after_the_precomputation(network):
    previous, name = network.export_experts()[0], "layers.2.output.LayerNorm.bias"
    general = {**previous, name: previous[name] + np.linspace(-1, 1, 32, dtype=np.float32)}
    (expected, _), (trainer, count) = (
        fit_distinct_notes(network, *g) for g in ([general], [previous, general])
    )
    assert (count, trainer.has_provisional_fit, expected.has_provisional_fit) == (16, True, False)
    tolerance = 0.05 * float(np.abs(read_personal_head(expected)).max())
    assert read_personal_head(trainer) == pytest.approx(read_personal_head(expected), abs=tolerance)
    load_expert = (network.export_experts() | {0: general}).get
    list(trainer.precompute_round(trainer._notes, 2, network.shared, load_expert))
    trainer.personalise_model(1, network.shared, load_expert)
    assert not trainer.has_provisional_fit


def test_fit_after_a_rollback_uses_no_features_of_a_very_different_version(network):
    general = network.export_experts()[0]
    withdrawn = {**general, MATRIX: np.random.default_rng(0).normal(0, 30, (32, 64)).astype(np.float32)}
    trainer, count = fit_distinct_notes(network, withdrawn, general)
    assert (count, trainer.has_provisional_fit) == (2 * len(NOTES), False)


@pytest.mark.parametrize(("note_count", "favours_encoder"), [(1000, False), (100_000, True)])
def test_undecided_evidence_favours_the_encoder_only_in_a_large_network(note_count, favours_encoder):
    evidence = zeros = np.zeros_like(share.SHARES)
    for _ in range(8):
        evidence = share.update_evidence(evidence, zeros, note_count)
    assert (share.get_builtin_share({share.EVIDENCE: evidence}) < 0.5) == favours_encoder


def test_personal_fit_reverses_the_head_of_a_cohort_with_the_opposite_practice():
    generator = np.random.default_rng(0)
    features = generator.normal(size=(1060, 384)).astype(np.float32)
    weight = generator.normal(0, 0.1, (2, 384)).astype(np.float32)
    cohort, logits = {"output_weight": weight, "output_bias": np.zeros(2, np.float32)}, weight @ features.T
    labels, routes = logits.argmin(axis=0), np.zeros(len(features), np.intp)
    parts = personal.fit_parts(logits[:, :60], features[:60], routes[:60], labels[:60], False, cohort)
    assert np.mean(parts.correct_logits(logits, features, routes).argmax(axis=0)[60:] == labels[60:]) > 0.9


def count_selected_rows(trainer, shared):
    selected = trainer._list_rows(9, shared, trainer.select_experts(9, shared))
    return {expert: len(rows) for expert, rows in selected.items()}


@pytest.mark.parametrize(("repeat_count", "expected_count"), [(1, 64), (24, 16), (400, 5)])
def test_general_expert_trains_on_fewer_notes_if_they_are_long(network, repeat_count, expected_count):
    trainer = create_trainer(network, [("wheezing since this noon " * repeat_count, 0)] * 600)
    assert count_selected_rows(trainer, network.shared)[0] == expected_count


def count_trained_notes(network, trainer, budget_s):
    """Return the length of each batch. A note takes one second."""
    encoder, shared = trainer._composer.encoder, network.shared
    with mock.patch.object(encoder, "compute_gradients", wraps=encoder.compute_gradients) as compute:

        def list_lengths():
            return [len(call.args[0]) for call in compute.call_args_list]

        if budget_s is not None:
            trainer.limit_training_time(TrainingBudget(lambda: sum(list_lengths()), budget_s))
        assert train_round(trainer, 9, shared, network.export_experts()).keys() == {
            *trainer.select_experts(9, shared)
        }
        return list_lengths()


@pytest.mark.parametrize(("budget_s", "batch_count", "routed_length"), [(0, 1, 5), (47, 2, 8), (999, 4, 8)])
def test_budget_shortens_only_the_next_training(network, budget_s, batch_count, routed_length):
    trainer = create_trainer(network, NOTES * 12)
    lengths = count_trained_notes(network, trainer, budget_s)
    assert lengths[: batch_count + 1] == [16] * batch_count + [routed_length]
    assert count_trained_notes(network, trainer, None)[:5] == [16] * 4 + [8]


def test_spent_budget_keeps_the_minimum_of_notes(encoder_directory):
    network = train_network(encoder_directory, NOTES * 2, round_count=1, min_note_count=40)
    assert count_trained_notes(network, create_trainer(network, NOTES * 12), 0)[:3] == [16] * 3


def test_announced_example_counts_are_the_reported_ones(network):
    trainer, shared = create_trainer(network, NOTES * 12), network.shared
    announced = trainer.select_experts(9, shared)
    updates = trainer.train_experts(9, shared, sorted(announced), network.export_experts().get)
    assert {update.expert: update.example_count for update in updates} == announced


def test_eviction_of_the_general_expert_during_a_prediction_changes_no_bit(network, monkeypatch):
    trainer, texts, experts = create_trainer(network), [text for text, _ in NOTES], network.export_experts()
    # Experts without a change of the layers share one batch, as factored ones do.
    experts = {e: network.model.create_initial_weights(e) if e else experts[0] for e in experts}
    composer, get_version = trainer._composer, trainer._composer.get_version
    expected = predict_texts(trainer, texts, network.shared, experts)

    def evict_version(general):
        version = get_version(general)
        for _ in range(2):
            get_version(dict(general))
        return version

    monkeypatch.setattr(composer, "get_version", evict_version)
    assert np.array_equal(predict_texts(trainer, texts, network.shared, experts), expected)
