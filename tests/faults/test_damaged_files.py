"""Damages every kind of file that a deployed network has written, on running and on stopped nodes.

The kinds come from listing the nodes' directories, and the test uses only commands and the HTTP API. A node
must repair the files of its state directory. It may refuse to work without its configuration or identity.
"""

import contextlib
import hashlib
import json
import os
import re
from collections import defaultdict

import pytest

from peermoe.errors import RefusalError
from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe, send_request, wait_until
from tests.support.damage import flip_bit
from tests.support.deployment import Deployment

pytestmark = pytest.mark.exhaustive

CLINIC = "clinic-0000"
RELEASE = "2027.1"
TEXTS = ["45yo F c/o chest pain. with diaphoresis. HR 120", "sore throat for two days", "ankle sprain"]
EXPERTS = ["shared", *range(64)]


def flip_bits(path):
    """One bit of a small file, and one in every kilobyte of a database, most of which is free space."""
    size = path.stat().st_size
    for offset in range(1000, size, 1031) if ".sqlite" in path.name else [size // 2][:size]:
        flip_bit(path, offset)


def truncate_file(path):
    os.truncate(path, path.stat().st_size // 2)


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

        wait_until(has_recovered)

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
    def record_answers(self):
        # The personal parts are not stored. A restarted clinic predicts without them until it refits them.
        self.restart_process()
        self.deployment.wait_for_response(self.name, "/v1/experts")
        path = self.deployment.directory / "model.safetensors"
        path.write_bytes(self.send_request("GET", "/v1/model?scope=shared").body)
        lines = run_peermoe("predict", "--model-file", path, *TEXTS).stdout.splitlines()
        self._shared_probabilities = [json.loads(line)["probabilities"] for line in lines]
        self._digests = {expert: self._read_digest(expert) for expert in EXPERTS}
        self._probabilities = self._read_probabilities()

    def check_answers(self):
        """Return whether all answers are final. Raises RefusalError."""
        probabilities = self._read_probabilities()
        assert probabilities in (self._probabilities, self._shared_probabilities)
        for expert in EXPERTS:
            assert self._read_digest(expert) == self._digests[expert], expert
        return probabilities == self._probabilities

    def _read_probabilities(self):
        answer = self.send_request("POST", "/v1/predict", {"texts": TEXTS}).parse_json()
        return [row["probabilities"] for row in answer["predictions"]]

    def _read_digest(self, expert):
        response = self.send_request("GET", f"/v1/experts/{expert}/weights")
        return response.headers["X-Version"], hashlib.sha256(response.body).hexdigest()


class PromotedClinic(Clinic):
    """Compares whole answers in every channel, and accepts none without the personal parts."""

    def promote_release(self):
        """Record the answer of the channel `approved` once, because training must not change it either."""
        self.deployment.run_command(COORDINATOR, "release", RELEASE)
        self.deployment.run_command(COORDINATOR, "promote", RELEASE, "--clinic", self.name)
        answer = self.deployment.wait_for_prediction(self.name, {"texts": TEXTS, "channel": "approved"})
        assert (answer["channel"], answer["release"]) == ("approved", RELEASE)
        suffixes = {path.suffix for path in (self.directory / "state" / "releases").iterdir()}
        assert suffixes >= {".blob", ".manifest", ".pin", ".json"}
        # A request without a channel must not fall back to `latest`.
        self._answers = {"approved": answer, None: answer}

    def record_answers(self):
        super().record_answers()
        assert self._probabilities != self._shared_probabilities, "the personal parts change no probability"
        self._answers["latest"] = self._read_answer("latest")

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
        assert super().check_answers(), "an answer lacks the personal parts"
        return True

    def _read_answer(self, channel):
        body = {"texts": TEXTS} | ({"channel": channel} if channel else {})
        return self.send_request("POST", "/v1/predict", body).parse_json()


class Coordinator(Node):
    def record_answers(self):
        self._records, self._summaries = [], {}
        wait_until(lambda: self._read_json("/v1/overview")["rounds"])
        self.wait_for_repair()

    def check_answers(self):
        """Raises RefusalError. Each call adds a round, so that the node also writes to its damaged files."""
        self.train_round()
        # The dashboard may lose its history, but not change it.
        for summary in self._read_json("/v1/overview")["rounds"]:
            del summary["notices"]
            assert self._summaries.setdefault(summary["round"], summary) == summary
        records = self._read_records(0)
        assert records[: len(self._records)] == self._records
        self._records = records
        return True

    def train_round(self):
        """Return the names of the clinics whose contributions were merged."""
        status = self._read_json("/v1/status?confirm=false")
        if status["live_clinic_count"] < len(self.deployment.clinic_names):
            raise RefusalError("catching_up", status["detail"])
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

    def _read_records(self, after):
        records = []
        while page := self._read_json(f"/v1/ledger?after={after + len(records)}")["records"]:
            records += page
        return records

    def _read_json(self, path):
        return self.send_request("GET", path).parse_json()


@contextlib.contextmanager
def start_nodes(tmp_path_factory, clinic_class=Clinic):
    arguments = ("--model", "neural", "--expert-size", "600kB", "--witnesses", 3)
    with Deployment(tmp_path_factory.mktemp("network"), *arguments, clinic_count=3) as deployment:
        deployment.start_founders(3)
        # With memory for few experts, most answers need the disk.
        path = deployment.get_config_file(CLINIC)
        text, count = re.subn(r"(?m)^(# )?expert_memory_mb = .*", "expert_memory_mb = 2", path.read_text())
        assert count == 1
        path.write_text(text)
        yield {CLINIC: clinic_class(deployment, CLINIC), COORDINATOR: Coordinator(deployment, COORDINATOR)}


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    with start_nodes(tmp_path_factory) as nodes:
        yield nodes


@pytest.fixture(scope="module")
def promoted_nodes(tmp_path_factory):
    with start_nodes(tmp_path_factory, PromotedClinic) as nodes:
        nodes[COORDINATOR].wait_for_training()
        nodes[CLINIC].promote_release()
        yield nodes


@pytest.fixture(params=[CLINIC, COORDINATOR])
def node(request, nodes):
    node = nodes[request.param]
    nodes[COORDINATOR].wait_for_training()
    node.record_answers()
    return node


@pytest.mark.parametrize("damage_file", [flip_bits, truncate_file])
def test_damaged_state_file_is_repaired(nodes, node, damage_file):
    kinds = [kind for kind in node.list_files_by_kind() if kind.startswith("state/")]
    assert len(kinds) >= 4
    for kind in kinds:
        print("damaging", kind)

        def damage_files(kind=kind):
            for path in node.list_files_by_kind()[kind]:
                damage_file(path)

        if not node.list_files_by_kind()[kind]:
            nodes[COORDINATOR].wait_for_training()
            node.record_answers()
        assert node.list_files_by_kind()[kind]
        # This file is SQLite's shared memory, and stored state only while no process has it open.
        if not kind.endswith("-shm"):
            damage_files()
            node.wait_for_repair()
        node.restart_process(damage_files)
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
            contents = {path: path.read_bytes() for path in paths}
            try:
                for path in paths:
                    damage_file(path)
                if not is_running:
                    node.restart_process()
                node.wait_for_answers_or_refusal()
            finally:
                for path, content in contents.items():
                    path.write_bytes(content)
    node.restart_process()
    node.wait_for_repair()


@pytest.mark.parametrize("damage_file", [flip_bits, truncate_file])
def test_damaged_model_file_changes_no_answer_in_any_channel(promoted_nodes, damage_file):
    clinic = promoted_nodes[CLINIC]
    promoted_nodes[COORDINATOR].wait_for_training()
    clinic.record_answers()
    for directory in ("releases", "personal", "embeddings", "checkpoints"):
        kinds = [kind for kind in clinic.list_files_by_kind() if kind.startswith(f"state/{directory}/")]
        assert kinds, directory
        for kind in kinds:
            print("damaging", kind)

            def damage_files(kind=kind):
                for path in clinic.list_files_by_kind()[kind]:
                    damage_file(path)

            # Stopped first: a running node may leave a flipped bit, which a second flip would restore.
            for is_running in (False, True):
                if not clinic.list_files_by_kind()[kind]:
                    promoted_nodes[COORDINATOR].wait_for_training()
                    clinic.record_answers()
                assert clinic.list_files_by_kind()[kind]
                if is_running:
                    damage_files()
                else:
                    clinic.restart_process(damage_files)
                clinic.wait_for_repair()
