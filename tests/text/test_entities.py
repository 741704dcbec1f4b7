"""A rich-text field's named entities read like their characters."""

import html

import pytest

from peermoe.text import normalise_text


@pytest.mark.parametrize("apostrophe", ["&rsquo;", "&acute;", "`"])
def test_apostrophe_is_normalised(apostrophe):
    assert normalise_text(f"isn{apostrophe}t responding") == "isn't responding"


@pytest.mark.parametrize("text", ["no cough&mdash;syncope", "&bull; rash&hellip;", "M&eacute;ni&egrave;re"])
def test_entity_reads_like_its_character(text):
    assert normalise_text(text) == normalise_text(html.unescape(text))


@pytest.mark.parametrize(
    "text", ["N&V; chronic&acute; cough", "cut middle&ring; AP&lat; done", "says `stop`"]
)
def test_other_ampersands_and_backticks_are_kept(text):
    assert normalise_text(text) == text
