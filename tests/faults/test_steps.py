"""A clinic applies a step only to its parent, and serves the result only if it has the ledger's digest."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest

from peermoe.storage.files import replace_file
from tests.faults.promises import check_promises
from tests.support.cluster import COORDINATOR
from tests.support.commands import wait_until

UNKNOWN_DIGEST = "f" * 64


@pytest.fixture
def overrides_file(cluster):
    overrides_file, node = cluster.directory / "overrides.json", cluster.nodes[COORDINATOR]
    if not overrides_file.exists():
        overrides_file.write_text("{}")
        script_file = Path(__file__).with_name("faulty_coordinator.py")
        command = [sys.executable, str(script_file), node.config_file, str(overrides_file)]
        cluster.nodes[COORDINATOR] = msgspec.structs.replace(node, command=command)
        cluster.restart_nodes(COORDINATOR)
    return overrides_file


class Reader:
    """A clinic that serves version 2 of a new expert, but holds none of its blobs."""

    def __init__(self, cluster, overrides_file):
        self.author, self.name = cluster.outbound_names
        self.expert = cluster.allocate_expert()
        self._cluster = cluster
        self._overrides_file = overrides_file
        cluster.commit_version(self.author, self.expert)
        cluster.commit_version(self.author, self.expert)
        cluster.read_weights(self.name, self.expert, min_version=2)
        self._log_length = len(cluster.read_log(self.name))

    def override_head(self, **fields):
        """Set the wrong fields with which the coordinator announces the expert's head to this clinic."""
        replace_file(self._overrides_file, json.dumps({f"{self.name}:{self.expert}": fields}).encode())

    def count_problems(self, code):
        return self._cluster.read_log(self.name)[self._log_length :].count(code)

    def request_version(self, min_version):
        path = f"/v1/experts/{self.expert}?min_version={min_version}"
        return self._cluster.send_request(self.name, "GET", path)


@pytest.fixture
def reader(cluster, overrides_file):
    return Reader(cluster, overrides_file)


@pytest.mark.parametrize("version", [1, 2], ids=["stale", "replayed"])
def test_earlier_step_is_rejected(cluster, reader, version):
    problem_count = cluster.get_problem_count("step_rejected")
    reader.override_head(step_digest=cluster.list_versions(reader.expert)[version]["step_digest"])
    cluster.commit_version(reader.author, reader.expert)

    check_promises(cluster, reader.expert)
    assert reader.count_problems("step_rejected") == 1
    wait_until(lambda: cluster.get_problem_count("step_rejected") > problem_count)


def test_forked_step_is_rejected(cluster, reader):
    """The announced head descends from the served version, but no committed step or blob has its digest."""
    reader.override_head(digest=UNKNOWN_DIGEST)
    cluster.commit_version(reader.author, reader.expert)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(reader.request_version, 3)
        wait_until(lambda: reader.count_problems("step_rejected"))
        served = cluster.read_weights(reader.name, reader.expert)
        reader.override_head()
    assert served[:2] == (2, cluster.list_versions(reader.expert)[2]["digest"])
    check_promises(cluster, reader.expert)


@pytest.mark.parametrize("field", ["parent_digest", "step_digest"])
def test_unknown_step_is_replaced_by_a_full_download(cluster, reader, field):
    def count_sent_bytes():
        return sum(cluster.get_json(name, "/v1/status")["peer_bytes_total"] for name in cluster.inbound_names)

    reader.override_head(**{field: UNKNOWN_DIGEST})
    cluster.save_contribution(reader.author, reader.expert)
    sent_bytes = count_sent_bytes()
    cluster.merge_contributions()

    assert reader.request_version(3).status == 200
    assert count_sent_bytes() - sent_bytes > 4 * cluster.element_count
    assert reader.count_problems("download_failed") == 0
    check_promises(cluster, reader.expert)


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_older_head_is_ignored(cluster, reader, is_restarted):
    """A restarted clinic has only its minimum version to tell that the head is old."""
    digest = cluster.list_versions(reader.expert)[1]["digest"]
    reader.override_head(version=1, digest=digest, parent_digest=None, step_digest=None)
    cluster.commit_version(reader.author, reader.expert)
    if is_restarted:
        cluster.restart_nodes(reader.name)

    response = reader.request_version(0 if is_restarted else 3)
    assert (response.status, response.parse_json()["error"]) == (503, "catching_up")
    if not is_restarted:
        assert cluster.read_weights(reader.name, reader.expert)[0] == 2
    reader.override_head()
    check_promises(cluster, reader.expert)
