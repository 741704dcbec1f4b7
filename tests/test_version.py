import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[1]


def test_package_version_is_that_of_the_newest_release_only():
    """`pip install --upgrade` installs nothing if two releases share a version."""
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    newest, *earlier = re.findall(r"^## (\d+\.\d+\.\d+)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert version == newest
    assert version not in earlier
