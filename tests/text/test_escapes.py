import pytest

from peermoe.text import normalise_text

RTF_HEADER = (
    r"{\rtf1\ansi\ansicpg1252\deff0{\fonttbl{\f0\fswiss\fcharset0 Arial;}}\viewkind4\uc1\pard\f0\fs20 "
)
RTF_NOTE = RTF_HEADER + "no fi\\'e8vre\\par\r\n{\\b chest} pain & rash\\par\r\n}\r\n"


@pytest.mark.parametrize(
    "text",
    [
        RTF_NOTE,
        "\ufeff " + RTF_NOTE + "\0",
        RTF_NOTE.replace("\\", "\\E\\").replace("&", "\\T\\").replace("\r\n", "\\X0D0A\\"),
        RTF_NOTE.replace("\\", "\\\\").replace("\r\n", "\\r\\n"),
        RTF_HEADER + r"no fi\u232?vre}" + RTF_HEADER + r"chest pain & rash\par}",
        RTF_HEADER + r"no fi\u232?vre\par}chest pain & rash",
        RTF_HEADER + r"no fi\u232?vre\line chest pain & rash",
        RTF_HEADER + r"no fi\'e8vre\par {\deleted\revauthdel1 no {\b new} }chest pain & {\v John }rash}",
        RTF_HEADER + r"no fi\'e8vre\par\strike no \strike0 chest \striked1 wall \plain pain & rash}",
        "no fi\u00e8vre\n" + RTF_HEADER + "chest pain & rash}",
        "no fi\\XC3A8\\vre\\.br\\\\H\\chest\\N\\ pain \\T\\ rash",
        "no fi\u00e8vre\\.sp 2\\\\.in+4\\chest pain \\T\\ rash\\X0D\\",
    ],
)
def test_encoded_note_reads_as_its_plain_text(text):
    assert normalise_text(text) == "no fi\u00e8vre. chest pain & rash"


@pytest.mark.parametrize("text", ["N\\V\\D", "L\\R arm", "F\\U", "{cough}", "fever\\N\\V"])
def test_backslash_that_is_typed_for_a_slash_is_kept(text):
    assert normalise_text(text) == text


@pytest.mark.parametrize(
    "body",
    [
        r"\ansicpg \'ff",
        r"\u99999999 \'8",
        "}}}}",
        "{" * 50_000,
        r"{\fonttbl{\f0\fcharset78 ;}}\f0\'e9",
        r"\u55357?",
    ],
)
def test_malformed_rtf_raises_no_error(body):
    assert b"cough" in normalise_text(r"{\rtf1 cough " + body).encode()
