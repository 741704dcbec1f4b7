from pathlib import Path

import pytest

from peermoe.data.table import parse_table
from tests.support.known_bugs import expect_known_bug, mark_known_bug


@mark_known_bug("An unquoted note that looks like valid rows is truncated")
@pytest.mark.parametrize(
    "content",
    ["text,label\ncough\nlimp,1\n", "id,text\n17,cough\n\nlimp\n", "text,comment\ncough,limp,\n"],
)
def test_unquoted_note_is_not_truncated(content):
    first_row, *_ = parse_table(Path("today.csv"), content, ["text"])
    with expect_known_bug():
        assert first_row.values != ["cough"]
