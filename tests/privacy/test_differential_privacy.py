"""The accountant, the sensitivity of an update, and the rules under which its sum is opened."""

import math
import os

import msgspec
import numpy as np
import pytest

from peermoe.enrolment.genesis import ModelSettings, create_genesis
from peermoe.errors import InputError, RefusalError
from peermoe.ledger import records
from peermoe.ledger.privacy_budget import get_spent_epsilon, is_budget_spent
from peermoe.ledger.state import create_state
from peermoe.masking.primitives import KeyPair
from peermoe.masking.shared_parts import SumTerms, Unmasker, mask_values
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model import privacy, registry
from peermoe.model.aggregation import aggregate_updates, quantise_update
from peermoe.model.layout import Layout
from peermoe.model.privacy import SENSITIVITY, PrivacySettings
from peermoe.model.protocol import SHARED
from peermoe.model.transformer import private_gradient
from peermoe.simulation.network import SimulatedNetwork
from tests.support.known_bugs import expect_known_bug, mark_known_bug
from tests.support.tiny_encoder import write_tiny_encoder

pytest.importorskip("opendp")

COMPLAINTS = ("chest pain", "sore throat", "twisted ankle")
NOTES = [
    (f"{text} for {days} days", 2 * index) for days in range(2, 12) for index, text in enumerate(COMPLAINTS)
]


@pytest.fixture(scope="module")
def settings(tmp_path_factory):
    encoder = write_tiny_encoder(tmp_path_factory.mktemp("encoder"), " ".join(COMPLAINTS).split())
    options = {"encoder": str(encoder)}
    return ModelSettings(model="transformer", options=options, privacy=PrivacySettings(8, 4, 4))


@pytest.fixture(scope="module")
def model(settings):
    return registry.load_model(settings.create_spec())


@pytest.fixture
def noiseless(monkeypatch):
    target = "peermoe.model.transformer.private_trainer.draw_noise"
    monkeypatch.setattr(target, lambda _, count: np.zeros(count, np.int32))
    # The sensitivity is that of the integers to which the noise is added.
    monkeypatch.setattr("peermoe.model.transformer.private_trainer.compute_divisor", lambda _: 1)


def compute_update(model, notes, shared=None, round_number=1):
    trainer = model.create_trainer("clinic")
    trainer.set_notes([text for text, _ in notes], [label for _, label in notes])
    return trainer.train_shared(round_number, shared or model.create_initial_weights(SHARED), None)


@pytest.mark.parametrize(
    ("epsilon", "round_count", "clinic_count"), [(8, 40, 60), (0.1, 200, 3), (32, 1, 10_000)]
)
def test_smallest_sum_less_one_clinic_has_the_noise_of_the_analytic_bound(epsilon, round_count, clinic_count):
    """Theorem 8 of Balle and Wang (2018) is exact for a Gaussian, and independent of the accountant."""
    budget = privacy.create_budget(PrivacySettings(epsilon, round_count, clinic_count), 1.0)

    def compute_delta(scale, count):
        ratio, spent = SENSITIVITY * math.sqrt(count) / scale, budget.spent_epsilons[count]
        first, second = (math.erfc((spent / ratio + sign * ratio / 2) / math.sqrt(2)) / 2 for sign in (-1, 1))
        return first - math.exp(spent) * second

    scale = budget.noise_scale * math.sqrt(clinic_count - 1)
    assert all(compute_delta(scale, count) <= privacy.DELTA for count in range(1, round_count + 1))
    assert compute_delta(0.8 * scale, round_count) > privacy.DELTA
    assert 0.999 * epsilon < budget.spent_epsilons[-1] <= epsilon
    assert budget.noise_scale > 20
    assert 8 <= 8 * privacy.compute_divisor(budget) <= budget.noise_scale


def test_clinic_without_notes_sends_fresh_noise_under_the_same_header(model):
    first, second, trained = (compute_update(model, notes) for notes in ([], [], NOTES))
    layout = Layout({"sums": first.tensors["sums"].shape})
    assert quantise_update(layout, first)[0] == quantise_update(layout, trained)[0]
    noise = privacy.compute_divisor(model.spec.privacy) * quantise_update(layout, first)[1].view(np.int32)
    assert noise.std() == pytest.approx(model.spec.privacy.noise_scale, rel=0.05)
    assert abs(np.corrcoef(noise, second.tensors["sums"])[0, 1]) < 0.05


@pytest.mark.usefixtures("noiseless")
@pytest.mark.parametrize("weight_scale", [0, 1, 1e6])
def test_one_note_changes_an_update_by_its_own_bounded_term(model, weight_scale):
    generator, shared = np.random.default_rng(0), dict(model.create_initial_weights(SHARED))
    for name in ("terms", "initial_head_weight"):
        shared[name] = np.float32(weight_scale) * generator.standard_normal(shared[name].shape, np.float32)

    def compute_sums(notes):
        return compute_update(model, notes, shared).tensors["sums"].astype(np.int64)

    total, norms = compute_sums(NOTES), []
    for text in (NOTES[0][0], "", "no fever. " * 900, " ".join(f"pain {n} mg" for n in range(600))):
        for label in (0, 2):
            term = compute_sums([(text, label)])
            assert np.array_equal(compute_sums([*NOTES[:7], (text, label), *NOTES[7:]]), total + term)
            norms.append(np.linalg.norm(term))
    assert SENSITIVITY / 2 < max(norms) <= SENSITIVITY


@pytest.mark.usefixtures("noiseless")
def test_large_clinic_trains_on_every_note(model):
    sums = [compute_update(model, NOTES * count).tensors["sums"] for count in (1, 300)]
    assert np.array_equal(300 * sums[0], sums[1])


def test_sum_of_notes_with_one_label_is_correct_up_to_the_limit_and_refused_above_it(model, monkeypatch):
    sum_gradients, shared = private_gradient.sum_gradients, model.create_initial_weights(SHARED)

    def compute_magnitudes(note_count):
        """Return each input's gradient per note, in the sum of four clinics."""
        monkeypatch.setattr(
            private_gradient, "sum_gradients", lambda *arguments: note_count // 4 * sum_gradients(*arguments)
        )
        updates = [compute_update(model, [("pain", 0)]) for _ in range(4)]
        weights = aggregate_updates(registry.create_aggregator(model.spec), 1, shared, updates)
        return np.sqrt(weights[private_gradient.SQUARES]) / note_count

    expected = compute_magnitudes(100_000)
    assert 1_990_000 * expected.max() > 2**31
    assert compute_magnitudes(1_990_000) == pytest.approx(expected, abs=5)
    with pytest.raises(RefusalError, match="expected at most 2000000"):
        compute_magnitudes(2_010_000)


def test_no_update_follows_the_last_round(model):
    assert compute_update(model, NOTES, round_number=5) is None


def test_network_learns_and_abstains_before_and_on_an_unclear_emergency(model):
    matcher = create_matcher(DEFAULT_STRATEGY, model.spec)
    network = SimulatedNetwork(model, registry.create_aggregator(model.spec), matcher)
    for name in "abcd":
        network.add_clinic(name, *zip(*NOTES * 20, strict=True))
    assert network.answer_texts("a", COMPLAINTS).abstain_reasons == ["untrained_model"] * 3
    for _ in range(4):
        network.run_round(fits_personal_parts=False)
    assert network.answer_texts("a", COMPLAINTS).label_indices.tolist() == [0, 2, 4]
    assert network.answer_texts("a", ["twisted ankle for 3 days. seizure"]).label_indices[0] in (-1, 0)


def test_equal_personal_fits_have_different_bytes(model):
    trainer, fits = model.create_trainer("clinic"), []
    for _ in range(2):
        trainer.personalise_model(1, model.create_initial_weights(SHARED), model.create_initial_weights)
        fits.append(trainer.export_personal())
    assert not np.array_equal(fits[0]["salt"], fits[1]["salt"])
    trainer.import_personal(fits[0])
    assert np.array_equal(trainer.export_personal()["salt"], fits[0]["salt"])


@pytest.mark.parametrize(
    ("multipliers", "round_number", "is_refused"),
    [
        ([1] * 4, 4, False),
        ([1] * 3, 1, True),
        ([1, 1, 1, 0], 1, True),
        ([2, 1, 1, 1], 1, True),
        ([1] * 4, 5, True),
    ],
)
def test_unmasker_opens_only_a_sum_with_the_whole_noise(model, multipliers, round_number, is_refused):
    unmaskers = [Unmasker(KeyPair(os.urandom(32)), 8, model.spec.privacy) for _ in range(3)]
    keys, values = [item.public_key for item in unmaskers], np.zeros(8, np.uint32)
    envelopes = [mask_values(values, round_number, keys, os.urandom)[1][0] for _ in multipliers]
    terms = SumTerms(round_number, envelopes, [8], [[item] for item in multipliers])
    if is_refused:
        with pytest.raises(RefusalError, match="a private sum needs 4 updates"):
            unmaskers[0].sum_masks(terms, [0])
    else:
        assert len(unmaskers[0].sum_masks(terms, [0])) == 8


def test_ledger_that_has_lost_records_has_spent_the_budget(settings):
    state = create_state(create_genesis("test", settings, {"witness-1": "key"}))
    assert (get_spent_epsilon(state), is_budget_spent(state)) == (0, False)
    state.apply_record(records.RecordsLost(kept_sequence=1, seen_sequence=9, versions={}, clinics=("a",)))
    assert (get_spent_epsilon(state), is_budget_spent(state)) == (pytest.approx(8), True)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"model": "builtin"}, "needs --model transformer"),
        ({"model": "package.module:create_model"}, "needs --model transformer"),
        ({"masking": False}, "needs masks"),
        ({"encoding": "float32"}, "needs masks"),
        ({"columns": ("text", "heartrate")}, "no structured columns"),
    ],
)
def test_unsupported_setting_is_refused(settings, change, message):
    with pytest.raises(InputError, match=message):
        msgspec.structs.replace(settings, **change).create_spec()


@pytest.fixture(scope="module")
def list_abstain_reasons(model):
    network = SimulatedNetwork(
        model, registry.create_aggregator(model.spec), create_matcher("usage", model.spec)
    )
    for name in "abcd":
        network.add_clinic(name, *zip(*NOTES * 20, strict=True))
    network.run_round(fits_personal_parts=False)
    # Whatever the noise was, every text gets acuity 5.
    network.shared = {**network.shared, "initial_head_bias": np.array([0, 0, 0, 0, 1000], np.float32)}
    return lambda *texts: network.answer_texts("a", texts).abstain_reasons


def test_private_network_refuses_everyday_text_and_withholds_only_extreme_vital_signs(list_abstain_reasons):
    assert list_abstain_reasons("sore throat. SpO2 88%", "Why was my card refused?") == [
        None,
        "unfamiliar_text",
    ]
    assert set(list_abstain_reasons("sore throat. SpO2 60%", "sore throat. pulse absent")) == {
        "unreadable_input"
    }


@mark_known_bug("A private network or a custom model answers untrained findings")
def test_private_network_gives_an_untrained_finding_no_mild_label(list_abstain_reasons):
    trained, untrained = list_abstain_reasons("sore throat", "volvulus")
    assert trained is None
    with expect_known_bug():
        assert untrained is not None
