"""Running nodes contact only nodes: no telemetry, model hub or name server."""

import json
import os
import socket
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from peermoe.model.neural.encoder import DEFAULT_ENCODER, find_encoder_files
from tests.support.cluster import write_test_data
from tests.support.commands import PEERMOE

RECORDER = Path(__file__).with_name("record_destinations.py")


def record_destinations(command, **keywords):
    isolated_command = ["unshare", "--map-root-user", "--net", sys.executable, RECORDER, *command]
    return json.loads(subprocess.check_output(isolated_command, **keywords))


def test_the_recorder_reports_a_datagram_to_a_mock_outside_the_loopback_range():
    script = (
        "import socket; mock = socket.socket(type=socket.SOCK_DGRAM); mock.bind(('0.0.0.0', 53)); "
        "mock.sendto(b'', ('192.0.2.1', 53)); mock.recv(1)"
    )
    assert record_destinations([sys.executable, "-c", script]) == [[socket.IPPROTO_UDP, "192.0.2.1", 53]]


# onnxruntime uploads its first events about 10 s after it loads, so the neural nodes run for longer.
@pytest.mark.parametrize("arguments", ["", "--model neural --expert-size 400kB --round-interval 15"])
def test_nodes_contact_only_nodes_and_store_no_device_identifier(tmp_path, arguments):
    write_test_data(tmp_path / "data", 3, note_limit=40)
    (home_directory := tmp_path / "home").mkdir()
    # Other variables are dropped, because libraries disable telemetry when they detect a CI system.
    environment = {
        "PATH": os.environ["PATH"],
        "PYTHONPATH": os.pathsep.join(sys.path),
        "HOME": home_directory,
        "HF_HUB_CACHE": find_encoder_files(DEFAULT_ENCODER).tokenizer.parents[3],
    }
    command = [*PEERMOE, *f"cluster up --data data --state state --rounds 2 {arguments}".split()]
    destinations = record_destinations(command, cwd=tmp_path, env=environment)
    manifest = json.loads((tmp_path / "state/cluster.json").read_text())
    nodes = [manifest["coordinator"], *manifest["clinics"]]
    node_hosts = {host for node in nodes for host in (node["address"], urlsplit(node["api_url"]).hostname)}
    contacted = {(protocol, host) for protocol, host, _ in destinations}
    assert (socket.IPPROTO_TCP, manifest["coordinator"]["address"]) in contacted
    assert contacted <= {(socket.IPPROTO_TCP, host) for host in node_hosts}
    assert list(home_directory.rglob("*")) == []
