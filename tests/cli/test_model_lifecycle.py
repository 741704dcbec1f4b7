"""A year of operation on one running cluster: train, promote, change the model, and read the trail."""

import csv
import json
import subprocess
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from tests.data.test_fhir import create_visit, write_resources
from tests.support.cluster import COORDINATOR, LocalCluster, NodeApis, write_test_data
from tests.support.commands import PEERMOE, run_peermoe, wait_until
from tests.support.postgresql import move_notes_to_database, run_database
from tests.support.tiny_encoder import write_tiny_encoder

LABELS = ["1", "2", "3", "4", "5"]


class Operator(NodeApis):
    """Sends what is addressed to `COORDINATOR` to the active one."""

    def __init__(self, cluster):
        self.cluster, self.coordinator = cluster, COORDINATOR
        with (cluster.data_directory / cluster.clinic_names[-1] / "test.csv").open() as file:
            self.texts = [row["text"] for row in csv.DictReader(file)][:20]

    def send_request(self, name, *arguments, **keywords):
        name = self.coordinator if name == COORDINATOR else name
        return self.cluster.send_request(name, *arguments, **keywords)

    def run_command(self, *arguments, expected_code=0):
        return run_peermoe(*arguments, "--cluster", self.cluster.manifest_file, expected_code=expected_code)

    def run_rounds(self, count):
        for _ in range(count):
            number = (
                self.wait_for_json(COORDINATOR, "/v1/status", lambda s: s["phase"] == "waiting")["round"] + 1
            )
            self.post_json(COORDINATOR, f"/v1/rounds?round={number}")
            self.wait_for_json(
                COORDINATOR,
                "/v1/status",
                lambda s, number=number: (s["round"], s["phase"]) == (number, "waiting"),
                180,
            )

    def predict_notes(self, clinic, channel=None, labels=None):
        """Wait until `channel` answers, with `labels` if they are given."""

        def find_answer():
            response = self.send_request(
                clinic, "POST", "/v1/predict", {"texts": self.texts, "channel": channel}
            )
            answer = response.status == 200 and response.parse_json()
            return answer and labels in (None, list(answer["predictions"][0]["probabilities"])) and answer

        return wait_until(find_answer, 120, f"{channel} at {clinic}")

    def wait_for_release(self, name):
        for clinic in self.cluster.clinic_names:
            self.wait_for_json(clinic, "/v1/status", lambda status: status["served_release"] == name, 120)

    def read_weights(self, clinic, expert, min_version=0):
        path = f"/v1/experts/{expert}/weights?min_version={min_version}"
        self.wait_for_response(clinic, path)
        response = self.send_request(clinic, "GET", path)
        return int(response.headers["X-Version"]), safetensors.numpy.load(response.body)


def convert_to_fhir(directory):
    with (directory / "train.csv").open() as file:
        rows = list(csv.DictReader(file))
    visits = (create_visit(str(index), row["text"], int(row["label"])) for index, row in enumerate(rows))
    write_resources(directory / "export.ndjson", [resource for visit in visits for resource in visit])
    (directory / "train.csv").unlink()


@pytest.fixture
def operator(tmp_path):
    write_test_data(data_directory := tmp_path / "data", 5)
    convert_to_fhir(min(path for path in data_directory.iterdir() if path.is_dir()))
    arguments = ("--round-interval", 3600, "--expert-size", "1MB", "--standbys", 1)
    with (
        run_database(tmp_path) as url,
        LocalCluster(tmp_path, *arguments, data_directory=data_directory) as cluster,
    ):
        move_notes_to_database(cluster, cluster.clinic_names[3], url)
        cluster.wait_for_round(1)
        yield Operator(cluster)


def test_fleet_keeps_its_approved_answers_while_the_model_changes(operator, tmp_path):
    cluster, run_command = operator.cluster, operator.run_command
    encoder = write_tiny_encoder(tmp_path / "encoder")
    first, wiped, restored = cluster.clinic_names[:3]
    operator.run_rounds(5)
    assert cluster.get_json(first, "/v1/status")["note_count"] > 0
    assert cluster.get_json(cluster.clinic_names[3], "/v1/status")["note_count"] > 0
    run_command("release", "good")
    run_command("promote", "good", "--reason", "first approval")
    operator.wait_for_release("good")
    approved = {name: operator.predict_notes(name) for name in cluster.clinic_names}
    run_command("rollback", "--round", 0)
    run_command("release", "untrained")
    assert "release_worse" in run_command("promote", "untrained", expected_code=1).stderr
    run_command("rollback", "--release", "good")

    refused = run_command("model", "replace", "--column", "arrival:category", expected_code=1)
    assert all(name in refused.stdout for name in cluster.clinic_names)
    assert "missing_column" in refused.stdout
    assert not operator.read_ledger("model_replaced")

    # A saved contribution is merged first, and the added label keeps the rows of the others.
    old_disk = cluster.copy_node_state(restored)
    version, weights = operator.read_weights(
        first, 0, operator.read_ledger("version_rolled_back")[-64]["version"]
    )
    contribution_id = cluster.save_constant_delta(first, 0, 0.01, 10)
    run_command("model", "replace", "--labels", "1,2,3,4,5,direct", "--reason", "a new label")
    (merged,) = (item for item in operator.read_ledger("version_committed")[-1]["contributions"])
    assert merged["contribution_id"] == contribution_id
    _, converted = operator.read_weights(first, 0, version + 2)
    expected = weights["linear"] + 0.01 * merged["coefficient"]
    np.testing.assert_allclose(converted["linear"][:5], expected, atol=1e-4)
    for name in cluster.clinic_names:
        operator.predict_notes(name, "latest", [*LABELS, "direct"])
        assert operator.predict_notes(name) == approved[name]
    evaluation = run_command("evaluate", "--json", "--clinic", restored, "--channel", "latest")
    assert json.loads(evaluation.stdout)["under_triage_rate"] is not None
    cluster.wipe_node(wiped)
    assert operator.predict_notes(wiped) == approved[wiped]
    operator.run_rounds(1)
    run_command("release", "six-labels")
    assert operator.post_json(COORDINATOR, "/v1/releases/six-labels/evaluations", {})["total"]["urgent_count"]
    assert "Not compared" not in run_command("promote", "six-labels", "--clinic", first).stderr
    operator.predict_notes(first, None, [*LABELS, "direct"])
    run_command("model", "set", "routed_precision=0.75", "--reason", "less variance")

    # The coordinator fails after the clinics' check.
    arguments = ["--model", "transformer", "--model-option", f"encoder={encoder}", "--labels", "1,2,3,4,5"]
    command = [*PEERMOE, "model", "replace", *arguments, "--cluster", cluster.manifest_file]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert any(line.startswith("Ready: 5") for line in process.stdout)
        cluster.kill_nodes(COORDINATOR)
        operator.coordinator = cluster.manifest.standbys[0].name
        assert "The model is changed" in process.stdout.read()
    cluster.roll_back_node(restored, old_disk)
    operator.run_rounds(1)
    assert "output_weight" in operator.read_weights(restored, 0, version + 4)[1]
    for name in (wiped, restored):
        assert operator.predict_notes(name) == approved[name]
    export = tmp_path / "approved.safetensors"
    run_command("export", "--offline", "--clinic", restored, "--output", export)
    offline = json.loads(run_peermoe("predict", "--model-file", export, operator.texts[0]).stdout)
    assert offline["probabilities"] == pytest.approx(approved[restored]["predictions"][0]["probabilities"])
    run_command("release", "transformer")
    run_command("promote", "transformer", "--force")
    operator.wait_for_release("transformer")

    run_command("rollback", "--release", "good", "--reason", "a drill")
    restored_version = operator.read_ledger("version_rolled_back")[-64]["version"]
    np.testing.assert_array_equal(
        operator.read_weights(wiped, 0, restored_version)[1]["linear"], weights["linear"]
    )
    operator.run_rounds(1)
    assert operator.predict_notes(first)["release"] == "transformer"

    operator.wait_for_json(COORDINATOR, "/v1/status", lambda status: not status["under_replicated_count"])
    run_command("audit", "--report", tmp_path / "trail.csv")
    with (tmp_path / "trail.csv").open(encoding="utf-8-sig", newline="") as file:
        rows = [row for row in csv.DictReader(file) if row["action"] == "model_replaced"]
    assert all(row["actor"] and row["time"] for row in rows)
    assert [row["reason"] for row in rows] == ["a new label", "less variance", "", "a drill"]
    assert json.loads(rows[1]["details"])["changes"] == ["routed_precision: 0.5 -> 0.75"]
    assert not any("Traceback" in Path(node.log_file).read_text() for node in cluster.nodes.values())


def test_replaced_models_leave_no_threads(tmp_path):
    with LocalCluster(tmp_path, "--round-interval", 1, clinic_count=3, note_limit=40) as cluster:
        thread_directory = Path(f"/proc/{cluster.get_pid(cluster.clinic_names[0])}/task")

        def count_threads():
            return len(list(thread_directory.iterdir()))

        cluster.wait_for_round(3)
        # Threads start on first use, and each model has about ten.
        max_count = count_threads() + 10
        for note_count in (50, 51, 52):
            setting = f"max_training_note_count={note_count}"
            run_peermoe("model", "set", setting, "--cluster", cluster.manifest_file)
            cluster.wait_for_round(cluster.get_json(COORDINATOR, "/v1/status")["round"] + 2)
        wait_until(lambda: count_threads() <= max_count)
