"""Downloads from throttled holders."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from peermoe.config import ClinicConfig, load_config
from peermoe.enrolment.config_file import write_config
from tests.faults.cluster import TIMEOUT_S
from tests.faults.promises import check_promises
from tests.support.commands import wait_until


def cap_bandwidth(cluster):
    """Configure every clinic as `join --cap-bandwidth` does."""
    for name in cluster.clinic_names:
        path = Path(cluster.nodes[name].config_file)
        config = load_config(path, ClinicConfig)
        write_config(path, replace(config, link=replace(config.link, enforce=True)))
    cluster.restart_nodes(*cluster.clinic_names)


def get_sent_bytes(cluster, name):
    return cluster.get_json(name, "/v1/status")["peer_bytes_total"]


def get_peak_slot_count(cluster, name):
    """A clinic resets its peak when it reports it for a round."""
    reports = [cluster.get_json(name, "/v1/status")]
    reports += [result["clinics"].get(name, {}) for result in cluster.list_round_results()]
    return max(report.get("peak_upload_slots", 0) for report in reports)


def wait_for_idle_peers(cluster):
    """Return each inbound clinic's sent bytes, once none has changed for a second."""

    def find_constant_counts():
        counts = {name: get_sent_bytes(cluster, name) for name in cluster.inbound_names}
        time.sleep(1)
        return all(get_sent_bytes(cluster, name) == count for name, count in counts.items()) and counts

    return wait_until(find_constant_counts, TIMEOUT_S, "the end of all transfers")


def test_download_resumes_from_another_holder(start_tracer_cluster):
    expert_bytes = 1 << 20
    cluster = start_tracer_cluster(encoding="float32", expert_bytes=expert_bytes, holder_uplink_mbps=2)
    cap_bandwidth(cluster)
    # The author is no use as the reader: the step of a merge of one contribution is that contribution.
    (author, reader), expert = cluster.outbound_names, cluster.allocate_expert()
    # Every clinic downloads the version. The reader does so last, so that only its bytes are counted.
    cluster.kill_nodes(reader)
    cluster.commit_version(author, expert)
    for name in (author, *cluster.inbound_names):
        cluster.read_weights(name, expert, min_version=1)
    bytes_before = wait_for_idle_peers(cluster)
    cluster.start_node(reader, wait=False)

    def find_source():
        sent = {name: get_sent_bytes(cluster, name) - count for name, count in bytes_before.items()}
        return next(((name, count) for name, count in sent.items() if count > 0.4 * expert_bytes), None)

    with ThreadPoolExecutor(1) as executor:
        download = executor.submit(cluster.read_weights, reader, expert, min_version=1)
        source, source_bytes = wait_until(find_source, TIMEOUT_S, "a partial download")
        cluster.kill_nodes(source)
        assert source_bytes < 0.9 * expert_bytes
        digest = download.result()[1]

    del bytes_before[source]
    resumed_bytes = sum(get_sent_bytes(cluster, name) - count for name, count in bytes_before.items())
    assert 0 < resumed_bytes < expert_bytes
    assert digest == cluster.get_head(expert)["digest"]


def test_upload_slots_are_never_exceeded(start_tracer_cluster):
    cluster = start_tracer_cluster(
        encoding="float32",
        expert_bytes=256 << 10,
        inbound_count=3,
        outbound_count=7,
        holder_uplink_mbps=2,
    )
    cap_bandwidth(cluster)
    cluster.reconfigure_clinics(cluster.inbound_names, upload_slots=2)
    (author, *readers), expert = cluster.outbound_names, cluster.allocate_expert()
    cluster.save_contribution(author, expert)

    with ThreadPoolExecutor(len(readers)) as executor:
        # The reads precede the merge, because a download that no client awaits takes only half of the slots.
        digests = executor.map(lambda name: cluster.read_weights(name, expert, 1)[1], readers)
        cluster.merge_contributions()
    assert set(digests) == {cluster.get_head(expert)["digest"]}
    peaks = [get_peak_slot_count(cluster, name) for name in cluster.inbound_names]
    # All readers get the same list of sources, so a second peer serves only after the first has refused.
    assert sorted(peaks)[-2:] == [2, 2]
    check_promises(cluster, expert)
