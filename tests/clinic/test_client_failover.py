"""The client's choice of nodes, with the call of one node replaced."""

import http.client
import queue
import socket
import ssl
import threading

import msgspec
import pytest

from peermoe.client import ApiError, Client, _RedirectError
from peermoe.columns.declaration import parse_declaration
from peermoe.data.unit_conflicts import list_input_units

URLS = ["https://first.invalid", "https://second.invalid"]
ANSWER = b'{"expert": 0, "lineage": 0, "version": 3, "digest": ""}', {}


def test_untrusted_certificate_fails_a_call_only_if_every_node_has_one():
    def call_node(index, *_):
        if index in untrusted_indices:
            raise ssl.SSLCertVerificationError("certificate has expired")
        return ANSWER

    client, untrusted_indices = Client(URLS, "token"), {0}
    client._call_node = call_node
    assert client.get_expert(0).version == 3
    untrusted_indices.add(1)
    with pytest.raises(ssl.SSLCertVerificationError):
        client.get_expert(0)


def test_client_that_has_seen_a_release_skips_a_clinic_without_one():
    def call_node(index, *_):
        if index in unpromoted_indices:
            raise ApiError(409, "not_promoted", "")
        return b'{"predictions": [], "shared_version": 9, "channel": "approved"}', {}

    client, unpromoted_indices = Client(URLS, "token", min_versions={"approved": 7}), {0}
    client._call_node = call_node
    assert (client.predict_texts([]), client.min_versions) == ([], {"approved": 9})
    unpromoted_indices.add(1)
    with pytest.raises(ApiError, match="not_promoted"):
        client.predict_texts([])


def test_slow_node_may_answer_after_the_next_one_has_been_asked():
    def call_node(index, *_):
        if index:
            is_next_asked.set()
        assert (has_ended if index else is_next_asked).wait(50)
        return ANSWER

    client, is_next_asked, has_ended = Client(URLS * 50, "token"), threading.Event(), threading.Event()
    client._call_node = call_node
    try:
        assert client.get_expert(0).version == 3
    finally:
        has_ended.set()


def test_attempt_that_connects_after_a_refusal_sends_nothing(monkeypatch):
    is_refused, has_ended, hosts = threading.Event(), threading.Event(), []

    class Connection(http.client.HTTPConnection):
        def connect(self):
            if self.host == "first.invalid":
                is_refused.wait(30)
            self.sock = socket.socket()

        def request(self, *_):
            if not self.sock:
                self.connect()
            hosts.append(self.host)
            raise ApiError(409, "stale_base", "")

        def close(self):
            super().close()
            if self.host == "first.invalid":
                has_ended.set()

    monkeypatch.setattr(http.client, "HTTPConnection", Connection)
    client = Client(["http://first.invalid", "http://second.invalid"], "token", timeout_s=4)
    with pytest.raises(ApiError, match="stale_base"):
        client.get_expert(0)
    is_refused.set()
    assert has_ended.wait(30)
    assert hosts == ["second.invalid"]


def test_refusal_of_an_attempt_from_before_a_redirect_does_not_end_the_call():
    def call_node(index, path, *_):
        if path.endswith("?after_refusal=7"):
            is_redirected.set()
            refused_threads.get(timeout=50).join(50)
            return ANSWER
        if index:
            raise _RedirectError("", "?after_refusal=7")
        refused_threads.put(threading.current_thread())
        assert is_redirected.wait(50)
        raise ApiError(409, "conflicting_contribution", "")

    client, is_redirected, refused_threads = Client(URLS * 50, "token"), threading.Event(), queue.Queue()
    client._call_node = call_node
    assert client.get_expert(0).version == 3


@pytest.mark.parametrize(("status", "code"), [(408, "http_error"), (503, "body_timeout")])
def test_stalled_upload_fails_over(status, code):
    def call_node(index, *_):
        if not index:
            raise ApiError(status, code, "")
        return ANSWER

    client = Client(URLS, "token")
    client._call_node = call_node
    assert client.get_expert(0).version == 3


def test_client_returns_from_a_node_that_lacks_the_request():
    def call_node(index, *_):
        if index:
            raise ApiError(404, "not_found", "")
        return ANSWER

    client = Client(URLS, "token")
    client._call_node, client._node_index = call_node, 1
    assert client.get_expert(0).version == 3


@pytest.mark.parametrize(
    ("declaration", "local_unit", "note", "has_first_answered", "is_answered"),
    [
        ("glucose:number:mg/dL", "mmol/L", {"Glucose": 5.5}, True, False),
        ("glucose:number:mg/dL", "mmol/L", "dizzy, blood sugar 5.5", True, False),
        ("glucose:number:mg/dL", "mmol/L", {"glucose": "5.5 mmol/L"}, True, True),
        ("glucose:number:mg/dL", "mmol/L", {"glucose": None}, True, True),
        ("glucose:number:mg/dL", "mg/dL", {"glucose": 99}, True, True),
        ("glucose:number:mg/dL", "mmol/L", {"glucose": 5.5}, False, False),
        ("glucose:number:mg/dL", "mg/dL", {"glucose": 450}, False, True),
        ("glucose:number:mg/dL", "mmol/L", "dizzy, blood sugar 5.5", False, False),
        ("glucose:number:mg/dL", "mmol/L", "glucose 5.5 mmol/L, now glucose 2", True, False),
        ("glucose:number:mg/dL", "mmol/L", "dizzy, glucose 5.5 mmol/L", True, True),
        ("glucose:number:mg/dL", "mg/dL", "dizzy, glucose 30 mg/dL", False, True),
        ("glucose:number:mg/dL", "mg/dL", "dizzy, glucose 450", False, True),
        ("weight:number:kg", "lb", "cough, wt 80", True, False),
        ("weight:number:kg", "lb", "cough, wt 80", False, False),
        ("weight:number:kg", "lb", "cough, wt 80 kg", False, True),
        ("weight:number:kg", "lb", "cough and weight loss for 3 weeks", False, True),
        ("age:number", "months", "cough, aged 2 years", True, True),
        ("troponin:number:ng/L", "ng/mL", {"troponin": 1}, True, False),
        ("troponin:number:ng/L", "ng/mL", {"troponin": 1}, False, False),
        ("age:number", "months", {"age": 2}, True, False),
        ("age:number", "yr", {"age": 2}, True, True),
        ("age:number", "years", {"age": 2}, False, True),
        ("temp:number", "F", {"temp": 101}, True, True),
    ],
)
def test_failover_never_changes_the_unit_of_a_number(
    declaration, local_unit, note, has_first_answered, is_answered
):
    column, failed_indices = parse_declaration(declaration), set()

    def call_node(index, *_):
        if index in failed_indices:
            raise ssl.SSLCertVerificationError("certificate has expired")
        units = list_input_units((column if index else column.apply_local_unit(local_unit),))
        return msgspec.json.encode({"predictions": [], "shared_version": 1, "units": units}), {}

    client = Client(URLS, "token")
    client._call_node = call_node
    predict_notes = client.predict_texts if isinstance(note, str) else client.predict_records
    if has_first_answered:
        predict_notes([note])
    failed_indices.add(0)
    if is_answered:
        assert predict_notes([note]) == []
    else:
        with pytest.raises(ApiError, match="ambiguous_unit"):
            predict_notes([note])
