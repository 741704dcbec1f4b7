"""A saved delta's retry gets its receipt under every later model."""

from tests.support.cluster import COORDINATOR, LocalCluster
from tests.support.commands import run_peermoe, wait_until


def test_retry_gets_the_receipt_although_its_shapes_no_longer_fit(tmp_path):
    # With the default expert size, three model changes can use up a clinic's hourly byte allowance.
    arguments = "--round-interval", 3600, "--expert-size", "1MB"
    with LocalCluster(tmp_path, *arguments, clinic_count=4, note_limit=40) as cluster:
        author, other = cluster.clinic_names[:2]

        def send_delta(clinic, request):
            def find_answer():
                response = cluster.send_request(clinic, "POST", *request)
                return response.status not in (0, 503) and response

            response = wait_until(find_answer)
            return response.status, response.parse_json()

        def replace_labels(labels):
            run_peermoe("model", "replace", "--labels", labels, "--cluster", cluster.manifest_file)
            for name in cluster.clinic_names:
                cluster.wait_for_json(name, "/v1/schema", lambda body: body["labels"] == labels.split(","))
                cluster.wait_for_json(name, "/v1/status", lambda status: status["caught_up"])

        cluster.wait_for_json(COORDINATOR, "/v1/status", lambda s: s["round"] and s["phase"] == "waiting")
        receipts = []
        for expert, labels in ((3, "1,2,3,4,5,a"), (4, "1,2,3,4,5,a,b")):
            request = cluster.create_constant_delta(author, expert, 0.001, 10)
            unsaved = cluster.create_constant_delta(author, expert, 0.002, 10)
            status, receipt = send_delta(author, request)
            assert status == 201
            receipts.append((request, receipt))
            replace_labels(labels)
        # Without its release, the next change removes the model of six labels from the ledger's state.
        for release in cluster.get_json(COORDINATOR, "/v1/releases")["releases"]:
            cluster.send_request(COORDINATOR, "DELETE", f"/v1/releases/{release['name']}")
        replace_labels("1,2,3,4,5,a,b,c")
        for clinic in (author, other):
            assert [send_delta(clinic, request) for request, _ in receipts] == [(200, r) for _, r in receipts]
            assert send_delta(clinic, unsaved)[0] == 422
