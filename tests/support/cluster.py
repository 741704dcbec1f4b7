"""A real `peermoe cluster up`, controlled as an outside tool would: through cluster.json alone."""

import json
import signal
import subprocess
from dataclasses import replace
from pathlib import Path

import numpy as np
import safetensors.numpy

from peermoe.data.generate import generate_clinics, write_data_directory
from peermoe.data.links import Link, write_links
from peermoe.testing.cluster.manifest import load_manifest
from tests.support.commands import PEERMOE, format_contribution_path, send_request, wait_until
from tests.support.driver import CommandDriver

COORDINATOR = "coordinator"


def write_test_data(data_directory, clinic_count, inbound_count=None, scenario="skew", note_limit=200):
    """The first `inbound_count` clinics (by default all) are inbound."""
    inbound_count = clinic_count if inbound_count is None else inbound_count
    clinics = [
        replace(
            clinic,
            train_texts=clinic.train_texts[:note_limit],
            train_labels=clinic.train_labels[:note_limit],
            link=replace(clinic.link, inbound=index < inbound_count),
        )
        for index, clinic in enumerate(generate_clinics(scenario, clinic_count, seed=0))
    ]
    write_data_directory(clinics, data_directory)


class NodeApis:
    """Calls to nodes by name, on top of a subclass's `send_request`."""

    def get_json(self, name, path):
        response = self.send_request(name, "GET", path)
        assert response.status == 200, (response.status, response.body)
        return response.parse_json()

    def post_json(self, name, path, body=None):
        response = self.send_request(name, "POST", path, body)
        assert response.status < 300, (response.status, response.body)
        return response.parse_json() if response.body else None

    def wait_for_response(self, name, path, timeout_s=60):
        wait_until(lambda: self.send_request(name, "GET", path, timeout_s=5).status == 200, timeout_s, name)

    def wait_for_json(self, name, path, predicate=lambda _: True, timeout_s=60):
        """Return the first 200 answer that satisfies `predicate`."""

        def find_answer():
            response = self.send_request(name, "GET", path, timeout_s=5)
            return response.status == 200 and predicate(response.parse_json()) and response

        return wait_until(find_answer, timeout_s, f"{name} {path}").parse_json()

    def wait_for_ready(self, name, timeout_s=60):
        return self.wait_for_json(name, "/v1/status", timeout_s=timeout_s)

    def wait_for_round(self, round_number, timeout_s=120):
        """Return the coordinator's status once `round_number` has opened."""
        return self.wait_for_json(
            COORDINATOR, "/v1/status", lambda status: status["round"] >= round_number, timeout_s
        )

    def partition_node(self, name, scope="all"):
        """`scope` is "all", "peers", or "none" to heal."""
        self.post_json(name, "/v1/faults/partition", {"scope": scope})

    def arm_crash(self, name, point):
        self.post_json(name, "/v1/faults/crash", {"point": point})

    def save_constant_delta(self, clinic, expert, value, example_count):
        """Return the contribution's id."""
        request = self.create_constant_delta(clinic, expert, value, example_count)
        return self.post_json(clinic, *request)["contribution_id"]

    def create_constant_delta(self, clinic, expert, value, example_count):
        """Return the path and body of its request. Its base is the version that `clinic` serves."""
        base = self.send_request(clinic, "GET", f"/v1/experts/{expert}/weights")
        delta = {name: np.full_like(item, value) for name, item in safetensors.numpy.load(base.body).items()}
        version, digest = base.headers["X-Version"], base.headers["X-Digest"]
        path = format_contribution_path(expert, version, digest, example_count)
        return path, safetensors.numpy.save(delta)

    def read_ledger(self, record_type=None, coordinator=COORDINATOR, after=0):
        records = []
        while page := self.wait_for_json(coordinator, f"/v1/ledger?after={after + len(records)}")["records"]:
            records += page
        return [record for record in records if record_type in (None, record["type"])]


class LocalCluster(NodeApis, CommandDriver):
    """A context manager. `arguments` go to `cluster up`; nodes are addressed by name.

    Notes are generated with `data_options` (see `write_test_data`) unless `data_directory` is given.
    """

    start_timeout_s = 120

    def __init__(
        self,
        directory,
        *arguments,
        clinic_count=6,
        data_directory=None,
        faults=None,
        environment=None,
        **data_options,
    ):
        super().__init__()
        self._environment = environment
        self.directory = directory
        self.state_directory = directory / "state"
        self.data_directory = data_directory or directory / "data"
        self.manifest_file = self.state_directory / "cluster.json"
        self.report_file = directory / "report.json"
        self.output_file = directory / "launcher.log"
        self.arguments = list(arguments)
        self.launcher = None
        if data_directory is None:
            write_test_data(self.data_directory, clinic_count, **data_options)
        if faults is not None:
            (directory / "faults.json").write_text(json.dumps(faults))
            self.arguments += ["--faults", directory / "faults.json"]

    def __enter__(self):
        try:
            self.start_launcher()
        except BaseException:
            self.stop_launcher()
            raise
        return self

    def __exit__(self, *_):
        self.stop_launcher()

    def write_test_links(self, inbound_count, inbound_uplink_mbps=100, uplinks_mbps=()):
        """Return the outbound-only clinics. Faster downlinks make the others the witness hosts."""
        names = sorted(path.name for path in self.data_directory.iterdir() if path.is_dir())
        links = dict.fromkeys(names[:inbound_count], Link(inbound_uplink_mbps, 200, True))
        links |= {names[index]: Link(rate, 200, True) for index, rate in enumerate(uplinks_mbps)}
        links |= dict.fromkeys(names[inbound_count:], Link(100, 100, False))
        write_links(links, self.data_directory / "links.csv")
        return names[inbound_count:]

    # The launcher

    def start_launcher(self, *arguments):
        """Start or resume the cluster, with `arguments` instead of the original ones if any are given."""
        self.manifest_file.unlink(missing_ok=True)
        self.report_file.unlink(missing_ok=True)
        paths = ["--data", self.data_directory, "--state", self.state_directory, "--report", self.report_file]
        command = [*PEERMOE, "cluster", "up", *map(str, [*paths, *(arguments or self.arguments)])]
        with self.output_file.open("ab") as output:
            self.launcher = subprocess.Popen(command, stdout=output, stderr=output, env=self._environment)
        self._wait_for_file(self.manifest_file, self.start_timeout_s)
        self.manifest = load_manifest(self.manifest_file)
        self.nodes = {node.name: node for node in self.manifest.nodes}
        self.clinic_names = [node.name for node in self.manifest.clinics]
        self.inbound_names = [node.name for node in self.manifest.clinics if node.inbound]
        self.witness_host_names = [node.name for node in self.manifest.clinics if node.witness]

    def stop_launcher(self, signal_number=signal.SIGTERM):
        """Return the launcher's exit code."""
        self.launcher.send_signal(signal_number)
        try:
            return self.launcher.wait(60)
        finally:
            self.launcher.kill()
            self.launcher.wait()
            self.kill_started_processes()

    def wait_for_report(self, timeout_s=180):
        self._wait_for_file(self.report_file, timeout_s)
        return json.loads(self.report_file.read_text())

    def _wait_for_file(self, path, timeout_s):
        wait_until(lambda: self.launcher.poll() is not None or path.exists(), timeout_s, path.name)
        assert path.exists(), self.output_file.read_text()

    # The HTTP API

    def send_request(self, name, method, path, body=None, timeout_s=60):
        return send_request(self.nodes[name].api_url, self.manifest.token, method, path, body, timeout_s)

    def read_log(self, name):
        return Path(self.nodes[name].log_file).read_text()

    # Faults

    def start_node(self, name, *, wait=True):
        process = super().start_node(name)
        if wait:
            self.wait_for_ready(name)
        return process

    def restart_node(self, name, *, wait=True):
        self.kill_nodes(name)
        return self.start_node(name, wait=wait)

    def wipe_node(self, name, *, wait=True):
        return self.roll_back_node(name, None, wait=wait)

    def roll_back_node(self, name, copy_directory, *, wait=True):
        """Restart the node on `copy_directory`, which is consumed."""
        self.kill_nodes(name)
        self.replace_state(name, copy_directory)
        return self.start_node(name, wait=wait)
