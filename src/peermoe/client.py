"""A typed client of the clinics' HTTP API, which retries safely and never sees a version go backwards."""

import http.client
import os
import queue
import socket
import ssl
import struct
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import closing, suppress
from typing import NamedTuple
from urllib.parse import urlencode, urljoin, urlsplit

import msgspec
import numpy as np
import safetensors.numpy

from peermoe.data.unit_conflicts import find_unit_conflict
from peermoe.model.protocol import Tensors
from peermoe.protocol.answers import (
    Channel,
    ExpertName,
    Prediction,
    Predictions,
    SavedContribution,
    ServedExpert,
)

_FIRST_RETRY_S, _MAX_RETRY_EXPONENT = 0.05, 5
# A reverse proxy answers with 408 to a stalled upload, and with 502 or 504 for a failed node.
_TEMPORARY_STATUSES = (408, 502, 503, 504)
# The key of the channel `approved` in `Client.min_versions`. All of its experts have one version.
_APPROVED_KEY = "approved"
# `serve` and a storage peer lack some requests.
_MISSING_REQUEST_CODES = ("not_found", "storage_peer")
# These refusals concern one node, and last.
_NODE_CODES = ("not_promoted", "approved_only", "ambiguous_unit", *_MISSING_REQUEST_CODES)

_Answer = tuple[bytes, http.client.HTTPMessage]
# Receives a node's index and its answer, and raises ApiError to reject that.
_AnswerCheck = Callable[[int, bytes], None]


class ApiError(Exception):
    """A node's refusal. `status` is None, and `code` is `unreachable`, if no node answered."""

    def __init__(self, status: int | None, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.status = status
        self.code = code


class _RedirectError(ApiError):
    """The delta was refused earlier. A request with `query` is known to follow that refusal."""

    def __init__(self, message: str, query: str) -> None:
        super().__init__(http.client.PRECONDITION_REQUIRED, "refused_earlier", message)
        self.query = query


class _AnswerUnits(msgspec.Struct):
    units: dict[str, str] = {}


class ExpertWeights(NamedTuple):
    expert: ExpertName
    version: int
    digest: str
    tensors: Tensors


class _Attempts:
    """Aborts a call's other attempts when it ends. One that outlived a 409 could still save the delta."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._sockets: list[socket.socket] = []
        self._is_closed = False

    def add_socket(self, connected: socket.socket) -> None:
        with self._lock:
            if self._is_closed:
                raise ConnectionAbortedError("the call has ended")
            self._sockets.append(connected)

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        for connected in self._sockets:
            # A socket whose attempt has ended is closed already.
            with suppress(OSError):
                # Without lingering, the kernel discards what it has not delivered.
                connected.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                socket.socket.shutdown(connected, socket.SHUT_RDWR)


class Client:
    """Calls the first of `urls` that answers, for at most `timeout_s` a call. Threads may share it."""

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str | Sequence[str],
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = 60.0,
        min_versions: Mapping[str, int] | None = None,
        channel: Channel | None = None,
    ) -> None:
        """`token` is one for all nodes, or one for each. `min_versions` restores a previous client's."""
        self._urls = [urlsplit(url) for url in ([urls] if isinstance(urls, str) else urls)]
        self._tokens = [token] * len(self._urls) if isinstance(token, str) else list(token)
        if not self._urls or any(url.scheme not in ("http", "https") or not url.netloc for url in self._urls):
            raise ValueError(f"urls must be http:// or https:// URLs, not {urls!r}")
        if len(self._tokens) != len(self._urls):
            raise ValueError(f"{len(self._tokens)} tokens do not match {len(self._urls)} urls")
        self._tls_context = ssl.create_default_context(cafile=ca_file)
        self._timeout_s = timeout_s
        self._channel = channel
        self._min_versions = dict(min_versions or {})
        self._lock = threading.Lock()
        self._node_index = 0
        # Those of the first node's last answer. A failover must not change what a number means.
        self._units: Mapping[str, str] = {}

    @property
    def min_versions(self) -> dict[str, int]:
        """The highest version of each expert, and of the approved model, that this client has seen."""
        with self._lock:
            return dict(self._min_versions)

    def predict_texts(self, texts: Sequence[str]) -> list[Prediction]:
        return self._predict_notes("texts", texts)

    def predict_records(self, records: Sequence[Mapping[str, object]]) -> list[Prediction]:
        return self._predict_notes("records", records)

    def get_expert(self, expert: ExpertName) -> ServedExpert:
        content, _ = self._send_request(self._format_read_path(expert, ""))
        served = msgspec.json.decode(content, type=ServedExpert)
        self._update_min_versions([(expert, served.version)])
        return served

    def get_weights(self, expert: ExpertName) -> ExpertWeights:
        content, headers = self._send_request(self._format_read_path(expert, "/weights"))
        self._update_min_versions([(expert, version := int(headers["X-Version"]))])
        return ExpertWeights(expert, version, headers["X-Digest"], safetensors.numpy.load(content))

    def submit_contribution(
        self, base: ServedExpert | ExpertWeights, delta: Tensors, example_count: int
    ) -> SavedContribution:
        """One delta on one base counts once, so after an ApiError of status 503 or None, call this again."""
        query = {"base_version": base.version, "base_digest": base.digest, "example_count": example_count}
        tensors = {name: np.array(tensor, np.float32, order="C") for name, tensor in delta.items()}
        path = f"/v1/experts/{base.expert}/contributions?{urlencode(query)}&after_refusal=0"
        content, _ = self._send_request(path, safetensors.numpy.save(tensors), "application/octet-stream")
        return msgspec.json.decode(content, type=SavedContribution)

    def _predict_notes(self, key: str, notes: Sequence[str | Mapping[str, object]]) -> list[Prediction]:
        def check_units(index: int, content: bytes) -> None:
            units = msgspec.json.decode(content, type=_AnswerUnits).units
            if index == 0:
                self._units = units
            elif column := find_unit_conflict(notes, units, self._units):
                message = (
                    f"{self._urls[index].geturl()} reads {column!r} in {units[column]!r}, and the first node "
                    "may not; send each value of that column with its unit"
                )
                raise ApiError(http.client.CONFLICT, "ambiguous_unit", message)

        channel, min_versions = self._channel, self.min_versions
        approved_version = min_versions.pop(_APPROVED_KEY, 0)
        if channel == "approved" or (channel is None and approved_version):
            channel, min_versions = "approved", {"shared": approved_version}
        fields = {
            "channel": channel,
            "min_versions": min_versions,
            "min_versions_channel": channel or "latest",
        }
        body = msgspec.json.encode({key: notes, **fields})
        content, _ = self._send_request("/v1/predict", body, check_answer=check_units)
        answer = msgspec.json.decode(content, type=Predictions)
        if answer.channel == "approved":
            self._update_min_versions([(_APPROVED_KEY, answer.shared_version)])
            return answer.predictions
        used = {
            (used.expert, used.version) for prediction in answer.predictions for used in prediction.experts
        }
        self._update_min_versions([*used, ("shared", answer.shared_version)])
        return answer.predictions

    def _format_read_path(self, expert: ExpertName, suffix: str) -> str:
        return f"/v1/experts/{expert}{suffix}?min_version={self.min_versions.get(str(expert), 0)}"

    def _update_min_versions(self, versions: Iterable[tuple[int | str, int]]) -> None:
        with self._lock:
            for expert, version in versions:
                self._min_versions[str(expert)] = max(version, self._min_versions.get(str(expert), 0))

    def _send_request(
        self,
        path: str,
        body: bytes | None = None,
        media_type: str = "application/json",
        check_answer: _AnswerCheck | None = None,
    ) -> _Answer:
        deadline = time.monotonic() + self._timeout_s
        while True:
            # A redirect ends the other attempts, whose 409 would not end the redirected request.
            with closing(_Attempts()) as attempts:
                try:
                    return self._try_nodes(path, body, media_type, deadline, attempts, check_answer)
                except _RedirectError as redirect:
                    path = urljoin(path, redirect.query)

    def _try_nodes(
        self,
        path: str,
        body: bytes | None,
        media_type: str,
        deadline: float,
        attempts: _Attempts,
        check_answer: _AnswerCheck | None,
    ) -> _Answer:
        """Ask the next node after a failure, or in addition once one has used its share of the timeout."""
        node_count = len(self._urls)
        outcomes: queue.SimpleQueue[tuple[int, _Answer | Exception]] = queue.SimpleQueue()

        def run_attempt(index: int) -> None:
            try:
                answer = self._call_node(index, path, body, media_type, deadline, attempts)
                if check_answer:
                    check_answer(index, answer[0])
                outcomes.put((index, answer))
            except Exception as error:
                outcomes.put((index, error))

        idle_indices = deque((self._node_index + offset) % node_count for offset in range(node_count))
        failure: Exception = ApiError(None, "unreachable", f"timed out after {self._timeout_s:g} s")
        next_attempt_at, failure_count, skipped_count = 0.0, 0, 0
        while (now := time.monotonic()) < deadline and skipped_count < node_count:
            if idle_indices and now >= next_attempt_at:
                threading.Thread(target=run_attempt, args=[idle_indices.popleft()], daemon=True).start()
                next_attempt_at = now + self._timeout_s / node_count
            try:
                index, outcome = outcomes.get(
                    timeout=(min(next_attempt_at, deadline) if idle_indices else deadline) - now
                )
            except queue.Empty:
                continue
            if not isinstance(outcome, Exception):
                self._node_index = index
                return outcome
            if isinstance(outcome, ssl.SSLCertVerificationError) or (
                isinstance(outcome, ApiError) and outcome.code in _NODE_CODES
            ):
                skipped_count += 1
            elif isinstance(outcome, ApiError) and outcome.status in (None, *_TEMPORARY_STATUSES):
                idle_indices.append(index)
            else:
                if isinstance(outcome, _RedirectError):
                    self._node_index = index
                raise outcome
            # The caller can correct an ambiguous unit, and a missing request hides why the others failed.
            codes = getattr(failure, "code", ""), getattr(outcome, "code", "")
            is_kept = codes[0] == "ambiguous_unit" or (failure_count and codes[1] in _MISSING_REQUEST_CODES)
            failure, failure_count = failure if is_kept else outcome, failure_count + 1
            pass_count, offset = divmod(failure_count, node_count)
            delay_s = 0 if offset else _FIRST_RETRY_S * 2 ** min(pass_count - 1, _MAX_RETRY_EXPONENT)
            next_attempt_at = time.monotonic() + delay_s
        raise failure

    def _call_node(
        self, index: int, path: str, body: bytes | None, media_type: str, deadline: float, attempts: _Attempts
    ) -> _Answer:
        url = self._urls[index]
        timeout_s = max(deadline - time.monotonic(), 0) + _FIRST_RETRY_S
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=self._tls_context)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        )
        headers = {"Authorization": f"Bearer {self._tokens[index].strip()}", "Content-Type": media_type}
        try:
            with closing(connection):
                connection.connect()
                attempts.add_socket(connection.sock)
                connection.request(
                    "GET" if body is None else "POST", url.path.rstrip("/") + path, body, headers
                )
                response = connection.getresponse()
                content = response.read()
        except ssl.SSLCertVerificationError:
            raise
        except (OSError, http.client.HTTPException) as error:
            raise ApiError(None, "unreachable", f"{url.geturl()} does not answer: {error}") from error
        if response.status < http.client.MULTIPLE_CHOICES:
            return content, response.headers
        if response.headers.get_content_type() != "application/json":
            raise ApiError(response.status, "http_error", response.reason)
        refusal = msgspec.json.decode(content, type=dict[str, object])
        if refusal.get("error") == "refused_earlier":
            query = urlsplit(response.headers.get("Location", "")).query
            raise _RedirectError(str(refusal.get("message")), f"?{query}")
        raise ApiError(response.status, str(refusal.get("error")), str(refusal.get("message")))
