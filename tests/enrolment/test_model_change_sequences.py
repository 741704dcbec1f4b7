"""Seeded sequences of model changes, promotions, rollbacks, restarts and lost disks on a deployed network.

One clinic has its own unit and FHIR sources. Between two promotions, `approved` gives the same answers.
"""

import pytest

from tests.support.model_changes import Operator, create_deployment
from tests.support.sweeps import mark_exhaustive

STEP_NAMES = (
    *("replace_columns", "replace_columns", "replace_labels", "set_option", "promote_release"),
    *("roll_back_model", "restart_node", "lose_disk", "lose_disk"),
)


@pytest.fixture
def deployment(tmp_path):
    with create_deployment(tmp_path) as result:
        yield result


@pytest.mark.parametrize("seed", mark_exhaustive(range(3), excluding=[0]))
def test_approved_answers_change_only_at_a_promotion(deployment, seed):
    operator = Operator(deployment, seed)
    operator.start_network()
    for name in operator.random.sample(STEP_NAMES, len(STEP_NAMES)):
        print(name)
        getattr(operator, name)()
        operator.check_answers()


def test_release_with_a_removed_column_keeps_its_unit_and_is_compared_with_it(deployment):
    operator = Operator(deployment, 0)
    operator.start_network()
    operator.replace_columns(["heartrate"])
    operator.lose_disk()
    operator.run_command("release", "without-troponin")
    assert (
        "newly under-triaged" in operator.run_command("promote", "without-troponin", expected_code=1).stderr
    )
    for path in (deployment.directory / "data").glob("*/test.csv"):
        path.write_text(path.read_text().replace("troponin", "other", 1))
    refusal = operator.run_command("promote", "without-troponin", expected_code=1).stderr
    assert "not_evaluated" in refusal and "missing_column" in refusal
    operator.check_answers()
