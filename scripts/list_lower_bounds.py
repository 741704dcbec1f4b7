"""Prints requirements that pin each dependency, and those of the neural extra, to its lower bound."""

import re
import tomllib
from pathlib import Path

project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
for requirement in project["dependencies"] + project["optional-dependencies"]["neural"]:
    if not (match := re.match(r"([^<>=]+)>=([\w.]+)", requirement)):
        raise SystemExit(f"the dependency {requirement!r} has no lower bound; expected NAME>=VERSION")
    print(f"{match[1]}=={match[2]}")
