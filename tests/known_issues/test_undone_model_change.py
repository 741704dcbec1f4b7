"""What a clinic makes of the ledger's models after `rollback --release` has undone a model change."""

from contextlib import suppress

from peermoe.clinic.local_spec import create_current_spec
from peermoe.config import NoteFormat
from peermoe.errors import InputError
from peermoe.ledger.models import compute_model_id, describe_model, prune_models, set_model
from tests.clinic.test_local_spec import GLUCOSE, create_config, create_genesis, replace_model
from tests.support.known_bugs import expect_known_bug, mark_known_bug


def undo_change(founded, changed):
    """Only the founding model has a release."""
    return prune_models(set_model(changed, describe_model(founded)), {compute_model_id(founded)})


@mark_known_bug("Undoing an added column takes down the clinics that declare its unit")
def test_clinic_with_the_unit_of_an_undone_column_loads_the_restored_model():
    founded = create_genesis("heartrate:number")
    extended = replace_model(founded, create_genesis("heartrate:number", GLUCOSE).model)
    config = create_config(notes=NoteFormat(columns=("glucose:number:mmol/L",)))
    assert create_current_spec(config, extended).get_columns()[2].local_unit
    restored, spec = undo_change(founded, extended), None
    with suppress(InputError):
        spec = create_current_spec(config, restored)
    with expect_known_bug():
        assert spec == founded.model
