import signal
import subprocess
import sys

from peermoe.storage.cache import CacheDirectory

# The kernel ends the process after the first 1000 bytes.
INTERRUPTED_WRITE = """
import pathlib, resource, signal, sys
from peermoe.storage.cache import CacheDirectory
signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))
CacheDirectory(pathlib.Path(sys.argv[1])).write_file("first", bytes(2000))
"""


def test_exit_during_a_write_leaves_no_truncated_file(tmp_path):
    assert subprocess.run([sys.executable, "-c", INTERRUPTED_WRITE, tmp_path]).returncode == -signal.SIGXFSZ
    directory = CacheDirectory(tmp_path)
    assert "first" not in directory.list_names()
    directory.write_file("second", b"content")
    assert (directory.list_names(), directory.read_file("second")) == (["second"], b"content")
