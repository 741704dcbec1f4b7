"""A clinic that restarts during an outage answers callers that accept its stored bundles."""

from tests.enrolment.test_approval import (
    CLINIC,
    relabel_notes,
    request_predictions,
    train_rounds,
    wait_for_predictions,
)
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until
from tests.support.deployment import Deployment


def test_stored_bundles_answer_until_the_clinic_has_caught_up(tmp_path):
    arguments = ("--witnesses", 3, "--minimum-clinics", 5, "--round-interval", 0)
    with Deployment(tmp_path, *arguments, clinic_count=5) as deployment:
        relabel_notes(deployment, "5", 2)
        deployment.start_network(3)
        train_rounds(deployment, 2)
        deployment.post_json(COORDINATOR, "/v1/releases", {"name": "v1"})
        deployment.run_command(COORDINATOR, "promote", "v1")
        train_rounds(deployment, 1)
        # An export waits for the bundle of the heads.
        assert deployment.send_request(CLINIC, "GET", "/v1/model?scope=personal").status == 200
        channels = ("latest", "approved", None)
        expected = [wait_for_predictions(deployment, channel=c, allow_stale=True) for c in channels]
        assert [answer["is_stale"] for answer in expected] == [False] * 3
        assert "is_stale" not in wait_for_predictions(deployment)

        deployment.stop_node(COORDINATOR)
        deployment.stop_node(CLINIC)
        deployment.start_node(CLINIC)
        for channel, answer in zip(channels, expected, strict=True):
            version, fields = answer["shared_version"], {"channel": channel, "allow_stale": True}
            stale = wait_for_predictions(deployment, min_versions={"shared": version}, **fields)
            assert stale == answer | {"is_stale": True}
            assert (
                request_predictions(deployment, min_versions={"shared": version + 1}, **fields).status == 503
            )
            assert request_predictions(deployment, channel=channel).status == 503

        deployment.start_coordinator()
        wait_until(
            lambda: (
                expected == [wait_for_predictions(deployment, channel=c, allow_stale=True) for c in channels]
            )
        )
