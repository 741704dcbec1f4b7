"""A replacement cannot make the clinics read their numbers in another unit."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from peermoe.columns.declaration import parse_declaration
from peermoe.config import RoundConfig
from peermoe.coordinator.replacement_api import ReplacementApi
from peermoe.errors import RefusalError
from peermoe.ledger.models import describe_model, set_model
from peermoe.ledger.records import ReleaseCreated
from tests.coordinator.test_machine import Driver


def test_removed_column_keeps_its_unit_while_a_release_has_it():
    driver = Driver()
    state, founding = driver.view.state, describe_model(driver.view.state.genesis)
    api = ReplacementApi(
        SimpleNamespace(get_view=lambda: driver.view, config=SimpleNamespace(rounds=RoundConfig()))
    )
    first, second = (
        replace(founding, spec=replace(founding.spec, columns=("text", column.name), declarations=(column,)))
        for column in map(parse_declaration, ("glucose:number:mg/dL", "glucose:number:mmol/L"))
    )
    state.genesis = set_model(state.genesis, first)
    with pytest.raises(RefusalError, match="in that unit"):
        api._check_model(second)
    state.apply_record(ReleaseCreated(name="first", round=0, created_at=0.0, is_daily=False))
    state.genesis = set_model(state.genesis, founding)
    with pytest.raises(RefusalError, match="in that unit"):
        api._check_model(second)
    api._check_model(first)
