"""Simulated clinics for the control-plane benchmark. They send a real clinic's messages, and move no blob."""

import asyncio
import math
import random
import zlib
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from peermoe.blobs.messages import Fetch, Store, Stored
from peermoe.blobs.plan import ROOT_COUNT, MergePlan, compute_plan_hash
from peermoe.blobs.store import Pin, compute_digest
from peermoe.clinic.coordinator_dialer import CoordinatorDialer
from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.clinic.core import author
from peermoe.clinic.witness_link import WitnessLink
from peermoe.config import LinkConfig
from peermoe.coordinator.core.machine import _ANSWER_DELAY_S_PER_CLINIC
from peermoe.data.links import Link
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.ledger.records import Masking, NetworkCreated
from peermoe.ledger.witness import WitnessRequest
from peermoe.masking.norms import SKETCH_BYTES
from peermoe.masking.shares import get_share_seeds
from peermoe.matching.protocol import MatchReport
from peermoe.model.aggregation import SHARE_COUNT
from peermoe.model.protocol import SHARED
from peermoe.model.synthetic import compute_clinic_experts
from peermoe.protocol import control
from peermoe.protocol.byte_limits import create_allowance, estimate_period_s
from peermoe.runtime.tasks import TaskOwner
from peermoe.testing.cluster.network import NetworkFiles
from peermoe.transport.connection import BulkData, Connection, Response
from peermoe.transport.endpoint import Endpoint
from peermoe.transport.limiter import ByteLimiter
from peermoe.transport.tls import COORDINATOR_ROLE

_REQUEST_DECODER = msgspec.msgpack.Decoder(WitnessRequest)
_CALL_DECODER = msgspec.msgpack.Decoder(Fetch | Store | control.SumMasks)
_STORE_DECODER = msgspec.json.Decoder(tuple[str, Pin, int])
_TRAINING_S = 0.1
_CONTRIBUTION_BYTES = 38_000
_MERGE_S = 0.5
DOWNLOAD_S = 0.3
_ENVELOPE = bytes(112)
_UNIT, _NORM = 2.0**-14, 1.0


@dataclass(frozen=True)
class Setup:
    files: NetworkFiles
    genesis: NetworkCreated
    shared_weights: bytes
    coordinator_address: str
    links: dict[str, Link]
    driver_count: int
    # The time that the slowest link takes to upload a round's contributions.
    spread_s: float
    standby_addresses: tuple[str, ...] = ()

    @property
    def addresses(self) -> list[str]:
        return [self.coordinator_address, *self.standby_addresses]

    @cached_property
    def shared_update_bytes(self) -> int:
        return 4 * sum(map(math.prod, self.genesis.model.shared_shapes.values()))

    def create_endpoint(self, name: str, tasks: TaskOwner) -> Endpoint:
        period_s = estimate_period_s(self.genesis, 0, None)
        limiter = ByteLimiter(create_allowance(self.genesis, period_s), is_clinic=True)
        credentials = self.files.get_credentials(name)
        return Endpoint(self.genesis.network, credentials, LinkConfig(), tasks, limiter=limiter)

    def get_driver_index(self, clinic: str) -> int:
        return zlib.crc32(clinic.encode()) % self.driver_count

    def get_socket_path(self, driver_index: int) -> Path:
        return self.files.directory / f"driver-{driver_index}.socket"


class SimulatedClinic:
    """Also the connection handler for the coordinator role."""

    max_frame_bytes = 128 << 20

    def __init__(
        self,
        name: str,
        setup: Setup,
        upload_s: float,
        store_pin: Callable[[str, Pin, int], None],
        tasks: TaskOwner,
    ) -> None:
        self._name, self._setup, self._upload_s, self._store_pin = name, setup, upload_s, store_pin
        self._loop = asyncio.get_running_loop()
        self._random = random.Random(name)
        self._experts = compute_clinic_experts(setup.genesis.model, name)
        # pin -> the seeds of a masked contribution
        self._pins: dict[Pin, int] = {}
        self._unmasking_key = self._random.randbytes(32)
        self._heads: dict[int, control.Head] = {}
        self._served: dict[int, int] = {}
        self._unreported: dict[int, int] = {}
        self._author = author.AuthorCore()
        self._uplink_free_at = 0.0
        self._has_sent_usage = False
        self._offered_blobs: dict[str, bytes] = {}
        endpoint = setup.create_endpoint(name, tasks)
        endpoint.handlers = {COORDINATOR_ROLE: self}
        dialer = CoordinatorDialer(endpoint)
        self._link = CoordinatorLink(dialer, setup.addresses)
        tasks.start_service(self._link.maintain_session(self._create_hello))

    def hold_pin(self, pin: Pin, known_seeds: int = 0) -> None:
        self._pins[pin] = known_seeds
        self._link.send_message(self._describe_pin(pin), self._link.report_delay_s)

    def handle_request(self, connection: Connection, body: bytes) -> Response:
        request = _CALL_DECODER.decode(body)
        if isinstance(request, control.SumMasks):
            return control.MaskSum(self._offer_vector())
        if isinstance(request, Store):
            holders = [self._name, *(peer.name for peer in request.candidates[: request.forward_count])]
            for holder in holders:
                self._store_pin(holder, request.blobs[0].pin, 0)
            return Stored(holders)
        blob = self._offered_blobs.get(request.digest, self._setup.shared_weights)
        return BulkData(memoryview(blob)[request.offset :], request.priority)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        for message in self._link.receive_frame(connection, body):
            self.handle_message(message)

    def handle_message(self, message: control.CoordinatorMessage) -> None:
        match message:
            case control.Assignment() | control.Receipt() | control.Holders() | control.Refusal():
                self._step_author(message)
            case control.Release():
                for pin in message.pins:
                    self._pins.pop(pin, None)
            case control.Heads():
                self._download_heads(message.heads)
            case control.RoundOpen():
                self._send_intent(message)
            case control.Merge():
                self._loop.call_later(_MERGE_S, self._finish_merge, message.plan)
            case control.Replicate():
                for peer in message.candidates[: message.holder_count]:
                    for pin in message.pins:
                        self._store_pin(peer.name, pin, 0)
            case control.SendShare():
                self._store_pin(message.recipient.name, message.pin, get_share_seeds(message.share_index))
            case control.RoundClosing():
                finished = control.Finished(message.round, None, 0, 0, 0, 0, MatchReport())
                self._link.send_message(finished, 0.0)
            case control.Welcome():
                self._resume_session(message)

    def _describe_pin(self, pin: Pin) -> control.Held:
        if not pin.clinic:
            return control.Held(pin)
        access_key, seeds = bytes.fromhex(pin.digest)[:8], self._pins[pin]
        if not seeds:
            return control.Held(pin, _NORM, access_key, _CONTRIBUTION_BYTES)
        # With equal halves, the projections of the contribution are zero.
        sketch = blake3(access_key).digest(SKETCH_BYTES // 2) * 2
        return control.Held(pin, 0.0, access_key, _CONTRIBUTION_BYTES, seeds, sketch)

    def _create_hello(self) -> control.Hello:
        link = self._setup.links[self._name]
        return control.Hello(
            self._link.joined_sequence,
            # Only peers dial this address, and simulated peers never dial.
            "127.0.0.1:10000" if link.inbound else None,
            link.uplink_mbps,
            link.downlink_mbps,
            self._setup.genesis.model,
            True,
            list(map(self._describe_pin, self._pins)),
            {expert: head.version for expert, head in self._heads.items()},
            unmasking_key=self._unmasking_key,
            share_key=self._unmasking_key if link.inbound else None,
            domain=link.domain,
        )

    def _resume_session(self, welcome: control.Welcome) -> None:
        self._link.handle_welcome(welcome)
        self._has_sent_usage = False
        self._link.send_message(control.Served(dict(self._served)))
        self._step_author(welcome)

    def _send_intent(self, opening: control.RoundOpen) -> None:
        contributed = self._experts.contributed if opening.is_training else {}
        order = [expert for expert in opening.upload_order if expert in contributed]
        usage = None if self._has_sent_usage else self._experts.used
        self._has_sent_usage = True
        self._link.send_message(
            control.Intent(opening.round, contributed, [], usage, sorted(contributed)), 0.0
        )
        uploads = {expert: (self._heads[expert].version, 0) for expert in order}
        self._step_author(author.RoundStarted(opening.round, uploads))
        training_s = self._random.uniform(0.5, 1.5) * _TRAINING_S
        for rank, expert in enumerate(filter(self._author.untrained_experts.__contains__, order), 1):
            self._loop.call_later(rank * training_s, self._submit_contribution, opening.round, expert)
        self._offered_blobs.clear()
        if opening.unmasking_keys:
            self._loop.call_later((len(order) + 1) * training_s, self._offer_shared_update, opening.round)

    def _offer_vector(self) -> str:
        """Stands in for a masked update or a sum of masks. Returns its digest."""
        blob = self._random.randbytes(4) * (self._setup.shared_update_bytes // 4)
        self._offered_blobs[digest := compute_digest(blob)] = blob
        return digest

    def _offer_shared_update(self, round_number: int) -> None:
        version, envelopes = self._heads[SHARED].version, (_ENVELOPE, _ENVELOPE, _ENVELOPE)
        self._link.send_message(
            control.SharedOffer(round_number, version, self._offer_vector(), 50, [1.0], [-20], {}, envelopes)
        )

    def _submit_contribution(self, round_number: int, expert: int) -> None:
        head, count = self._heads[expert], self._experts.contributed[expert]
        digest = compute_digest(f"{self._name}:{expert}:{head.version}".encode())
        declaration = control.Declaration(expert, head.version, head.digest, digest, count)
        submission = author.Submission(declaration, declaration.get_pin(self._name), 0, round_number)
        submission.holder_keys = () if self._setup.genesis.is_masked else None
        self._step_author(author.Submitted(submission))

    def _step_author(self, event: author.Event) -> None:
        now = self._loop.time()
        for effect in self._author.step(event, now):
            match effect:
                case author.Send(message, delay_s):
                    self._link.send_message(message, delay_s)
                case author.Mask(submission, holder_keys):
                    masking, digest = Masking(tuple(holder_keys), _UNIT, 0), self._random.randbytes(32).hex()
                    declaration = replace(submission.declaration, digest=digest, masking=masking, norm=_NORM)
                    self._loop.call_soon(self._step_author, author.Masked(submission, declaration))
                case author.Fsync(submission):
                    self._pins[submission.pin] = 0
                    self._loop.call_soon(self._step_author, author.Fsynced(submission, None))
                case author.Upload(submission):
                    self._uplink_free_at = max(self._uplink_free_at, now) + self._upload_s
                    self._loop.call_at(self._uplink_free_at, self._finish_upload, submission)

    def _finish_upload(self, submission: author.Submission) -> None:
        if submission.stage == author.Stage.MASKING:
            return
        for peer in submission.candidates[:ROOT_COUNT]:
            masking = submission.declaration.masking
            seeds = get_share_seeds(masking.key_holders.index(peer.name) % SHARE_COUNT) if masking else 0
            self._store_pin(peer.name, submission.pin, seeds)
        self._step_author(author.Uploaded(submission, 2))
        if submission.outcome is None:
            self._loop.call_at(submission.due_at, self._step_author, author.Tick(submission.due_at))

    def _finish_merge(self, plan: MergePlan) -> None:
        plan_hash = compute_plan_hash(plan)
        digests = [compute_digest(plan_hash + bytes([index])) for index in range(3)]
        result = control.MergeResult(*digests)
        for digest in digests:
            self.hold_pin(plan.create_pin(digest))
        self._link.send_message(control.Merged(plan_hash, result), 0.0)

    def _download_heads(self, heads: list[control.Head]) -> None:
        self._heads.update({head.expert: head for head in heads})
        self._loop.call_later(DOWNLOAD_S, self._serve_heads, {head.expert: head.version for head in heads})

    def _serve_heads(self, versions: dict[int, int]) -> None:
        self._served |= versions
        self._unreported |= versions
        stale = {expert for expert, head in self._heads.items() if self._served.get(expert) != head.version}
        contributed = self._experts.contributed.keys()
        is_urgent = not contributed.isdisjoint(self._unreported) and contributed.isdisjoint(stale)
        if is_urgent or not stale:
            self._link.send_message(control.Served(self._unreported), 0.0 if is_urgent else 1.0)
            self._unreported = {}


async def run_clinics(
    setup: Setup,
    driver_index: int,
    wait_for_drivers: Callable[[], object],
    clinic_type: type[SimulatedClinic] = SimulatedClinic,
) -> None:
    """An upload is one line, with the holder's name and the pin, to the driver that runs the holder."""
    tasks, clinics = TaskOwner(), dict[str, SimulatedClinic]()

    async def receive_pins(reader: asyncio.StreamReader, _: asyncio.StreamWriter) -> None:
        async for line in reader:
            holder, pin, known_seeds = _STORE_DECODER.decode(line)
            clinics[holder].hold_pin(pin, known_seeds)

    def store_pin(holder: str, pin: Pin, known_seeds: int) -> None:
        # At the end of a run, the drivers are killed one by one.
        if not (writer := streams[setup.get_driver_index(holder)][1]).is_closing():
            writer.write(msgspec.json.encode((holder, pin, known_seeds)) + b"\n")

    async with await asyncio.start_unix_server(receive_pins, setup.get_socket_path(driver_index)):
        wait_for_drivers()
        streams = [
            await asyncio.open_unix_connection(setup.get_socket_path(index))
            for index in range(setup.driver_count)
        ]
        slowest_mbps = min(link.uplink_mbps for link in setup.links.values())
        for name, link in setup.links.items():
            if setup.get_driver_index(name) == driver_index:
                round_upload_s = setup.spread_s * slowest_mbps / link.uplink_mbps
                upload_s = round_upload_s / setup.genesis.model.experts_per_round
                clinics[name] = clinic_type(name, setup, upload_s, store_pin, tasks)
        await tasks.stopped


class _WitnessHandler:
    max_frame_bytes = 128 << 20

    def __init__(self, witness: WitnessLink) -> None:
        self._witness = witness

    def handle_request(self, connection: Connection, body: bytes) -> Coroutine[Any, Any, Response]:
        return self._witness.serve_request(connection, _REQUEST_DECODER.decode(body))

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        """The coordinator sends a witness only requests."""


async def run_witnesses(setup: Setup) -> None:
    tasks = TaskOwner()
    for name in setup.genesis.witnesses:
        credentials, directory = setup.files.get_credentials(name), setup.files.directory / name
        directory.mkdir()
        endpoint = setup.create_endpoint(name, tasks)
        dialer = CoordinatorDialer(endpoint)
        # A real witness shares the dialer of its clinic, which has this from its Welcome.
        dialer.min_timeout_s = _ANSWER_DELAY_S_PER_CLINIC * len(setup.links)
        witness = WitnessLink(directory, credentials, setup.addresses, dialer, tasks, HOST_ENVIRONMENT)
        endpoint.handlers = {COORDINATOR_ROLE: _WitnessHandler(witness)}
    await tasks.stopped
