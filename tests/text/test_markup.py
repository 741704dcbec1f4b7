"""Markup reads like the text that a reader sees, without what is struck out."""

import openpyxl
import pytest
from openpyxl.cell.rich_text import CellRichText, TextBlock
from openpyxl.cell.text import InlineFont
from openpyxl.styles import Font

from peermoe.data.workbook import read_table_text
from peermoe.text import normalise_text


@pytest.mark.parametrize(
    "text",
    [
        "<html><head><title>Head CT</title><style>p {color:red}</style></head><body>seizure</body></html>",
        '<?xml version="1.0"?><!DOCTYPE html><div xmlns="xhtml">seizure<o:p></o:p></div>',
        "<script>var no = 1 < 2;</script><section><article>seizure</article></section><!-- no -->",
        "&lt;p&gt;seizure&lt;/p&gt;",
        *(f"<{tag}>no </{tag}>seizure" for tag in ("s", "del", "STRIKE", "template")),
        *(
            f"<span {attribute}><b>no</b> </span>seizure"
            for attribute in ('style="text-decoration:line-through"', "style='display: none;'", "hidden")
        ),
        '<style><!-- p .a, #b {visibility:hidden} --></style><p><i class="c a">no </i><i id=b>no</i>seizure',
        '<content revised="delete">no </content>seizure',
        *("~~no~~ seizure", "n\u0336o\u0336 seizure", "[s]no[/s] seizure", "\x1b[9mno\x1b[29m seizure"),
    ],
)
def test_only_visible_text_is_read(text):
    assert normalise_text(text) == "seizure"


@pytest.mark.parametrize(
    "text",
    [
        "<S> chest pain <O> pale",
        "pain <a week, temp >38",
        "BP <90 and HR >100",
        "hit <head> x2",
        "~~2 days ~~3x",
        "R&not L",
    ],
)
def test_plain_text_with_the_same_characters_is_kept(text):
    assert normalise_text(text) == text


@pytest.mark.parametrize(
    "text",
    [
        "<style>@media print{.a{display:none}} .b{display:none}</style><p class=a>seizure<i class=b>no</i>",
        "<style media='print'>.a{display:none}</style><p class=a>seizure</p>",
        "<style>.a{display:none} .a.b{display:block}</style><p class=a>no</p><p class='a b'>seizure</p>",
        "<style>.a{display:none} @media screen{.a{display:block}}</style><p class=a>seizure</p>",
        "<style>.a{display:none}</style><p class=a style='display:block'>seizure</p>",
        "<style>i{display:inline} .a{display:none} .a{color:red}</style><i class=a>no </i>seizure",
        "<div style='font-size:0'>no<div style='font-size:13px'>seizure</div></div>",
        "<div style='visibility:hidden'>no <b style='visibility:visible'>seizure</b></div>",
        "<div style='display:none'><b style='display:block'>no</b></div>seizure",
        "<S>seizure</S> <O></O>",
        "<div style='font-size:0'>no<font size=3>seizure</font></div>",
        "<div style='font-size:0'>no<table><tr><td>seizure</td></tr></table></div>",
        "<div style='color:transparent'>no <font color=red>seizure</font></div>",
        "<p style='color:transparent;text-shadow:0 0 0 black'>seizure</p>",
        "<style>p{opacity:0;animation:a 1s forwards} @keyframes a{to{opacity:1}}</style><p>seizure</p>",
        "<style>.a{visibility:hidden}</style><p class=a>seizure</p><script>reveal()</script>",
        "<style>body{display:none}</style><body>seizure</body>",
        "<p hidden style='display:block'>seizure</p>",
    ],
)
def test_conditional_or_overridden_hiding_keeps_text(text):
    assert normalise_text(text) == "seizure"


@pytest.mark.parametrize(
    ("head", "attributes"),
    [
        ("<script src='analytics.js'></script>", "style='visibility:hidden'"),
        ("<style>.spinner{animation:spin 1s}</style>", "style='opacity:0'"),
        ("<style>[hidden]{display:none!important} .a{display:inline-block}</style>", "class=a hidden"),
        ("<style>nav span{display:block}</style>", "hidden"),
    ],
)
@pytest.mark.parametrize(
    ("content", "expected"),
    [
        *((denial, "seizure") for denial in ("denies ", "<b>No </b>", "(-)", "<input type=checkbox>")),
        ("no pulse, ", "no pulse, seizure"),
        ("w/o ", "seizure"),
        ("no fever but chest pain, ", "fever but chest pain, seizure"),
    ],
)
def test_text_that_may_be_hidden_denies_no_finding(head, attributes, content, expected):
    assert normalise_text(f"{head}<p><span {attributes}>{content}</span>seizure</p>") == expected


def test_visible_denial_beside_a_script_is_kept():
    document = "<script></script><p hidden style='display:block'>no fever</p>"
    assert normalise_text(document) == "no fever"


def test_form_controls_and_source_indentation():
    document = '<p>no\n    fever</p><label><input type="checkbox" checked>seizure</label>'
    assert normalise_text(document) == "no fever. [x] seizure"


def test_struck_text_of_a_workbook_is_not_read(tmp_path):
    workbook = openpyxl.Workbook()
    for row in (
        ["text", "notes"],
        [CellRichText(TextBlock(InlineFont(strike=True), "no "), "seizure"), "well"],
    ):
        workbook.active.append(row)
    workbook.active["B2"].font = Font(strike=True)
    workbook.save(tmp_path / "notes.xlsx")
    assert read_table_text(tmp_path / "notes.xlsx", "utf-8", ["text"]).splitlines()[1] == "seizure,"
