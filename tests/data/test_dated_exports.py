import csv
import random
from datetime import datetime, timedelta

import openpyxl
import pytest

from peermoe.config import NoteFormat
from peermoe.data.exports import check_exports

# Two or three visits a day, across the end of a year.
VISITS = [(datetime(2025, 11, 20) + timedelta(hours=9 * index), f"note {index}") for index in range(200)]
EXPECTED_TEXTS = [text for _, text in VISITS]
DAY_FORMATS = [
    *("%Y-%m-%d", "%Y/%-m/%-d", "%Y%m%d", "%d/%m/%Y", "%-m/%-d/%Y", "%d.%m.%y", "%m/%d/%y", "%y-%m-%d"),
    *("21%y-%m-%d", "%-d-%b-%y", "%b %-d, %Y", "%A, %B %d, %Y", "%-dth %B %Y", "%Y年%-m月%-d日"),
]
TIME_FORMATS = [
    *("%Y-%m-%d %H:%M:%S", "%Y-%m-%dT%H:%M:%S.%fZ", "%Y-%m-%dT%H:%M:%S-05:00", "%Y%m%d%H%M%S"),
    *("%-m/%-d/%Y %-I:%M %p", "%m/%d/%y %H%M", "%d.%m.%Y, %H:%M", "%d%b%Y:%H:%M:%S", "%s", "%s000"),
    *("%a, %d %b %Y %H:%M:%S GMT", "%b %e %Y %l:%M%p"),
]


def write_visits(path, visits, date_format="%Y-%m-%d", column="date", **other_columns):
    with path.open("w", newline="") as file:
        csv.writer(file).writerow([*other_columns, column, "text", "label"])
        csv.writer(file).writerows(
            [*(compute(time) for compute in other_columns.values()), time.strftime(date_format), text, 3]
            for time, text in visits
        )


def read_texts(directory):
    snapshot = check_exports(directory, "12345", NoteFormat())
    return snapshot.train.texts, snapshot.errors


def shuffle_visits():
    return random.Random(0).sample(VISITS, len(VISITS))


@pytest.mark.parametrize("date_format", DAY_FORMATS)
@pytest.mark.parametrize("step", [1, -1])
def test_an_export_sorted_either_way_is_read_oldest_first(tmp_path, date_format, step):
    write_visits(tmp_path / "train.csv", VISITS[::step], date_format)
    assert read_texts(tmp_path) == (EXPECTED_TEXTS, [])


@pytest.mark.parametrize("date_format", TIME_FORMATS)
def test_shuffled_rows_of_several_files_are_read_oldest_first(tmp_path, date_format):
    for index in range(3):
        write_visits(tmp_path / f"ward-{index}.csv", shuffle_visits()[index::3], date_format, "intime")
    assert read_texts(tmp_path) == (EXPECTED_TEXTS, [])


def test_overlapping_files_in_opposite_orders_and_formats_are_merged(tmp_path):
    write_visits(tmp_path / "b.csv", VISITS[:120], "%d/%m/%Y %H:%M")
    workbook = openpyxl.Workbook()
    for row in [("Arrived", "text", "label"), *((*visit, 3) for visit in VISITS[:80:-1])]:
        workbook.active.append(row)
    workbook.save(tmp_path / "a.xlsx")
    assert read_texts(tmp_path) == (EXPECTED_TEXTS, [])


@pytest.mark.parametrize("name_format", ["triage_%b_%Y", "export %m-%Y", "%d.%m.%Y", "ed_%-m-%-d-%y"])
def test_a_date_in_the_name_orders_files_without_a_date_column(tmp_path, name_format):
    for name in {time.strftime(name_format) for time, _ in VISITS}:
        visits = [visit for visit in VISITS if visit[0].strftime(name_format) == name]
        write_visits(tmp_path / f"{name}.csv", visits, "", "ward")
    assert read_texts(tmp_path) == (EXPECTED_TEXTS, [])


def test_other_dates_and_identifiers_do_not_order_the_notes(tmp_path):
    def compute_earlier_date(time):
        return (datetime(2020, 1, 1) - (time - VISITS[0][0])).date()

    columns = dict.fromkeys(["DOB", "Date of Birth", "last_visit_date"], compute_earlier_date)
    columns |= {"visit_id": lambda time: 46000 - time.day, "arrival_transport": lambda _: "walk in"}
    write_visits(tmp_path / "train.csv", VISITS, "", "ward", **columns)
    assert read_texts(tmp_path) == (EXPECTED_TEXTS, [])
    write_visits(
        tmp_path / "train.csv", VISITS[::-1], **columns, outtime=lambda time: time + timedelta(time.hour)
    )
    assert read_texts(tmp_path) == (EXPECTED_TEXTS, [])


def test_a_priority_date_is_not_taken_for_a_prior_date(tmp_path):
    rows = "2026-01-03,c,3\n2026-01-01,a,3\n2026-01-02,b,3\n"
    (tmp_path / "train.csv").write_text(f"Triage Priority Date,text,label\n{rows}")
    assert read_texts(tmp_path) == (["a", "b", "c"], [])


def test_a_row_without_a_date_stays_between_its_neighbours(tmp_path):
    (tmp_path / "train.csv").write_text("date,text,label\n46030.5,c,3\nNULL,b,3\n46027,a,3\n")
    assert read_texts(tmp_path) == (["a", "b", "c"], [])


@pytest.mark.parametrize(
    ("header", "cells", "expected_message"),
    [
        ("date", ["01/02/2026", "02/01/2026", "03/03/2026"], "the dates are ambiguous"),
        (
            "date",
            ["13/02/2026", "01/13/2026", "01/01/2026"],
            "column 'date' have an unknown format, or several",
        ),
        ("Datum", ["3. Dez 2026", "2. Okt 2026", "1. Mai 2026"], "column 'Datum' have an unknown format"),
        ("vaccinated", ["2026-02-01", "2026-01-01", "2026-03-01"], "whether 'vaccinated' is the date"),
        (
            "arrival,first_visit",
            [f"2026-01-0{day},2020-01-01" for day in "321"],
            "'arrival' or 'first_visit'",
        ),
    ],
)
def test_an_ambiguous_order_is_reported_and_loses_no_note(tmp_path, header, cells, expected_message):
    rows = [f"{cell},{text},3\n" for cell, text in zip(cells, "abc", strict=True)]
    (tmp_path / "train.csv").write_text("".join([f"{header},text,label\n", *rows]))
    texts, (message,) = read_texts(tmp_path)
    assert texts == ["a", "b", "c"]
    assert expected_message in message


def test_another_file_determines_which_field_is_the_day(tmp_path):
    (tmp_path / "a.csv").write_text("date,text,label\n01/02/2026,c,3\n02/01/2026,a,3\n")
    (tmp_path / "b.csv").write_text("date,text,label\n13/01/2026,b,3\n")
    assert read_texts(tmp_path) == (["a", "b", "c"], [])
