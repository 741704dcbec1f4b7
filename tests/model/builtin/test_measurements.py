"""Numeric columns in simulated networks, whose shared updates pass through the real fixed-point sums."""

import numpy as np
import pytest

from peermoe.columns import create_record
from peermoe.config import NoteFormat
from peermoe.data.schema import bind_columns, join_records
from peermoe.matching import create_matcher
from peermoe.model import registry
from peermoe.model.aggregation import quantise_update
from peermoe.model.layout import Layout
from peermoe.model.personalisation import fit_personal_parts
from peermoe.model.protocol import SHARED
from peermoe.simulation.network import SimulatedNetwork


def create_notes(column, values, text="cough"):
    note_format = bind_columns(NoteFormat(), ("text", column))
    return list(join_records([{"text": text, column: value} for value in values], note_format))


def add_clinic(
    network, index, format_value, normal=(36.2, 37.4), abnormal=(38.8, 40.5), share=0.3, count=200
):
    """The label is 2 for an abnormal value, and otherwise 4."""
    generator = np.random.default_rng(index)
    is_abnormal = generator.random(count) < share
    values = np.where(is_abnormal, generator.uniform(*abnormal, count), generator.uniform(*normal, count))
    notes = create_notes(network.model.spec.columns[1], map(format_value, values.round(1).tolist()))
    network.add_clinic(f"c{index}", notes, np.where(is_abnormal, 1, 3).tolist())


def create_network(columns):
    spec = registry.create_spec("builtin", "12345", columns=columns)
    model, aggregator = registry.load_model(spec), registry.create_aggregator(spec)
    return SimulatedNetwork(model, aggregator, create_matcher("usage", spec))


def train_network(column, formatters, round_count=12, **distribution):
    network = create_network(("text", column))
    for index, format_value in enumerate(formatters):
        add_clinic(network, index, format_value, **distribution)
    run_rounds(network, round_count)
    return network


def run_rounds(network, round_count):
    for _ in range(round_count):
        network.run_round()


def predict_labels(network, values, clinic="c0"):
    probabilities = network.predict_texts(clinic, create_notes(network.model.spec.columns[1], values))
    return (probabilities.argmax(axis=1) + 1).tolist()


def list_ignored_cells(network, clinic, values):
    notes = create_notes(network.model.spec.columns[1], values)
    return network.trainers[clinic].route_texts(notes, network.shared).trainer_batch.ignored_cells


def format_fahrenheit(celsius):
    return f"{celsius * 1.8 + 32:.1f}"


def omit_value(_):
    return None


def test_celsius_and_fahrenheit_clinics_share_a_column():
    network = train_network("temperature", [str] * 5 + [format_fahrenheit])
    for clinic in ("c0", "c5"):
        assert predict_labels(network, [36.6, 97.9, "36.6 C", 39.5, 103.1], clinic) == [4, 4, 4, 2, 2]
    assert network.predict_texts("c0", ["cough, T 39.5", "cough, Temp 97.9F"]).argmax(axis=1).tolist() == [
        1,
        3,
    ]


@pytest.mark.parametrize("column", ["glucose", "marker"])
def test_a_clinic_in_another_unit_is_refused_by_name_and_affects_no_other(column, caplog):
    formatters = [lambda value: round(value * 18)] * 4 + [str]
    network = train_network(column, formatters, normal=(4, 7), abnormal=(15, 30))
    assert predict_labels(network, [75, 120, 400]) == [4, 4, 2]
    assert list_ignored_cells(network, "c4", [5]) == {0: [(column, "incompatible_unit")]}
    assert f"column {column!r} is not used" in caplog.text
    if column == "glucose":
        assert predict_labels(network, ["5 mmol/L", "25 mmol/L"], "c4") == [4, 2]


@pytest.mark.parametrize("is_training", [True, False])
def test_personal_parts_keep_an_incompatible_column_unused_without_the_notes(is_training):
    network = train_network("marker", [lambda value: round(value * 18)] * 4, 5)
    weights = {**network.export_experts(), SHARED: network.shared}
    source, copy = (network.model.create_trainer("other") for _ in range(2))
    notes = create_notes("marker", [36, 37, 39, 40] * 25)
    copy.import_personal(fit_personal_parts(source, notes, [3, 3, 1, 1] * 25, weights.get, is_training))
    batch = copy.route_texts(notes[:1], network.shared)
    assert batch.trainer_batch.ignored_cells == {0: [("marker", "incompatible_unit")]}


def test_the_statistics_follow_when_most_clinics_change_their_unit():
    network = train_network("marker", [lambda value: round(value * 10)] * 4, 5)
    for index in range(3):
        add_clinic(network, index, str)
    run_rounds(network, 10)
    assert predict_labels(network, [36.6, 40]) == [4, 2]


@pytest.mark.parametrize("shift", [0, 0.16])
def test_statistics_of_release_0_1_are_refitted_only_if_they_are_wrong(shift):
    """One Fahrenheit clinic of six shifted the quantiles by 0.16."""
    network = train_network("temperature", [str] * 4, 3)
    quantiles = network.shared["column_quantiles"] + np.float32(0.002)
    stored = {"column_counts": np.float32([800]), "column_quantiles": quantiles + np.float32(shift)}
    network.shared = {**network.shared, **stored}
    run_rounds(network, 10)
    assert predict_labels(network, [36.6, 39.5]) == [4, 2]
    np.testing.assert_allclose(network.shared["column_quantiles"], quantiles, atol=shift / 16)


def test_a_rare_low_saturation_is_urgent():
    distribution = {"normal": (95, 100), "abnormal": (74, 91), "share": 0.023, "count": 1500}
    # A few saturations of 92 are normal, and share a quantile bin with abnormal ones.
    network = train_network("o2sat", [lambda value: 92 if value == 95 else round(value)] * 4, **distribution)
    assert predict_labels(network, [84, 88, 90, 92]) == [2, 2, 2, 4]


def test_a_critical_vital_sign_is_learned_from_other_columns():
    columns = ("text", "heartrate", "o2sat")
    network = create_network(columns)
    rates = [*range(60, 100), *range(135, 150)] * 4
    notes = [create_record(columns, ["cough", str(rate), str(96 + rate % 5)]) for rate in rates]
    for index in range(3):
        network.add_clinic(f"c{index}", notes, [1 if rate > 130 else 3 for rate in rates])
    run_rounds(network, 12)
    records = [create_record(columns, ["cough", "80", saturation]) for saturation in ("93", "91")]
    borderline, critical = network.predict_texts("c0", records)[:, 1]
    assert critical > 2 * borderline


def test_an_unreadable_measurement_gets_no_reassuring_label():
    network = train_network("temperature", [str] * 3)
    predictions = network.answer_texts("c0", create_notes("temperature", [36.6, 395, "39 kg", "hot"]))
    assert [reason is None for reason in predictions.abstain_reasons] == [True, False, False, False]


def test_three_clinics_of_seven_fit_a_column():
    network = train_network("temperature", [str] * 3 + [omit_value] * 4)
    assert predict_labels(network, [36.6, 39.5]) == [4, 2]


@pytest.mark.parametrize("recording_count", [1, 2])
def test_a_column_of_fewer_than_three_clinics_is_not_disclosed(recording_count):
    network = train_network("temperature", [str] * recording_count + [omit_value] * 3, 0)
    apply_sums, disclosed = network.aggregator.apply_sums, []

    def record_sums(round_number, shared, summaries, sums):
        disclosed.extend(tensor for name, tensor in sums.items() if name.startswith("column_"))
        return apply_sums(round_number, shared, summaries, sums)

    network.aggregator.apply_sums = record_sums
    run_rounds(network, 5)
    assert disclosed
    assert not any(tensor.any() for tensor in [*disclosed, network.shared["column_quantiles"]])
    assert list_ignored_cells(network, "c0", [39.5]) == {0: [("temperature", "unfitted_column")]}


def test_the_clear_part_of_an_update_does_not_depend_on_the_values():
    network = train_network("marker", [str] * 3, 1)
    add_clinic(network, 1, str, normal=(1, 40), abnormal=(50, 9000), count=30)
    headers = []
    for clinic in ("c0", "c1"):
        update = network.trainers[clinic].train_shared(2, network.shared, network.export_experts().get)
        layout = Layout(network.aggregator.get_update_shapes(network.shared))
        (summary, exponents), _ = quantise_update(layout, update)
        name = "column_quantiles_0"
        headers.append((summary.norms[name], exponents[list(layout.shapes).index(name)]))
    assert headers[0][0] > 0
    assert headers[0] == pytest.approx(headers[1])
