"""An uncertain denial in the training notes trains no report. The phrases are model-labelled."""

import pytest

from tests.model.builtin.test_measurements import create_network, run_rounds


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
    network = create_network(())
    texts = [f"sore throat. {text}" for text in ("", "daytime cough", denial, finding)]
    for name in "abcd":
        network.add_clinic(name, texts * 50, [4, 4, 4, 0] * 50)
    run_rounds(network, 10)
    rows = network.answer_texts("a", [*texts[2:], "sore throat. seizure"]).format_rows("12345")
    assert [row["label"] for row in rows] == ["5", "1", expected]
