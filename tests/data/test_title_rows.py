"""A line with only the column's name is a title if a wider table has that column."""

import io
from pathlib import Path

import pytest

from peermoe.data.table import find_header


@pytest.mark.parametrize(
    ("content", "line_number"),
    [
        ("Chief Complaint\nvisit_id,chief_complaint,room\n1,overdose,A\n2,rash,B\n", 2),
        ("Chief Complaint\nMarch\n\nvisit_id;chief_complaint\n1;overdose\n", 4),
        ("Chief Complaint\nchief complaint, cough\nrash\n", 1),
        ("Chief Complaint\nchief complaint, cough\nchief complaint, rash\n", 1),
    ],
)
def test_header_is_that_of_the_widest_table(content, line_number):
    assert find_header(Path("a.csv"), io.StringIO(content), ["chief_complaint"])[0] == line_number
