"""`promote` refuses a worse release, and `audit --report` lists who did what."""

import csv
import json
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from peermoe.coordinator.release_gate import list_regressions
from peermoe.ledger.promotions import Promotion, PromotionIndex
from peermoe.model.evaluation import PairedCounts
from tests.support.cluster import COORDINATOR
from tests.support.commands import run_peermoe, send_request, wait_until


@pytest.mark.parametrize(
    ("counts", "subjects"),
    [
        ({}, []),
        ({"a": (5, 0, 0, 0)}, []),
        ({"a": (6, 0, 0, 0)}, ["at a"]),
        ({"a": (0, 50, 8, 0), "b": (0, 0, 0, 30)}, ["at a"]),
        (dict.fromkeys("abcd", (3, 0, 0, 0)), ["overall"]),
        ({"a": (1030, 970, 0, 0)}, []),
        ({"a": (2**40, 2**39, 0, 0)}, ["at a"]),
    ],
)
def test_only_significant_differences_are_regressions(counts, subjects):
    regressions = list_regressions({name: PairedCounts(*item) for name, item in counts.items()})
    assert [text.partition(",")[0] for text in regressions] == subjects


def test_release_of_one_clinic_is_still_compared_at_the_others():
    index = PromotionIndex()
    assert not index.needs_comparison("a", "v1")
    index.add_promotion(Promotion("v1", 1), ())
    index.add_promotion(Promotion("v2", 2), ["a"])
    index.add_promotion(Promotion("v3", 3), ())
    assert [index.needs_comparison(*pair) for pair in (("a", "v2"), ("b", "v2"), ("b", "v1"))] == [0, 1, 0]
    index.forget_release("v1")
    assert index.needs_comparison("b", "v1")


@pytest.mark.parametrize(("has_default", "is_forced"), [(True, False), (True, True), (False, False)])
def test_only_a_compared_promotion_for_first_clinics_counts_for_the_others(has_default, is_forced):
    index = PromotionIndex(default=Promotion("v1", 1) if has_default else None)
    for version in (2, 3):
        index.add_promotion(Promotion("v2", version), ["a"], is_forced=is_forced and version == 2)
    assert index.has_passed_comparison("v2") == (has_default and not is_forced)
    index.add_promotion(Promotion("v1", 4), ["a"])
    assert not index.has_passed_comparison("v2")


def test_worse_release_needs_force_and_the_trail_names_each_actor(start_cluster, tmp_path):
    cluster = start_cluster("--round-interval", "3600", "--expert-size", "1MB", clinic_count=6)

    def run_command(*arguments, expected_code=0):
        return run_peermoe(*arguments, "--cluster", cluster.manifest_file, expected_code=expected_code)

    def wait_for_release(name):
        def is_served(fleet):
            return {item["served_release"] for item in fleet["clinics"]} == {name}

        cluster.wait_for_json(COORDINATOR, "/v1/fleet?confirm=false", is_served)

    for count in range(1, 9):
        wait_until(lambda count=count: len(cluster.read_ledger("round_closed")) == count, 120, "the close")
        if count < 8:
            cluster.post_json(COORDINATOR, "/v1/rounds")
    assert (
        "control character" in run_command("release", "good", "--reason", "\x1b[2J", expected_code=1).stderr
    )
    run_command("release", "good")
    run_command("promote", "good", "--reason", "=1+1, approuvé")
    wait_for_release("good")
    run_command("rollback", "--round", 0, "--reason", "a drill")
    run_command("release", "untrained")

    assert "notes are newly under-triaged" in run_command("promote", "untrained", expected_code=1).stderr
    # A clinic that stalls for far longer than the failure detector's timeout still takes part.
    cluster.pause_node(stalled := cluster.clinic_names[0])
    with ThreadPoolExecutor() as pool:
        evaluation = pool.submit(cluster.post_json, COORDINATOR, "/v1/releases/good/evaluations", {})
        wait([evaluation], 3)
        cluster.resume_node(stalled)
        assert evaluation.result()["absent_clinics"] == {}
    assert len(cluster.read_ledger("release_promoted")) == 1
    run_command("promote", "untrained", "--force")
    wait_for_release("untrained")
    run_command("release", "also-untrained")
    cluster.kill_nodes(absent := cluster.clinic_names[-1])
    assert f"approved release at {absent} (" in run_command("promote", "also-untrained").stderr

    node = cluster.nodes[COORDINATOR]
    created = run_peermoe("token", "create", "dr-lee", "--scope", "approve", "--config", node.config_file)
    token = created.stdout.split()[-1]
    assert send_request(node.api_url, token, "POST", "/v1/pause", {}).status == 403
    answer = send_request(node.api_url, token, "POST", "/v1/promotions", {"release": "good"})
    assert answer.parse_json()["uncompared_clinics"] == {}

    run_command("audit", "--report", tmp_path / "trail.csv")
    with (tmp_path / "trail.csv").open(encoding="utf-8-sig", newline="") as file:
        rows = [row for row in csv.DictReader(file) if row["action"] != "invitations_changed"]
    assert all(row["actor"] and row["time"] for row in rows)
    assert [row["reason"] for row in rows if row["action"] == "version_rolled_back"] == ["a drill"]
    assert sum(row["action"] == "round_requested" for row in rows) == 7
    promotions = [row for row in rows if row["action"] == "release_promoted"]
    assert [json.loads(row["details"])["is_forced"] for row in promotions] == [False, True, False, False]
    assert (promotions[0]["reason"], promotions[-1]["actor"]) == ("'=1+1, approuvé", "dr-lee")
