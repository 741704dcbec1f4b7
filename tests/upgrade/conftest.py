import functools
import io
import os
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest


@pytest.fixture(scope="session")
def extract_commit(tmp_path_factory):
    """Return a function that returns the directory of a released commit's source and manual."""

    @functools.cache
    def extract_files(commit):
        command = ["git", "archive", commit, "src", "examples", "docs", "README.md"]
        archive = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True)
        if archive.returncode:
            pytest.skip(f"the checkout lacks commit {commit}")
        directory = tmp_path_factory.mktemp(commit)
        with tarfile.open(fileobj=io.BytesIO(archive.stdout)) as files:
            files.extractall(directory, filter="data")
        # The latest release can behave exactly as this checkout does, so no answer identifies it.
        command = [sys.executable, "-c", "import peermoe; print(peermoe.__file__)"]
        environment = os.environ | {"PYTHONPATH": str(directory / "src")}
        assert subprocess.check_output(command, env=environment, text=True).startswith(str(directory))
        return directory

    return extract_files
