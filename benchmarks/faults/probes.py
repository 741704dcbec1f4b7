"""Rules that a host checks while its faults are applied. Each yields (rule, is_satisfied, detail)."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from io import BytesIO
from typing import Final

import aiohttp
import numpy as np
import psutil
import safetensors.numpy

from peermoe.protocol.reports import RoundResult, Status
from peermoe.testing.checker.rules.traffic import ALLOWANCE_FRACTION
from peermoe.testing.cluster.manifest import Node

SHARED_WEIGHTS_PATH: Final = "/v1/experts/shared/weights"
_UPLOAD_SLOT_LIMIT: Final = 64
_SAVE_TIMEOUT_S: Final = 3.0
Verdict = tuple[str, bool, object]


def probe_listeners(node: Node, pid: int) -> Verdict:
    """The API listens on 127.0.0.1 alone, and only an inbound node has another listener."""
    connections = psutil.Process(pid).net_connections("tcp")
    hosts = {item.laddr.ip for item in connections if item.status == psutil.CONN_LISTEN}
    expected = {"127.0.0.1", node.address} if node.inbound else {"127.0.0.1"}
    return "listens_as_documented", hosts == expected, (node.name, sorted(hosts))


def probe_round(result: RoundResult, status: Status) -> Iterator[Verdict]:
    allowance = ALLOWANCE_FRACTION * status.full_model_exchange_bytes
    yield "reported_bytes_in_allowance", result.server_bytes < allowance, (result.round, result.server_bytes)
    peak = max((clinic.peak_upload_slots for clinic in result.clinics.values()), default=0)
    yield "upload_slots", peak <= _UPLOAD_SLOT_LIMIT, (result.round, peak)


async def probe_partition(node: Node, token: str, was_serving: bool) -> AsyncIterator[Verdict]:
    """A clinic that is cut off keeps serving, and cannot save. Raises aiohttp.ClientError if it is down."""
    async with aiohttp.ClientSession(node.api_url, headers={"Authorization": f"Bearer {token}"}) as session:
        async with session.get(SHARED_WEIGHTS_PATH) as response:
            if was_serving:
                yield "cut_off_clinic_serves", response.status == 200, (node.name, response.status)
        async with session.get("/v1/experts/0/weights", raise_for_status=True) as response:
            tensors, headers = safetensors.numpy.load(await response.read()), response.headers
        # Unseeded, because a repeat of a saved delta rightly gets its receipt.
        generator = np.random.default_rng()
        delta = {
            name: generator.normal(0, 1e-4, item.shape).astype(np.float32) for name, item in tensors.items()
        }
        query = {
            "base_version": headers["X-Version"],
            "base_digest": headers["X-Digest"],
            "example_count": "1",
        }
        try:
            async with (
                asyncio.timeout(_SAVE_TIMEOUT_S),
                session.post(
                    "/v1/experts/0/contributions", params=query, data=BytesIO(safetensors.numpy.save(delta))
                ) as response,
            ):
                status = response.status
        except TimeoutError:
            status = 0
        yield "cut_off_clinic_cannot_save", status not in (200, 201), (node.name, status)
