"""A clinic has changed to the network's unit, and has deleted its entry instead of declaring that unit."""

from peermoe.clinic.local_spec import update_release_spec
from tests.clinic.test_local_spec import GLUCOSE, create_config, create_genesis
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("A return to an earlier release can give its unit to a later one")
def test_later_release_keeps_its_unit_after_a_return_to_an_earlier_one():
    later = create_genesis(GLUCOSE).model
    earlier = later.apply_local_units(("glucose:number:mmol/L",))
    assert earlier.get_columns() != later.get_columns()
    # After the return, the earlier release is the last served one.
    updated = update_release_spec(later, create_config(), [earlier, later])
    with expect_known_bug():
        assert updated.get_columns() == later.get_columns()
