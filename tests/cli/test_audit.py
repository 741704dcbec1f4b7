import json

from tests.support.commands import run_peermoe, wait_until


def test_audit_passes_during_rounds_and_fails_once_holdings_are_destroyed(start_cluster):
    cluster = start_cluster("--model", "synthetic", "--round-interval", "0.3")
    command = ["audit", "--cluster", cluster.manifest_file]

    def audit_with_snapshot():
        report = json.loads(run_peermoe(*command, "--json").stdout)
        return report["snapshot_count"] and report

    cluster.wait_for_round(5)
    report = wait_until(audit_with_snapshot)
    assert report["violations"] == [] and report["confirmed_holding_count"] > 0
    assert "not checked" in run_peermoe("audit", "--config", cluster.manifest.coordinator.config_file).stdout

    # Without peer links no repair can restore the holder's copies.
    for name in cluster.clinic_names:
        cluster.partition_node(name, "peers")
    lineages = cluster.wait_for_json("coordinator", "/v1/fleet", lambda fleet: fleet["lineages"])["lineages"]
    wiped, stopped = next(lineage["holders"] for lineage in lineages if lineage["holders"])
    cluster.kill_nodes(stopped)
    result = run_peermoe(*command)
    assert f"unreachable: {stopped}" in result.stdout and "violations: 0" in result.stdout
    cluster.kill_nodes(*set(cluster.clinic_names) - {wiped, stopped})
    cluster.wipe_node(wiped, wait=False)
    cluster.wait_for_response(wiped, "/v1/blobs")
    result = run_peermoe(*command, "--repair-timeout", "0.5", expected_code=1)
    assert f"VIOLATION: {wiped} does not hold" in result.stdout

    cluster.kill_nodes("coordinator")
    assert "cannot read the ledger" in run_peermoe(*command, expected_code=2).stderr
