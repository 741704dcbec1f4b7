"""The unit check of a clinic with under five values. The network is in mg/dL."""

import pytest

from peermoe.model.personalisation import iterate_unit_variants
from tests.model.builtin.test_measurements import add_clinic, create_notes, list_ignored_cells, train_network

DISTRIBUTION = {"normal": (3.8, 7), "abnormal": (15, 30)}


@pytest.fixture(scope="module")
def network():
    return train_network("glucose", [lambda value: round(value * 18)] * 4, **DISTRIBUTION)


@pytest.mark.parametrize("value_count", [1, 2, 4])
def test_few_values_in_another_unit_allow_no_mild_label(network, value_count):
    add_clinic(network, 4, str, count=value_count, **DISTRIBUTION)
    rows = network.answer_texts("c4", create_notes("glucose", [70, "5 mmol/L"])).format_rows("12345")
    assert [row["label"] for row in rows] == [None, "4"]


@pytest.mark.parametrize("values", [[90], [900], [40], [20, 90, 100], ["5 mmol/L"]])
def test_few_values_in_the_networks_unit_are_compatible(network, values):
    network.add_clinic("c5", create_notes("glucose", values), [3] * len(values))
    assert not list_ignored_cells(network, "c5", [90])


def test_refit_can_reproduce_parts_that_were_approved_without_the_check(network):
    add_clinic(network, 6, str, count=2, **DISTRIBUTION)
    assert list_ignored_cells(network, "c6", [70])
    trainer = network.trainers["c6"]
    variants = iterate_unit_variants(trainer, trainer.export_personal())
    assert {"column.\nglucose" in variant for variant in variants} == {False, True}
