"""A network set up as an operator would, with `init`, `invite` and `join`, on loopback addresses."""

import csv
import io
import shutil
from contextlib import ExitStack

from peermoe.cli.node_api import create_api, load_node_config
from peermoe.config import format_address
from peermoe.testing.cluster.addresses import list_addresses, reserve_blocks
from tests.support.cluster import COORDINATOR, NodeApis, write_test_data
from tests.support.commands import PEERMOE, run_peermoe, send_request, wait_until
from tests.support.driver import CommandDriver

STANDBY = "standby"
# Every clinic trains the same expert, because a masked merge needs three authors.
SMALL_MODEL = ("--model", "synthetic", "--expert-size", "64KiB", "--model-option", "hot_clinic_fraction=1")


class Deployment(NodeApis, CommandDriver):
    """A context manager. Each node has the directory `directory / name`."""

    def __init__(self, directory, *init_arguments, clinic_count=6, host=None):
        super().__init__()
        self.directory = directory
        self.clinic_names = [f"clinic-{index:04d}" for index in range(clinic_count)]
        self._resources = ExitStack()
        self._addresses = iter(list_addresses(reserve_blocks(1, [], self._resources)))
        self.coordinator_host, self.port = next(self._addresses)
        # With `host`, every node listens on it.
        self._host, self.coordinator_host = host, host or self.coordinator_host
        self.standby_host, self.enrolment_port = next(self._addresses)
        write_test_data(directory / "data", clinic_count, note_limit=100)
        run_peermoe(
            *("init", "--directory", directory / COORDINATOR, "--listen-host", self.coordinator_host),
            *("--host", self.coordinator_host, "--host", self.standby_host, "--port", self.port),
            *("--enrolment-port", self.enrolment_port, "--api-port", next(self._addresses).port),
            *init_arguments,
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_started_processes()
        self._resources.close()
        # A failed task is only logged, so no other assertion would notice it.
        for log_file in self.directory.glob("*.log"):
            assert "Traceback" not in log_file.read_text(), log_file.read_text()[-3000:]

    def get_config_file(self, name):
        return (
            self.directory / name / ("coordinator.toml" if name in (COORDINATOR, STANDBY) else "clinic.toml")
        )

    def run_command(self, name, *arguments, **keywords):
        """Run a `peermoe` command with the node's --config."""
        return run_peermoe(*arguments, "--config", self.get_config_file(name), **keywords)

    def send_request(self, name, method, path, body=None, timeout_s=60):
        api = create_api(load_node_config(self.get_config_file(name)))
        return send_request(api.url, api.token, method, path, body, timeout_s)

    def invite_clinics(self, *arguments, coordinator=COORDINATOR):
        """Return each clinic's token."""
        output = self.run_command(coordinator, "invite", *arguments).stdout
        return {row["clinic"]: row["token"] for row in csv.DictReader(io.StringIO(output))}

    def join_clinic(self, name, token, *arguments, inbound=True, expected_code=0):
        host, port = next(self._addresses)
        data_directory = self.directory / "data" / name
        return run_peermoe(
            *("join", "-", "--directory", self.directory / name, "--api-port", port),
            *(("--data", data_directory) if data_directory.exists() else ()),
            *(("--listen", format_address(self._host or host, port)) if inbound else ()),
            *arguments,
            input=token,
            expected_code=expected_code,
        )

    def allocate_port(self):
        return next(self._addresses).port

    def start_node(self, name, *arguments):
        config_file = self.get_config_file(name)
        command = [*PEERMOE, config_file.stem, "run", "--config", config_file, *map(str, arguments)]
        return self.start_process(name, command, self.directory / f"{name}.log")

    def start_coordinator(self, name=COORDINATOR):
        """Return once it listens, which is before its ledger runs."""
        self.start_node(name)
        self.wait_for_response(name, "/metrics")

    def wait_for_active_coordinator(self):
        def find_active():
            names = [name for name in (COORDINATOR, STANDBY) if name in self.processes]
            return next((n for n in names if self.send_request(n, "GET", "/v1/status").status == 200), None)

        return wait_until(find_active)

    def accept_possible_loss(self):
        """Give the consent that a start needs after a majority of the witnesses has lost its logs."""

        def send_consent():
            answer = self.send_request(COORDINATOR, "POST", "/v1/accept-loss", {})
            return answer.status == 200 and answer.parse_json()["loss"]

        assert "lack committed records" in wait_until(send_consent)

    def wait_for_prediction(self, name, body):
        def find_answer():
            response = self.send_request(name, "POST", "/v1/predict", body)
            return response.status == 200 and response.parse_json()

        return wait_until(find_answer, description=f"a prediction at {name}")

    def stop_node(self, name):
        process = self.processes.pop(name)
        process.terminate()
        process.wait()

    def kill_node(self, name):
        self.kill_nodes(name)
        self.processes.pop(name).wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def start_founders(self, witness_count):
        """Start the coordinator and the first clinics, which host the witnesses."""
        self.start_coordinator()
        names = self.clinic_names[:witness_count]
        arguments = [f"--witness=witness-{number}={name}" for number, name in enumerate(names, 1)]
        tokens = self.invite_clinics(*arguments)
        for name, token in tokens.items():
            self.join_clinic(name, token)
            self.start_node(name)
        self.wait_for_ready(COORDINATOR)
        return tokens

    def start_network(self, witness_count):
        """Start every clinic and a standby."""
        self.start_founders(witness_count)
        for name, token in self.invite_clinics(*self.clinic_names[witness_count:]).items():
            self.join_clinic(name, token)
            self.start_node(name)
        self.create_standby()
        self.start_coordinator(STANDBY)

    def create_standby(self):
        """Copy the coordinator's directory without its state, as the deployment guide describes."""
        shutil.copytree(
            self.directory / COORDINATOR, self.directory / STANDBY, ignore=shutil.ignore_patterns("state")
        )
        config_file, api_port = (
            self.get_config_file(STANDBY),
            load_node_config(self.get_config_file(STANDBY)).api.port,
        )
        text = config_file.read_text().replace(f"port = {api_port}", f"port = {next(self._addresses).port}")
        listen_line = 'listen_address = "{}:'
        config_file.write_text(
            text.replace(listen_line.format(self.coordinator_host), listen_line.format(self.standby_host))
        )
