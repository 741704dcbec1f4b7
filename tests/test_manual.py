"""The manual's links resolve, and its command lines are valid."""

import re
import shlex
from pathlib import Path

import typer.main

from peermoe.cli.app import create_app

ROOT_DIRECTORY = Path(__file__).parents[1]
MANUAL_FILES = [*ROOT_DIRECTORY.glob("*.md"), *ROOT_DIRECTORY.glob("docs/*.md")]


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.+)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_relative_links_resolve():
    links = [
        (path, path.parent / (target or path.name), anchor)
        for path in (*MANUAL_FILES, *ROOT_DIRECTORY.glob("journal/**/*.md"))
        for target, anchor in re.findall(r"\]\((?!http)([^)#\s]*)#?([^)\s]*)\)", read_prose(path))
    ]
    assert len(links) > 100
    broken_links = [
        f"{path.name}: {target.name}#{anchor}"
        for path, target, anchor in links
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_command_lines_are_parsed():
    text = "\n".join(path.read_text() for path in MANUAL_FILES).replace("\\\n", "")
    # A line with an ellipsis or the placeholder COMMAND is incomplete.
    lines = re.findall(
        r"^ *peermoe (?!COMMAND|.*\.\.\.)([^#<&\n]+)",
        "".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL)),
        re.MULTILINE,
    )
    assert len(lines) > 20
    root_command = typer.main.get_command(create_app(None))
    for line in lines:
        command, arguments = root_command, shlex.split(line)
        while hasattr(command, "commands"):
            command = command.commands[arguments.pop(0)]
        assert command.make_context(line, arguments).args == []


def test_every_expected_failure_is_a_listed_known_issue():
    sources = "".join(path.read_text() for path in ROOT_DIRECTORY.glob("tests/**/*.py"))
    titles = set(re.findall(r'mark_known_bug\(\s*"([^"]+)"', sources))
    readme, page = ((ROOT_DIRECTORY / name).read_text() for name in ("README.md", "docs/known-issues.md"))
    assert titles
    assert {title for title in titles if f"- {title}." not in readme or f"| {title} |" not in page} == set()


def test_revision_upgrade_steps_include_training():
    """A network of revision 1 abstains on many notes until it has trained the new terms."""
    lines = [
        line
        for path in MANUAL_FILES
        for line in path.read_text().splitlines()
        if "--model-option revision=" in line
    ]
    assert lines
    assert [line for line in lines if not re.search("romote a release.*train ten rounds", line)] == []
