"""A rollback, like `model replace`, cannot turn off a name filter."""

import pytest
from msgspec.structs import replace

from peermoe.coordinator.core.releases import create_release
from peermoe.coordinator.core.rollbacks import roll_back_to_release
from peermoe.errors import RefusalError
from peermoe.ledger.models import describe_model
from peermoe.ledger.records import ModelReplaced
from peermoe.text import Vocabulary
from tests.coordinator.test_machine import Driver


def test_rollback_to_a_model_without_a_filter_is_refused():
    driver = Driver()
    context, state = driver.machine._context, driver.view.state
    spec = state.genesis.model
    state.genesis = replace(state.genesis, model=replace(spec, vocabulary=Vocabulary(is_closed=False)))
    create_release(context, "unfiltered", 0.0)
    state.is_round_open = False
    model = replace(describe_model(state.genesis), spec=replace(spec, vocabulary=Vocabulary()))
    state.apply_record(ModelReplaced(model=model, round=state.round_number, changes=()))
    with pytest.raises(RefusalError, match="has no name filter"):
        roll_back_to_release(context, None, "unfiltered")
