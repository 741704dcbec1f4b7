"""Input that gets another meaning without a message. The phrases are model-labelled."""

from tests.model.builtin.test_measurements import create_network, run_rounds
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("Training takes one reading of an uncertain negation")
def test_training_on_denials_gives_a_report_that_is_no_emergency_term_no_mild_label():
    network = create_network(())
    texts = [f"sore throat. {text}" for text in ("", "daytime cough", "no daytime syncope", "chest pain")]
    for name in "abcd":
        network.add_clinic(name, texts * 50, [4, 4, 4, 0] * 50)
    run_rounds(network, 10)
    rows = network.answer_texts("a", [texts[-1], "sore throat. syncope"]).format_rows("12345")
    assert rows[0]["label"] == "1"
    with expect_known_bug():
        assert rows[1]["label"] != "5"
