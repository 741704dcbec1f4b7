"""Copies and replaces a node's state directory, to simulate an old or an empty disk."""

import shutil
from pathlib import Path


def copy_state(state_directory: Path, copy_directory: Path) -> None:
    """The copy of a paused node's state is what a crash at that instant would have left."""
    shutil.rmtree(copy_directory, ignore_errors=True)
    shutil.copytree(state_directory, copy_directory)


def replace_state(state_directory: Path, copy_directory: Path | None) -> None:
    """Empty a stopped node's state directory, or replace it with an earlier copy."""
    if state_directory.exists():
        shutil.rmtree(state_directory)
    if copy_directory:
        copy_directory.rename(state_directory)
    else:
        state_directory.mkdir()
