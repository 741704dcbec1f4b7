"""A typed client of the clinics' HTTP API, which retries safely and never sees a version go backwards."""

import http.client
import itertools
import os
import ssl
import threading
import time
from collections.abc import Iterable, Mapping, Sequence
from contextlib import closing
from typing import NamedTuple
from urllib.parse import urlencode, urlsplit

import msgspec
import numpy as np
import safetensors.numpy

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
# A reverse proxy answers with the first and the last of these.
_TEMPORARY_STATUSES = (502, 503, 504)
# The key of the channel `approved` in `Client.min_versions`. All of its experts have one version.
_APPROVED_KEY = "approved"


class ApiError(Exception):
    """A node's refusal. `status` is None, and `code` is `unreachable`, if no node answered."""

    def __init__(self, status: int | None, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.status = status
        self.code = code


class ExpertWeights(NamedTuple):
    expert: ExpertName
    version: int
    digest: str
    tensors: Tensors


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

    @property
    def min_versions(self) -> dict[str, int]:
        """The highest version of each expert, and of the approved model, that this client has seen."""
        with self._lock:
            return dict(self._min_versions)

    def predict_texts(self, texts: Sequence[str]) -> list[Prediction]:
        return self._predict_notes({"texts": texts})

    def predict_records(self, records: Sequence[Mapping[str, object]]) -> list[Prediction]:
        return self._predict_notes({"records": records})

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
        path = f"/v1/experts/{base.expert}/contributions?{urlencode(query)}"
        content, _ = self._send_request(path, safetensors.numpy.save(tensors), "application/octet-stream")
        return msgspec.json.decode(content, type=SavedContribution)

    def _predict_notes(self, notes: dict[str, object]) -> list[Prediction]:
        channel, min_versions = self._channel, self.min_versions
        approved_version = min_versions.pop(_APPROVED_KEY, 0)
        if channel == "approved" or (channel is None and approved_version):
            channel, min_versions = "approved", {"shared": approved_version}
        fields = {
            "channel": channel,
            "min_versions": min_versions,
            "min_versions_channel": channel or "latest",
        }
        body = msgspec.json.encode(notes | fields)
        answer = msgspec.json.decode(self._send_request("/v1/predict", body)[0], type=Predictions)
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
        self, path: str, body: bytes | None = None, media_type: str = "application/json"
    ) -> tuple[bytes, http.client.HTTPMessage]:
        deadline, first_index, node_count = (
            time.monotonic() + self._timeout_s,
            self._node_index,
            len(self._urls),
        )
        for attempt in itertools.count():
            index = (first_index + attempt) % node_count
            try:
                answer = self._call_node(index, path, body, media_type, deadline)
            except ApiError as error:
                is_pass_over = (attempt + 1) % node_count == 0
                delay_s = is_pass_over * _FIRST_RETRY_S * 2 ** min(attempt // node_count, _MAX_RETRY_EXPONENT)
                if error.status not in (None, *_TEMPORARY_STATUSES) or time.monotonic() + delay_s >= deadline:
                    raise
                time.sleep(delay_s)
            else:
                self._node_index = index
                break
        return answer

    def _call_node(
        self, index: int, path: str, body: bytes | None, media_type: str, deadline: float
    ) -> tuple[bytes, http.client.HTTPMessage]:
        url = self._urls[index]
        # A frozen node must leave time for the others.
        timeout_s = max(min(self._timeout_s / len(self._urls), deadline - time.monotonic()), _FIRST_RETRY_S)
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=self._tls_context)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        )
        headers = {"Authorization": f"Bearer {self._tokens[index].strip()}", "Content-Type": media_type}
        try:
            with closing(connection):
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
        raise ApiError(response.status, str(refusal.get("error")), str(refusal.get("message")))
