"""Damages every kind of file that a deployed network has written, on running and on stopped nodes.

The kinds come from listing the nodes' directories, and the test uses only commands and the HTTP API. A node
must repair the files of its state directory. It may refuse to work without its configuration or identity.
A release is promoted, and each channel must give its whole answer from before the damage, or a refusal.
"""

import contextlib
import csv
import hashlib
import itertools
import json
import re
from collections import defaultdict

import pytest

from peermoe.cli.node_api import load_node_config
from peermoe.clinic.offline_export import export_stored_model
from peermoe.errors import InputError, RefusalError
from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe, send_request, wait_until
from tests.support.damage import damage_temporarily, flip_bits, truncate_file
from tests.support.deployment import Deployment

pytestmark = pytest.mark.long_fault

CLINIC = "clinic-0000"
RELEASE = "2027.1"
TEXTS = ["45yo F c/o chest pain. with diaphoresis. HR 120", "sore throat for two days", "ankle sprain"]
# It has no known quantity, so the clinic's personal parts have its check.
COLUMN = "marker"
RECORDS = [*({"text": text, COLUMN: None} for text in TEXTS), {"text": TEXTS[1], COLUMN: "99 mmol/L"}]
EXPERTS = ["shared", *range(64)]
# The sweep fails if it finds no file in one of these entries of a state directory.
STATE_ENTRIES = {
    CLINIC: {
        *("blobs", "blobs.sqlite", "checkpoints", "embeddings", "owner.json", "served/v*.bundle"),
        *("releases", "served/v*.bounds", "witness.sqlite"),
    },
    COORDINATOR: {"checkpoint_setting", "dashboard.json", "ledger.sqlite", "shared"},
}


def write_rows(path, rows):
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


def add_column(path):
    with path.open(newline="") as file:
        rows = [row | {COLUMN: f"{90 + index % 50} mg/dL"} for index, row in enumerate(csv.DictReader(file))]
    write_rows(path, rows)


class Node:
    """A client of one node, which fails on any answer that the undamaged node does not give."""

    def __init__(self, deployment, name):
        self.deployment, self.name, self.directory = deployment, name, deployment.directory / name
        port = re.search(r"^port = (\d+)", deployment.get_config_file(name).read_text(), re.MULTILINE)[1]
        self._url = f"http://127.0.0.1:{port}"
        self._token = deployment.run_command(
            name, "token", "create", "test", "--scope", "admin"
        ).stdout.strip()

    def list_files_by_kind(self):
        """Names that differ only in numbers and digests are of one kind. No node reads a renamed database."""
        files = defaultdict(list)
        for path in sorted(self.directory.rglob("*")):
            if path.is_file() and not path.name.startswith((".", "corrupt-")):
                files[re.sub(r"[0-9a-f]{16,}|-?\d+", "*", str(path.relative_to(self.directory)))].append(path)
        return files

    def list_state_kinds(self):
        kinds = [kind for kind in self.list_files_by_kind() if kind.startswith("state/")]
        for entry in STATE_ENTRIES[self.name]:
            assert any(kind.startswith(f"state/{entry}") for kind in kinds), entry
        return kinds

    def has_content(self, kind):
        with contextlib.suppress(FileNotFoundError):
            return any(path.stat().st_size for path in self.list_files_by_kind()[kind])

    def send_request(self, method, path, body=None):
        response = send_request(self._url, self._token, method, path, body)
        if response.status != 200:
            assert response.status in (401, 503), response.body
            raise RefusalError(response.parse_json()["error"], response.parse_json()["message"])
        return response

    def get_exit_code(self):
        return self.deployment.processes[self.name].poll()

    def restart_process(self, change_files=lambda: None):
        self.deployment.kill_node(self.name)
        change_files()
        self.deployment.start_node(self.name)

    def wait_for_repair(self):
        def has_recovered():
            assert self.get_exit_code() is None, self.deployment.read_log(self.name)[-2000:]
            with contextlib.suppress(RefusalError):
                return self.check_answers()

        wait_until(has_recovered, description="the repair")

    def wait_for_answers_or_refusal(self):
        def has_answered_or_refused():
            try:
                return self.get_exit_code() is not None or self.check_answers()
            except RefusalError as error:
                return error.code in ("unauthorized", "corrupt_file")

        wait_until(has_answered_or_refused)
        if self.get_exit_code() is not None:
            last_line = self.deployment.read_log(self.name).splitlines()[-1]
            assert (self.get_exit_code(), str(self.directory) in last_line) == (2, True), last_line


class Clinic(Node):
    """Compares whole answers in every channel, and accepts none without the personal parts."""

    def promote_release(self):
        """Record the answer of the channel `approved` once, because training must not change it either."""
        self.deployment.run_command(COORDINATOR, "release", RELEASE)
        self.deployment.run_command(COORDINATOR, "promote", RELEASE, "--clinic", self.name)
        answer = self._wait_for_answer("approved")
        assert (answer["channel"], answer["release"]) == ("approved", RELEASE)
        assert "incompatible_unit" in str(answer["predictions"][-1]["ignored"])
        suffixes = {path.suffix for path in (self.directory / "state" / "releases").iterdir()}
        assert suffixes >= {".blob", ".manifest", ".pin", ".json"}
        # A request without a channel must not fall back to `latest`.
        self._answers = {"approved": answer, None: answer}
        self.record_answers()
        path = self.deployment.directory / "model.safetensors"
        path.write_bytes(self.send_request("GET", "/v1/model?scope=shared").body)
        write_rows(input_file := self.deployment.directory / "records.csv", RECORDS[:-1])
        lines = run_peermoe("predict", "--model-file", path, "--input", input_file).stdout.splitlines()
        shared_probabilities = [json.loads(line)["probabilities"] for line in lines]
        for channel, answer in self._answers.items():
            probabilities = [row["probabilities"] for row in answer["predictions"][:-1]]
            assert probabilities != shared_probabilities, f"{channel=} has no personal parts"

    def record_answers(self):
        """Wait until the clinic serves the ledger's heads, which change only in a round."""
        for expert, version in self.coordinator.read_heads().items():
            self.deployment.wait_for_response(self.name, f"/v1/experts/{expert}?min_version={version}")
        self._answers["latest"] = self._wait_for_answer("latest")
        self._digests = {expert: self._wait_for_digest(expert) for expert in EXPERTS}

    def check_answers(self):
        """Raises RefusalError, but only after it has compared every channel that answers."""
        refusals = []
        for channel, expected in self._answers.items():
            try:
                assert self._read_answer(channel) == expected, f"{channel=}"
            except RefusalError as error:
                refusals.append(error)
        if refusals:
            raise refusals[-1]
        for expert in EXPERTS:
            assert self._read_digest(expert) == self._digests[expert], expert
        return True

    def _wait_for_answer(self, channel):
        return self.deployment.wait_for_prediction(self.name, {"records": RECORDS, "channel": channel})

    def _read_answer(self, channel):
        body = {"records": RECORDS} | ({"channel": channel} if channel else {})
        return self.send_request("POST", "/v1/predict", body).parse_json()

    def _wait_for_digest(self, expert):
        def find_digest():
            with contextlib.suppress(RefusalError):
                return self._read_digest(expert)

        return wait_until(find_digest)

    def _read_digest(self, expert):
        response = self.send_request("GET", f"/v1/experts/{expert}/weights")
        return response.headers["X-Version"], hashlib.sha256(response.body).hexdigest()


class Coordinator(Node):
    def __init__(self, deployment, clinic):
        super().__init__(deployment, COORDINATOR)
        self._clinic = clinic
        self._records, self._summaries = [], {}
        # False from the start of a round until the clinic's new answers are recorded.
        self._has_clinic_answers = False

    def record_answers(self):
        wait_until(lambda: self._read_json("/v1/overview")["rounds"])
        self.wait_for_repair()

    def check_answers(self):
        """Raises RefusalError. Each call adds a round, so that the node also writes to its damaged files."""
        self._read_connected_status()
        if self._has_clinic_answers:
            self._clinic.check_answers()
        self.train_round()
        # The dashboard may lose its history, but not change it.
        for summary in self._read_json("/v1/overview")["rounds"]:
            del summary["notices"]
            assert self._summaries.setdefault(summary["round"], summary) == summary
        records = self._read_records(0)
        assert records[: len(self._records)] == self._records
        self._records = records
        self._clinic.record_answers()
        self._has_clinic_answers = True
        return True

    def train_round(self):
        """Return the names of the clinics whose contributions were merged."""
        status = self._read_connected_status()
        self._has_clinic_answers = False
        self.send_request("POST", "/v1/rounds")
        wait_until(lambda: self._read_json(f"/v1/rounds?after={status['round']}")["rounds"])
        records = self._read_records(status["sequence"])
        return {
            entry["contribution_id"].split(":")[0]
            for record in records
            for entry in record.get("contributions", ())
        }

    def wait_for_training(self):
        """A clinic whose writes fail permanently never contributes."""

        def has_merged_all_clinics():
            with contextlib.suppress(RefusalError):
                return self.train_round() >= set(self.deployment.clinic_names)

        wait_until(has_merged_all_clinics)

    def read_heads(self):
        merges = (record for record in self._read_records(0) if record["type"] == "version_committed")
        return {record["expert"]: record["version"] for record in merges}

    def _read_connected_status(self):
        """Raises RefusalError until every clinic is connected."""
        status = self._read_json("/v1/status?confirm=false")
        if status["live_clinic_count"] < len(self.deployment.clinic_names):
            raise RefusalError("catching_up", status["detail"])
        return status

    def _read_records(self, after):
        records = []
        while page := self._read_json(f"/v1/ledger?after={after + len(records)}")["records"]:
            records += page
        return records

    def _read_json(self, path):
        return self.send_request("GET", path).parse_json()


@pytest.fixture
def nodes(tmp_path):
    arguments = ("--model", "neural", "--expert-size", "600kB", "--witnesses", 3)
    arguments += ("--text-column", "text", "--column", f"{COLUMN}:number:mg/dL")
    with Deployment(tmp_path, *arguments, clinic_count=3) as deployment:
        for path in tmp_path.glob("data/*/*.csv"):
            add_column(path)
        deployment.start_founders(3)
        # With memory for few experts, most answers need the disk.
        path = deployment.get_config_file(CLINIC)
        text, count = re.subn(r"(?m)^(# )?expert_memory_mb = .*", "expert_memory_mb = 2", path.read_text())
        assert count == 1
        path.write_text(text)
        clinic = Clinic(deployment, CLINIC)
        clinic.restart_process()
        coordinator = clinic.coordinator = Coordinator(deployment, clinic)
        coordinator.wait_for_training()
        clinic.promote_release()
        # The channels then differ, so an answer from the wrong one is detected.
        coordinator.wait_for_training()
        yield {CLINIC: clinic, COORDINATOR: coordinator}


@pytest.fixture(params=[CLINIC, COORDINATOR])
def node(request, nodes):
    node = nodes[request.param]
    node.record_answers()
    return node


@pytest.mark.parametrize("damage_file", [flip_bits, truncate_file])
def test_damaged_state_file_is_repaired(nodes, node, damage_file):
    for kind, is_running in itertools.product(node.list_state_kinds(), (False, True)):
        # This file is SQLite's shared memory, and stored state only while no process has it open.
        if is_running and kind.endswith("-shm"):
            continue
        print(f"damaging {kind}, {is_running=}")

        def damage_files(kind=kind, is_running=is_running):
            for path in node.list_files_by_kind()[kind]:
                # A running node deletes the files that it no longer needs.
                with contextlib.suppress(FileNotFoundError):
                    # The same flip again would restore a file that the node has not rewritten.
                    damage_file(path, bit_index=int(is_running))

        def ensure_content(kind=kind):
            if not node.has_content(kind):
                nodes[COORDINATOR].wait_for_training()
                node.record_answers()
            return node.has_content(kind)

        wait_until(ensure_content, description=f"content in {kind}")
        if is_running:
            damage_files()
        else:
            node.restart_process(damage_files)
        node.wait_for_repair()
    # Each other kind's damage on the running node has been followed by a restart.
    node.restart_process()
    node.wait_for_repair()
    nodes[COORDINATOR].wait_for_training()
    node.deployment.run_command(COORDINATOR, "audit")


@pytest.mark.parametrize("damage_file", [flip_bits, truncate_file])
def test_damaged_configuration_or_identity_changes_no_answer(node, damage_file):
    files = {
        kind: paths for kind, paths in node.list_files_by_kind().items() if not kind.startswith("state/")
    }
    assert len(files) >= 7
    for is_running in (True, False):
        for kind, paths in files.items():
            print(f"damaging {kind}, {is_running=}")
            with damage_temporarily(paths, damage_file):
                if not is_running:
                    node.restart_process()
                node.wait_for_answers_or_refusal()
    node.restart_process()
    node.wait_for_repair()


def test_offline_export_of_damaged_state_is_unchanged_or_refused(nodes):
    clinic = nodes[CLINIC]
    clinic.record_answers()
    clinic.deployment.stop_node(CLINIC)
    config = load_node_config(clinic.deployment.get_config_file(CLINIC))

    def compute_export_digest(channel):
        return hashlib.sha256(b"".join(export_stored_model(config, channel).parts)).hexdigest()

    digests = {channel: compute_export_digest(channel) for channel in (None, "latest")}
    files = clinic.list_files_by_kind()
    for kind, damage_file in itertools.product(clinic.list_state_kinds(), (flip_bits, truncate_file)):
        with damage_temporarily(files[kind], damage_file):
            for channel, expected in digests.items():
                with contextlib.suppress(InputError, RefusalError):
                    assert compute_export_digest(channel) == expected, (kind, damage_file.__name__, channel)
