"""A client cannot learn the units of a clinic that has never answered it."""

from peermoe.columns.declaration import parse_declaration
from peermoe.data.unit_conflicts import find_unit_conflict, list_input_units
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A new client cannot know its first clinic's unit of age or pressure")
def test_age_in_months_is_not_read_in_years_by_the_next_clinic():
    units = list_input_units((parse_declaration("age:number"),))
    assert find_unit_conflict([{"age": 2}], units, {"age": "months"})
    with expect_known_bug():
        assert find_unit_conflict([{"age": 2}], units, {})
