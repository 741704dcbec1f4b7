"""Sends single requests and writes each, with its response, to the history. It judges nothing."""

import asyncio
from collections import defaultdict
from io import BytesIO
from typing import BinaryIO

import msgspec
from blake3 import blake3

from peermoe.testing.checker import history, tracers, training_tracers
from peermoe.testing.checker.byte_counter import ByteCounter
from peermoe.testing.checker.client import ApiClient, Cluster, Response
from peermoe.testing.checker.ledger_model import LedgerModel
from peermoe.testing.checker.report import Report

READ_TIMEOUT_S = 3.0
TRANSFER_TIMEOUT_S = 30.0


class Recorder:
    def __init__(self, cluster: Cluster, client: ApiClient, file: BinaryIO) -> None:
        # The one that answered last.
        self.coordinator = cluster.coordinator
        self._servers = [cluster.coordinator, *cluster.standbys]
        self.clinics = {clinic.name: clinic for clinic in cluster.clinics}
        self.client = client
        self._file = file
        self._ledger_lock = asyncio.Lock()
        # The state below only steers the workload; the rules rebuild theirs from the history.
        self.ledger = LedgerModel(Report())
        self.shapes: dict[int, tracers.Shapes] = {}
        self.sampled_versions: set[tuple[int, int]] = set()
        self.served_versions: dict[str, dict[int, int]] = defaultdict(dict)  # by clinic and expert
        self.missing_holdings: dict[str, list[int]] = {}  # by clinic, from its last probe

    def write_event(self, event: history.Event) -> None:
        history.write_event(self._file, event)

    async def _query_coordinator(self, path: str, timeout_s: float) -> Response:
        """After a failure, the next request goes to the next standby."""
        server = self.coordinator
        # A frozen coordinator must not hide its successor for long.
        timeout_s = min(timeout_s, 2 * READ_TIMEOUT_S) if len(self._servers) > 1 else timeout_s
        response = await self.client.send_request(server, path, timeout_s)
        if response.status != 200 and server is self.coordinator:
            self.coordinator = self._servers[(self._servers.index(server) + 1) % len(self._servers)]
        return response

    async def read_ledger_page(self, start_index: int | None = None) -> int | None:
        """Read from `ledger.records[start_index]`, or from their end. Return the page's length, or None."""
        known = self.ledger.records
        async with self._ledger_lock:
            start_index = len(known) if start_index is None else start_index
            after = known[start_index - 1]["sequence"] if start_index else 0
            response = await self._query_coordinator(f"/v1/ledger?after={after}", TRANSFER_TIMEOUT_S)
        if response.status != 200:
            return None
        records = response.decode_json()["records"]
        repeated, new_records = records[: len(known) - start_index], records[len(known) - start_index :]
        digest = history.hash_records(repeated)
        self.write_event(
            history.LedgerPage(
                response.start_s, response.end_s, start_index, len(repeated), digest, new_records
            )
        )
        for record in new_records:
            self.ledger.apply_record(record)
        return len(records)

    async def read_expert(
        self, clinic: str, expert: int, min_version: int | None = None, *, with_weights: bool = False
    ) -> history.ExpertRead:
        response = await self.client.send_request(
            self.clinics[clinic],
            f"/v1/experts/{expert}" + ("/weights" if with_weights else ""),
            TRANSFER_TIMEOUT_S if with_weights else READ_TIMEOUT_S,
            params={} if min_version is None else {"min_version": min_version},
        )
        fields = response.get_exchange_fields()
        read = history.ExpertRead(clinic=clinic, expert=expert, min_version=min_version, **fields)
        if response.status == 200:
            if with_weights:
                read.version, read.digest = int(response.headers["X-Version"]), response.headers["X-Digest"]
                read.body_digest = blake3(response.body).hexdigest()
                self._sample_weights(expert, read.version, response.body)
            else:
                body = response.decode_json()
                read.version, read.digest = int(body["version"]), body["digest"]
            self.served_versions[clinic][expert] = read.version
        self.write_event(read)
        return read

    def _sample_weights(self, expert: int, version: int, body: bytes) -> None:
        if (expert, version) not in self.sampled_versions:
            self.sampled_versions.add((expert, version))
            self.shapes[expert], values = tracers.extract_slots(body)
            element_count = tracers.count_elements(self.shapes[expert])
            self.write_event(history.WeightSample(expert, version, element_count, values))
            if self.ledger.records[0]["model"]["name"] == training_tracers.MODEL_NAME:
                rows = training_tracers.extract_traced_rows(body)
                self.write_event(history.TrainingSample(expert, version, rows))

    async def predict_text(self, clinic: str, text: str, min_versions: dict[int, int]) -> history.Prediction:
        body: dict[str, object] = {"texts": [text], "min_versions": min_versions}
        # The minimum versions are those of `latest`. Other requests go to the clinic's default channel.
        body |= {"channel": "latest"} if min_versions else {}
        response = await self.client.send_request(
            self.clinics[clinic], "/v1/predict", READ_TIMEOUT_S, json=body
        )
        answer = response.decode_json() if response.status == 200 else {}
        promotion = answer["shared_version"] if answer.get("channel") == "approved" else None
        used = answer["predictions"][0]["experts"] if answer and promotion is None else []
        versions = [(item["expert"], item["version"]) for item in used]
        fields = response.get_exchange_fields()
        prediction = history.Prediction(
            clinic=clinic, min_versions=min_versions, versions=versions, promotion=promotion, **fields
        )
        self.served_versions[clinic].update(versions)
        self.write_event(prediction)
        return prediction

    async def submit_tracer(self, tracer: history.Tracer) -> history.Submission:
        response = await self.client.send_request(
            self.clinics[tracer.clinic],
            f"/v1/experts/{tracer.expert}/contributions",
            TRANSFER_TIMEOUT_S,
            params={name: getattr(tracer, name) for name in ("base_version", "base_digest", "example_count")},
            data=BytesIO(tracers.encode_tracer(tracer, self.shapes[tracer.expert])),
        )
        submission = history.Submission(clinic=tracer.clinic, tracer=tracer, **response.get_exchange_fields())
        if response.status in (200, 201):
            submission.receipt = msgspec.json.decode(response.body, type=history.Receipt)
        self.write_event(submission)
        return submission

    async def probe_holder(self, clinic: str) -> None:
        # Claims are taken before the request, so each was committed before the holder answered.
        claims = [claim for claim in self.ledger.open_claims.values() if clinic in claim.holders]
        if not claims or clinic not in self.clinics:
            return
        response = await self.client.send_request(self.clinics[clinic], "/v1/blobs", READ_TIMEOUT_S)
        if response.status == 200:
            digests = set(response.decode_json()["blobs"])
            listed = [claim.sequence for claim in claims if claim.digest in digests]
            missing = [claim.sequence for claim in claims if claim.digest not in digests]
            self.missing_holdings[clinic] = missing
            self.write_event(history.HoldingProbe(clinic, response.end_s, listed, missing))

    async def _read_status(self, has_exact_bytes: bool = False) -> history.Record | None:
        path = f"/v1/status?confirm=false&exact_bytes={int(has_exact_bytes)}"
        response = await self._query_coordinator(path, READ_TIMEOUT_S)
        return response.decode_json() if response.status == 200 else None

    async def sample_traffic(self, count_bytes: ByteCounter | None) -> None:
        if not (status := await self._read_status()):
            return
        outside_bytes = later_outside_bytes = total_bytes = None
        if count_bytes:
            # The count belongs to a round only if the same round is open before and after it.
            outside_bytes, total_bytes = await asyncio.to_thread(count_bytes, self.coordinator)
            later = await self._read_status(has_exact_bytes=True)
            if later is None or (later["epoch"], later["round"]) != (status["epoch"], status["round"]):
                return
            status, (later_outside_bytes, _) = later, await asyncio.to_thread(count_bytes, self.coordinator)
        sample = history.TrafficSample(
            time_s=self.client.get_time_s(),
            round=status["round"],
            epoch=status["epoch"],
            record_count=len(self.ledger.records),
            full_model_exchange_bytes=status["full_model_exchange_bytes"],
            metered_bytes=status["server_bytes"],
            period_s=status["allowance_period_s"],
            outside_bytes=outside_bytes,
            later_outside_bytes=later_outside_bytes,
            total_outside_bytes=total_bytes,
        )
        self.write_event(sample)
