from msgspec.structs import replace

from peermoe.clinic.health import compute_input_digests
from peermoe.config import NoteFormat
from peermoe.coordinator.dashboard.alarms import list_input_warnings
from peermoe.protocol.control import Health
from tests.ledger.builders import create_genesis


def test_other_structured_columns_are_reported_in_a_network_that_records_none():
    spec = replace(create_genesis().model, columns=())
    layouts = {"a": ("text", "hr", "bp"), "b": ("complaint", "BP", "HR"), "c": ("text",)}
    reports = {
        name: Health("", input_digests=compute_input_digests(spec, spec, NoteFormat(text_columns=columns)))
        for name, columns in layouts.items()
    }
    (warning,) = list_input_warnings(reports | {"absent": None})
    assert "`text_columns` differs from that of 2 other clinics at c," in warning
    del reports["c"]
    assert not list_input_warnings(reports)
