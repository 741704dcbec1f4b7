"""Blocking calls to the nodes of a local cluster, for benchmarks that time them."""

import time
from collections.abc import Callable
from typing import Any

from peermoe.cli.node_api import NodeApi
from peermoe.errors import RefusalError

_TIMEOUT_S = 600.0
_POLL_INTERVAL_S = 0.02


def wait_for_status(node: NodeApi, predicate: Callable[[dict[str, Any]], bool]) -> dict[str, Any]:
    deadline = time.monotonic() + _TIMEOUT_S
    while True:
        try:
            if predicate(answer := node.request_json("GET", "/v1/status")):
                return answer
        except RefusalError as error:
            answer = error
        if time.monotonic() > deadline:
            raise TimeoutError(f"after {_TIMEOUT_S:.0f} s the status of {node.url} is {answer}")
        time.sleep(_POLL_INTERVAL_S)


def measure_prediction(clinic: NodeApi, texts: list[str]) -> tuple[float, list[str]]:
    """Return the seconds of one request on a new connection, JSON included, and the predicted labels."""
    started_at = time.perf_counter()
    predictions = clinic.request_json("POST", "/v1/predict", {"texts": texts})["predictions"]
    duration_s = time.perf_counter() - started_at
    if len(predictions) != len(texts):
        raise RuntimeError(f"{len(texts)} notes got {len(predictions)} predictions")
    return duration_s, [prediction["label"] for prediction in predictions]
