"""The operators' actions in a verified ledger, as CSV."""

import csv
import io
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Final

import msgspec

from peermoe.ledger import records

_COLUMNS: Final = ("sequence", "time", "actor", "action", "details", "reason")
# Of a rollback, which has a record for each lineage.
_ROLLBACK_FIELDS: Final = ("release", "target_round")


def is_operator_action(record: records.Record) -> bool:
    """Actions of releases up to 0.2 have no actor either."""
    if isinstance(record, records.ReleaseCreated | records.ReleaseDeleted):
        return bool(record.actor) or not record.name.startswith(records.DAILY_PREFIX)
    if isinstance(record, records.VersionRolledBack):
        # A conversion is part of its `ModelReplaced`.
        return not (record.replaces_lost_head or (record.replaces_model and record.release is None))
    return isinstance(record, records.OperatorRecord)


def format_trail(actions: Iterable[tuple[int, records.Record]]) -> str:
    writer = csv.writer(output := io.StringIO())
    writer.writerow(_COLUMNS)
    previous = None
    for sequence, record in actions:
        cells = _describe_action(record)
        if not (cells == previous and isinstance(record, records.VersionRolledBack)):
            writer.writerow([sequence, *map(_escape_formula, cells)])
        previous = cells
    return output.getvalue()


def _escape_formula(text: str) -> str:
    """A spreadsheet would evaluate such a cell."""
    return "'" + text if text.startswith(("=", "+", "-", "@")) else text


def _describe_action(record: records.Record) -> list[str]:
    fields = msgspec.to_builtins(record)
    action, actor, time = fields.pop("type"), fields.pop("actor", ""), fields.pop("time", None)
    reason = fields.pop("operator_reason" if isinstance(record, records.NodeRevoked) else "reason", "")
    names = (
        _ROLLBACK_FIELDS
        if isinstance(record, records.VersionRolledBack)
        else fields.keys() - {"digest", "model"}
    )
    details = {name: value for name, value in fields.items() if name in names and value not in (None, (), {})}
    time_text = "" if time is None else datetime.fromtimestamp(time, UTC).isoformat(timespec="seconds")
    return [time_text, actor, action, msgspec.json.encode(details).decode(), reason]
