"""An uncertain denial in the training notes trains no report. The phrases are model-labelled."""

import pytest

from tests.model.builtin.test_measurements import create_network, run_rounds


def predict_report(denial, finding, report):
    """Train on a mild `denial` and an urgent `finding`, and return the answers to both and to `report`."""
    network = create_network(())
    texts = [f"sore throat. {text}" for text in ("", "daytime cough", denial, finding)]
    for name in "abcd":
        network.add_clinic(name, texts * 50, [4, 4, 4, 0] * 50)
    run_rounds(network, 10)
    return network.answer_texts("a", [*texts[2:], f"sore throat. {report}"]).format_rows("12345")


@pytest.mark.parametrize(
    "denial", ["no daytime {}", "no fever, cough, {}", "never had a {}", "free of {}", "{} No"]
)
@pytest.mark.parametrize(("finding", "expected"), [("chest pain", None), ("syncope", "1")])
def test_training_on_denials_gives_a_report_that_is_no_emergency_term_no_mild_label(
    denial, finding, expected
):
    rows = predict_report(denial.format("syncope"), finding, "syncope")
    assert [row["label"] for row in rows] == ["5", "1", expected]
    assert expected or [entry["reason"] for entry in rows[2]["ignored"]] == ["untrained_words: syncope"]


@pytest.mark.parametrize(
    "denial",
    [
        "no seizure",
        "no daytime seizure",
        "no fever, cough, seizure",
        "never had a seizure",
        "free of seizure",
        "Seizure No",
    ],
)
@pytest.mark.parametrize(("finding", "expected"), [("chest pain", None), ("seizure", "1")])
def test_training_on_denials_gives_a_report_no_mild_label(denial, finding, expected):
    assert [row["label"] for row in predict_report(denial, finding, "seizure")] == ["5", "1", expected]


def test_finding_that_few_notes_deny_uncertainly_gets_no_mild_label():
    network = create_network(())
    texts = [*["sore throat", "chest pain"] * 100, *["sore throat. no daytime syncope"] * 2]
    for name in "abcd":
        network.add_clinic(
            name,
            texts[: None if name == "a" else 200],
            ([4, 0] * 100 + [4, 4])[: None if name == "a" else 200],
        )
    run_rounds(network, 10)
    (row,) = network.answer_texts("b", ["sore throat. syncope"]).format_rows("12345")
    assert (row["label"], row["ignored"]) == (None, [{"field": "text", "reason": "untrained_words: syncope"}])
