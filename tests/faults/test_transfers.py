"""Downloads from throttled holders."""

from concurrent.futures import ThreadPoolExecutor

from tests.faults.cluster import TIMEOUT_S
from tests.faults.promises import check_promises
from tests.support.commands import wait_until


def get_sent_bytes(cluster, name):
    return cluster.get_json(name, "/v1/status")["peer_bytes_total"]


def test_download_resumes_from_another_holder(start_tracer_cluster):
    expert_bytes = 1 << 20
    cluster = start_tracer_cluster(
        "--shape-links", encoding="float32", expert_bytes=expert_bytes, holder_uplink_mbps=2
    )
    # The author is no use as the reader: the step of a merge of one contribution is that contribution.
    (author, reader), expert = cluster.outbound_names, cluster.allocate_expert()
    holders = cluster.commit_version(author, expert)["holders"]
    bytes_before = {name: get_sent_bytes(cluster, name) for name in holders}

    def find_source():
        sent = {name: get_sent_bytes(cluster, name) - count for name, count in bytes_before.items()}
        return next(((name, count) for name, count in sent.items() if count > 0.4 * expert_bytes), None)

    with ThreadPoolExecutor(1) as executor:
        download = executor.submit(cluster.read_weights, reader, expert, min_version=1)
        source, source_bytes = wait_until(find_source, TIMEOUT_S, "a partial download")
        cluster.kill_nodes(source)
        assert source_bytes < 0.9 * expert_bytes
        digest = download.result()[1]

    # Every clinic downloads this version, so tests/blobs/test_exchange.py counts the resumed bytes.
    assert digest == cluster.get_head(expert)["digest"]


def test_upload_slots_are_never_exceeded(start_tracer_cluster):
    cluster = start_tracer_cluster(
        "--shape-links",
        encoding="float32",
        expert_bytes=256 << 10,
        inbound_count=3,
        outbound_count=7,
        holder_uplink_mbps=2,
    )
    cluster.reconfigure_clinics(cluster.inbound_names, upload_slots=2)
    (author, *readers), expert = cluster.outbound_names, cluster.allocate_expert()
    head = cluster.commit_version(author, expert)

    with ThreadPoolExecutor(len(readers)) as executor:
        digests = set(executor.map(lambda name: cluster.read_weights(name, expert, 1)[1], readers))
    assert digests == {head["digest"]}
    peaks = [cluster.get_json(name, "/v1/status")["peak_upload_slots"] for name in cluster.inbound_names]
    # All readers get the same list of sources, so a second peer serves only after the first has refused.
    assert max(peaks) == 2 < sum(peaks)
    check_promises(cluster, expert)
