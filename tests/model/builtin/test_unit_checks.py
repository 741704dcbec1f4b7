"""A number without a unit is not read on a scale that its clinic's notes contradict."""

import pytest

from peermoe.model.personalisation import fit_personal_parts
from peermoe.model.protocol import SHARED
from tests.model.builtin.test_measurements import (
    create_notes,
    list_ignored_cells,
    predict_labels,
    train_network,
)

GLUCOSE_DISTRIBUTION = {"normal": (4, 7), "abnormal": (15, 30)}


def test_bare_number_is_incompatible_if_the_notes_write_another_unit():
    network = train_network("glucose", ["{} mmol/L".format] * 4, **GLUCOSE_DISTRIBUTION)
    expected = {0: [("glucose", "incompatible_unit")]}
    assert list_ignored_cells(network, "c0", [5.5, "5.5 mmol/L", "99 mg/dL"]) == expected
    assert network.trainers["c0"].list_incompatible_columns(network.shared) == []

    weights = {**network.export_experts(), SHARED: network.shared}
    source, copy = (network.model.create_trainer("other") for _ in range(2))
    personal = fit_personal_parts(source, create_notes("glucose", ["5 mmol/L"] * 9), [3] * 9, weights.get)
    copy.import_personal(personal)
    assert (
        copy.route_texts(create_notes("glucose", [5.5]), network.shared).trainer_batch.ignored_cells
        == expected
    )


def test_bare_number_is_used_if_the_notes_write_the_unit_of_the_network():
    network = train_network("glucose", ["{} mmol/L".format] + [str] * 4, **GLUCOSE_DISTRIBUTION)
    assert list_ignored_cells(network, "c0", [5.5]) == {}
    assert predict_labels(network, [5.5, 25]) == [4, 2]


@pytest.mark.parametrize(("factor", "is_compatible"), [(0.001, False), (1000, False), (0.5, True), (3, True)])
def test_zeros_do_not_disable_the_scale_check(factor, is_compatible):
    formatters = [
        lambda value, scale=scale: f"{value * scale * (value > 3.8):g}" for scale in [1] * 5 + [factor]
    ]
    network = train_network("troponin", formatters, normal=(3, 14), abnormal=(200, 900), share=0.15)
    assert not list_ignored_cells(network, "c0", [500])
    assert bool(list_ignored_cells(network, "c5", [500 * factor])) != is_compatible


@pytest.mark.parametrize("column", ["visits", "pain"])
def test_column_of_mostly_zeros_admits_a_clinic_with_few_zeros(column):
    network = train_network(column, [lambda value: int(value > 38)] * 5 + [lambda value: 5 * (value > 36.3)])
    assert not any(list_ignored_cells(network, clinic, [5]) for clinic in ("c0", "c5"))
