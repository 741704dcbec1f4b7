"""The commands and programs in the manuals of each release keep working."""

import importlib.util
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
import typer.main

from peermoe.cli.app import create_app

CHANGELOG_FILE = Path(__file__).parents[2] / "CHANGELOG.md"
# commit -> the elements of its interface that were removed on purpose
REMOVED_ELEMENTS = {
    "a601946": {"peermoe cluster up --reduction", "peermoe benchmark round --reduction"},
    "5fe5481": set(),
    "033d81e": set(),
    "49f2097e": set(),
}

pytestmark = pytest.mark.parametrize("commit", REMOVED_ELEMENTS)


def list_code_blocks(directory, language):
    text = "\n".join(path.read_text() for path in (directory / "README.md", *directory.glob("docs/*.md")))
    return re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)


def list_interface(python_names, **environment):
    command = [sys.executable, Path(__file__).with_name("list_interface.py"), *python_names]
    return set(subprocess.check_output(command, env=os.environ | environment, text=True).splitlines())


def test_options_and_imported_signatures_remain_or_have_an_upgrade_step(extract_commit, commit):
    directory = extract_commit(commit)
    imports = re.findall(r"from (peermoe\S+) import (.+)", "".join(list_code_blocks(directory, "python")))
    python_names = [f"{module}.{name}" for module, names in imports for name in names.split(", ")]
    python_names.append("peermoe.model.export.OfflineModel")
    if importlib.util.find_spec("torch") is None:
        python_names = [name for name in python_names if ".pytorch." not in name]
    released = list_interface(python_names, PYTHONPATH=str(directory / "src"))
    has_channels = commit in ("033d81e", "49f2097e")
    assert ("peermoe promote" in released) == has_channels, "the released code was not imported"
    assert "peermoe.model.builtin.create_spec options" in released
    assert released - list_interface(python_names) == REMOVED_ELEMENTS[commit]
    for element in REMOVED_ELEMENTS[commit]:
        assert f"| `{element.split()[-1]}` is gone. |" in CHANGELOG_FILE.read_text()


def test_command_lines_are_parsed(extract_commit, commit):
    script = "".join(list_code_blocks(extract_commit(commit), "sh")).replace("\\\n", "")
    # A line with an ellipsis omits required options.
    lines = [line for line in re.findall(r"^peermoe ([^#<&\n]+)", script, re.MULTILINE) if "..." not in line]
    assert len(lines) > 20
    root_command = typer.main.get_command(create_app(None))
    for line in lines:
        command, arguments = root_command, shlex.split(line)
        while hasattr(command, "commands"):
            command = command.commands[arguments.pop(0)]
        assert command.make_context(line, arguments).args == []


@pytest.mark.exhaustive
def test_simulation_example_trains(extract_commit, commit):
    blocks = list_code_blocks(extract_commit(commit), "python")
    (example,) = (block for block in blocks if "SimulatedNetwork" in block)
    exec(example, variables := {})
    texts = ["chest pain, diaphoresis. BP 84/50", "requests a medication refill"]
    urgent, routine = variables["network"].predict_texts("clinic-0000", texts).argmax(axis=1)
    assert urgent < 2 < routine
