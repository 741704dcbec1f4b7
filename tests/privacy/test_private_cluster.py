"""Differential privacy through the commands and the HTTP API."""

import pytest

from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import format_contribution_path, run_peermoe, wait_until
from tests.support.tiny_encoder import write_tiny_encoder

pytest.importorskip("opendp")

COMPLAINTS = ("chest pain", "twisted ankle")
ROWS = [
    f"{text} for {n} days,{label}"
    for n in range(2, 300)
    for text, label in zip(COMPLAINTS, "25", strict=True)
]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("--privacy-epsilon", 8), "needs --model transformer"),
        (("--privacy-epsilon", "nan"), "expected 0.1 to 32"),
        (("--privacy-rounds", 8), "need --privacy-epsilon"),
        (("--privacy-epsilon", 8, "--privacy-min-clinics", 6), "the first round has 5 clinics"),
    ],
)
def test_init_refuses_an_unsupported_setting(tmp_path, arguments, message):
    result = run_peermoe("init", "--directory", tmp_path, "--host", "localhost", *arguments, expected_code=2)
    assert message in result.stderr
    assert not list(tmp_path.iterdir())


def test_budget_is_spent_once_across_an_outage_a_rollback_and_an_old_disk(tmp_path):
    encoder = write_tiny_encoder(tmp_path / "encoder", " ".join(COMPLAINTS).split())
    for name in "abcd":
        (directory := tmp_path / "data" / name).mkdir(parents=True)
        for file_name, rows in ("train.csv", ROWS[10:]), ("test.csv", ROWS[:10]):
            (directory / file_name).write_text("\n".join(["text,label", *rows]))
    arguments = [
        "--model",
        "transformer",
        "--model-option",
        f"encoder={encoder}",
        "--labels",
        "2,5",
        "--keep-running",
    ]
    arguments += ["--privacy-epsilon", 8, "--privacy-rounds", 3, "--privacy-min-clinics", 4]
    with LocalCluster(
        tmp_path, *arguments, "--round-interval", 600, data_directory=tmp_path / "data"
    ) as cluster:

        def wait_for_status(predicate):
            return cluster.wait_for_json(COORDINATOR, "/v1/status", predicate, 180)

        def run_command(*words, expected_code=0):
            return run_peermoe(*words, "--cluster", cluster.manifest_file, expected_code=expected_code)

        def predict_labels():
            answer = cluster.send_request("a", "POST", "/v1/predict", {"texts": COMPLAINTS}).parse_json()
            return [row["label"] for row in answer.get("predictions", ())]

        spent = wait_for_status(lambda s: (s["round"], s["phase"]) == (1, "waiting"))["privacy_epsilon_spent"]
        assert 0 < spent < 8
        metrics = cluster.send_request(COORDINATOR, "GET", "/metrics").body.decode()
        assert "peermoe_last_round_merged_count 1" in metrics
        (tmp_path / "data" / "b" / "test.csv").write_text("other,columns\n1,2\n")
        wait_until(lambda: "bad_export" in cluster.read_log("b"))
        old_disk = cluster.copy_node_state(COORDINATOR)
        cluster.kill_nodes("d")
        wait_for_status(lambda status: status["live_clinic_count"] == 3)
        cluster.post_json(COORDINATOR, "/v1/rounds")
        status = wait_for_status(lambda status: "3 of the 4 clinics that share the noise" in status["detail"])
        assert status["privacy_epsilon_spent"] == spent
        cluster.start_node("d")
        status = wait_for_status(lambda s: (s["round"], s["phase"]) == (2, "waiting"))
        assert spent < (spent := status["privacy_epsilon_spent"])

        run_command("rollback", "--round", 1)
        cluster.roll_back_node(COORDINATOR, old_disk)
        assert (
            wait_for_status(lambda status: status["live_clinic_count"] == 4)["privacy_epsilon_spent"] == spent
        )
        cluster.post_json(COORDINATOR, "/v1/rounds")
        status = wait_for_status(lambda status: status["phase"] == "finished")
        assert status["privacy_epsilon_spent"] == pytest.approx(8)
        assert (
            "the privacy budget is spent"
            in cluster.send_request(COORDINATOR, "POST", "/v1/rounds").body.decode()
        )
        assert [item["round"] for item in cluster.read_ledger("version_committed")] == [1, 2, 3]
        wait_until(lambda: predict_labels() == ["2", "5"])

        assert not cluster.read_ledger("contribution_saved")
        answer = cluster.send_request("a", "POST", format_contribution_path(0, 0, "0" * 64, 1), b"x")
        assert (answer.status, b"differential privacy" in answer.body) == (400, True)
        fleet = cluster.get_json(COORDINATOR, "/v1/fleet")
        assert not fleet["alarm"]
        assert {(item["export_problem"], item["last_problem"]) for item in fleet["clinics"]} == {(None, None)}
        assert {entry["accuracy"] for entry in cluster.wait_for_report()["rounds"]} == {None}
        run_command("release", "first")
        run_command("promote", "first")
        wait_until(lambda: len(cluster.read_ledger("promotion_adopted")) == 4)
        # All clinics have the same notes, and therefore the same personal fit.
        assert len({item["model_digest"] for item in cluster.read_ledger("promotion_adopted")}) == 4
        evaluation = cluster.post_json(COORDINATOR, "/v1/releases/first/evaluations", {})
        assert evaluation["absent_clinics"] == dict.fromkeys("abcd", "withheld")
        assert "fixed by `init`" in run_command("model", "set", "learning_rate=0.1", expected_code=2).stderr
        model = cluster.get_json(COORDINATOR, "/v1/models/current")
        del model["model"]["spec"]["privacy"]
        body = {"model": model["model"], "replaced_model_id": model["model_id"]}
        assert (
            "fixed by `init`" in cluster.send_request(COORDINATOR, "POST", "/v1/models", body).body.decode()
        )
