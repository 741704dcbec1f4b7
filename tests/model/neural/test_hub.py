"""Downloads of the encoder, from a mock hub on loopback."""

import hashlib
import http.server
import os
import shutil
import subprocess
import sys
import threading

import pytest

FILES = {"tokenizer.json": b"{}", "onnx/model.onnx": b"weights"}
SCRIPT = """
import sys
from peermoe.model.neural.encoder import find_encoder_files
files = find_encoder_files("mock/encoder", *sys.argv[1:])
print(files.revision, files.check_digest(""))
"""


class HubHandler(http.server.BaseHTTPRequestHandler):
    def do_HEAD(self):
        self.server.request_paths.append(self.path)
        content = FILES.get(self.path.split("/", 5)[-1], b"")
        self.send_response(200 if content else 404)
        self.send_header("X-Repo-Commit", "a" * 40)
        self.send_header("Content-Length", len(content))
        self.send_header("ETag", hashlib.sha256(content).hexdigest())
        if not content:
            self.send_header("X-Error-Code", "EntryNotFound")
        self.end_headers()
        return content

    def do_GET(self):
        self.wfile.write(self.do_HEAD())


@pytest.fixture
def hub():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), HubHandler) as server:
        server.request_paths = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def find_files(hub, cache_directory, *arguments, **variables):
    """Runs in a new process, because the hub client reads its variables when it loads."""
    variables |= {"HF_HOME": cache_directory, "HF_ENDPOINT": f"http://127.0.0.1:{hub.server_port}"}
    variables["PYTHONPATH"] = os.pathsep.join(sys.path)
    command = [sys.executable, "-c", SCRIPT, *arguments]
    return subprocess.run(command, env=variables, capture_output=True, text=True)


def test_a_cached_encoder_without_the_preferred_file_needs_no_request(hub, tmp_path):
    revision, digest = find_files(hub, tmp_path).stdout.split()
    hub.request_paths.clear()
    assert find_files(hub, tmp_path, revision).stdout.split() == [revision, digest]
    assert hub.request_paths == []
    # A copied cache may lack the client's record of the files that the hub does not have.
    shutil.rmtree(next(tmp_path.rglob(".no_exist")))
    assert find_files(hub, tmp_path, revision, digest).stdout.split() == [revision, digest]
    assert hub.request_paths == []


@pytest.mark.parametrize("prefix", ["http://user:Secr3t#1", "http://user:Secr3t/1", "ftp://user:Secr3t"])
def test_a_failed_download_does_not_quote_the_proxy_password(hub, tmp_path, prefix):
    output = find_files(hub, tmp_path, HTTPS_PROXY=f"{prefix}@127.0.0.1:{hub.server_port}").stderr
    assert "cannot download the encoder" in output
    assert "Secr3t" not in output
