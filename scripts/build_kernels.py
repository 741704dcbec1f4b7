"""Compiles the encoders' kernels beside their source. `pip install` runs this through hatch_build.py."""

import os
import platform
import shlex
import subprocess
import zlib
from pathlib import Path

SOURCE = Path(__file__).parent.parent / "src/peermoe/model/kernels.c"
_FLAGS = ["-O2", "-shared", "-fPIC", "-fno-math-errno", "-fno-strict-aliasing", "-mavx2", "-mfma"]
_INSTRUCTION_SETS = {"avx2": [], "avx512": ["-mavx512f", "-mavx512bw", "-mavx512dq", "-mavx512vnni"]}


def build_kernels() -> list[Path]:
    """Return the libraries. Raises OSError or CalledProcessError without a working C compiler."""
    paths, checksum = [], zlib.crc32(SOURCE.read_bytes())
    for name, flags in _INSTRUCTION_SETS.items() if platform.machine() == "x86_64" else ():
        paths.append(path := SOURCE.with_name(f"kernels-{name}-{checksum:08x}.so"))
        compiler = shlex.split(os.environ.get("CC", "cc"))
        subprocess.run([*compiler, *_FLAGS, *flags, SOURCE, "-o", path, "-lm"], check=True)
    for path in set(SOURCE.parent.glob("kernels-*.so")) - set(paths):
        path.unlink()
    return paths


if __name__ == "__main__":
    build_kernels()
