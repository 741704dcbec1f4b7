"""Adds the compiled kernels to the wheel."""

import runpy
import subprocess
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class KernelHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict) -> None:
        build_kernels = runpy.run_path(str(Path(self.root, "scripts/build_kernels.py")))["build_kernels"]
        try:
            paths = build_kernels()
        except (OSError, subprocess.CalledProcessError) as error:
            # A coordinator and the built-in model need no compiler. A model that lacks them says so.
            self.app.display_warning(f"the kernels cannot be compiled: {error}")
            return
        build_data["artifacts"] += [str(path.relative_to(self.root)) for path in paths]
        build_data["pure_python"] = not paths
        build_data["infer_tag"] = bool(paths)
