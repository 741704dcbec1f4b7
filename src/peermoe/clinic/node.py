"""Assembles a clinic, and routes each incoming message to the part that handles it."""

from collections.abc import Coroutine
from functools import partial
from typing import Any

import msgspec

from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.messages import Fetch, Reduce, Store
from peermoe.blobs.reducer import Reducer
from peermoe.blobs.step import apply_steps
from peermoe.blobs.store import BlobStore, compute_digest
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.clinic.author import Author
from peermoe.clinic.context import ClinicContext
from peermoe.clinic.coordinator_dialer import CoordinatorDialer
from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.clinic.dial_debt import DialDebt
from peermoe.clinic.health import HealthReporter
from peermoe.clinic.holder import Holder
from peermoe.clinic.merge_root import MergeRoot
from peermoe.clinic.renewal import renew_certificates
from peermoe.clinic.rounds import RoundRunner
from peermoe.clinic.training import Training
from peermoe.clinic.witness_link import WitnessLink
from peermoe.config import BYTES_PER_MEGABIT, ClinicConfig
from peermoe.data.exports import ExportDirectory
from peermoe.data.schema import bind_columns
from peermoe.environment import HOST_ENVIRONMENT, Environment
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.records import NetworkCreated
from peermoe.ledger.witness import WitnessRequest
from peermoe.model.export import ModelFile
from peermoe.model.layout import ModelLayout
from peermoe.model.protocol import SHARED, Tensors
from peermoe.model.registry import load_clinic_model
from peermoe.protocol import control
from peermoe.protocol.link import compute_max_debt_bytes
from peermoe.runtime.tasks import TaskOwner
from peermoe.serving.local_model import LocalModel
from peermoe.serving.weights import WeightStore
from peermoe.transport import tls
from peermoe.transport.connection import Connection, Response
from peermoe.transport.endpoint import Endpoint

_PEER_REQUEST_DECODER = msgspec.msgpack.Decoder(Fetch | Store | Reduce)
_COORDINATOR_REQUEST_DECODER = msgspec.msgpack.Decoder(
    Fetch | Store | control.ConfirmSession | control.SumMasks | WitnessRequest
)

_WORKER_NICENESS = 2
_CACHED_EXPERT_COUNT = 3
_MIN_CACHE_BYTES = 8 << 20


class ClinicNode:
    def __init__(
        self,
        config: ClinicConfig,
        genesis: NetworkCreated,
        tasks: TaskOwner,
        environment: Environment = HOST_ENVIRONMENT,
    ) -> None:
        self.config = config
        self.endpoint = Endpoint(
            genesis.network,
            config.credentials,
            config.link,
            tasks,
            config.source_host,
            streams=environment.network,
        )
        if self.endpoint.identity.role != tls.CLINIC_ROLE:
            raise InputError(f"{config.credentials.certificate_file} is not a clinic's certificate")
        name, layout = self.endpoint.identity.name, ModelLayout(genesis.model)
        self._definition = load_clinic_model(genesis.model, config)
        self.spec = self._definition.spec
        self._initial_experts = {digest: expert for expert, digest in genesis.initial_digests.items()}
        codec = UpdateCodec(genesis.model, genesis.encoding)
        worker = environment.create_worker("blobs", 2, _WORKER_NICENESS)
        store = BlobStore(
            config.state_directory, config.disk_limit_mb and config.disk_limit_mb * 1e6, tasks, environment
        )
        exchange = BlobExchange(
            self.endpoint,
            tasks,
            worker,
            self._read_local_blob,
            max_blob_bytes=max(layout.max_file_size + 4096, codec.max_size),
            cache_bytes=max(_CACHED_EXPERT_COUNT * layout.expert.file_size, _MIN_CACHE_BYTES)
            if config.listen_address
            else 0,
            slot_count=config.upload_slots,
        )
        debt = DialDebt(config.state_directory, tasks, environment, compute_max_debt_bytes(genesis))
        dialer = CoordinatorDialer(self.endpoint, debt)
        link = CoordinatorLink(dialer, config.coordinator_addresses)
        self.context = context = ClinicContext(
            name, genesis, layout, codec, tasks, worker, store, exchange, link, environment
        )
        weights = WeightStore(
            genesis,
            environment.open_cache(config.state_directory / "checkpoints"),
            config.expert_memory_mb * 1e6,
            bool(config.listen_address),
            self._create_initial_weights,
            partial(apply_steps, codec),
        )
        self.model = LocalModel(
            weights, exchange, link, tasks, environment, config.link.downlink_mbps * BYTES_PER_MEGABIT
        )
        self.holder = Holder(context)
        self.author = Author(context, self.holder)
        self.reducer = Reducer(exchange, codec, tasks, worker)
        exports = (
            None
            if config.data_directory is None
            else ExportDirectory(
                config.data_directory,
                genesis.model.labels,
                bind_columns(config.notes, genesis.model.columns or ()),
            )
        )
        witness_name = environment.network.load_identity(config.witness).name if config.witness else None
        self._health = HealthReporter(context.link, witness_name)
        self.training = Training(
            context, self.model, self._definition.create_trainer(name), exports, config.train, self._health
        )
        self._merge_root = MergeRoot(context, self.reducer, self.holder, self.training)
        self.rounds = RoundRunner(context, self.model, self.training, self.author)
        self.witness = config.witness and WitnessLink(
            config.state_directory,
            config.witness,
            config.coordinator_addresses,
            link.dialer,
            tasks,
            environment,
        )
        self.is_leaving = False
        self.endpoint.handlers = {
            tls.CLINIC_ROLE: _PeerHandler(self),
            tls.COORDINATOR_ROLE: _CoordinatorHandler(self),
        }
        if config.listen_address:
            self.endpoint.start_listening(config.listen_address)
        tasks.start_service(self._join_network())
        if exports:
            tasks.start_service(self.rounds.watch_exports())
        if config.enrolment_addresses:
            tasks.start_service(renew_certificates(config, self.endpoint.reload_credentials))

    def handle_message(self, message: control.CoordinatorMessage) -> None:
        context = self.context
        match message:
            case control.Heads():
                self.model.handle_heads(message.heads)
            case control.Assignment() | control.Receipt() | control.Holders() | control.Refusal():
                self.author.handle_event(message)
            case control.Release():
                context.store.release_pins(message.pins)
            case control.RoundOpen() | control.RoundClosing():
                self.rounds.handle_message(message)
            case control.Prepare():
                context.tasks.start_task(self._merge_root.prepare_sum(message))
            case control.Merge():
                context.tasks.start_task(self._merge_root.run_merge(message))
            case control.Relays():
                self.model.set_relays(message)
            case control.Replicate():
                context.tasks.start_task(self.holder.replicate_blobs(message))
            case control.KeysRevoked():
                self.endpoint.revoke_keys(set(message.keys))
            case control.Welcome():
                self.endpoint.revoke_keys(set(message.revoked_keys))
                context.link.handle_welcome(message)
                self._health.send_health()
                self.model.handle_welcome(message.min_versions)
                self.rounds.handle_welcome(message)
                self.author.handle_event(message)
                if self.is_leaving:
                    context.link.send_message(control.Leave())

    def is_shared_blob(self, digest: str) -> bool:
        return (
            digest in (*self.rounds.shared_updates.offered_digests, self.model.get_shared_digest())
            or self._initial_experts.get(digest) == SHARED
            or any(pin.expert == SHARED and pin.digest == digest for pin in self.context.store.pins)
        )

    async def _join_network(self) -> None:
        config, context = self.config, self.context
        has_initial_weights = context.genesis.model.seeded or bool(
            await self._read_local_blob(context.genesis.initial_digests[SHARED])
        )
        await self.training.reload_notes()
        await self.holder.load_access_keys()
        await self.author.resume_submissions()
        for submission in self.author.core.submissions:
            if submission.declaration.is_external:
                self.rounds.follow_expert(submission.declaration.expert)
        await context.link.maintain_session(
            lambda: control.Hello(
                context.link.joined_sequence,
                config.listen_address and (config.advertised_address or config.listen_address),
                config.link.uplink_mbps,
                config.link.downlink_mbps,
                msgspec.structs.replace(context.genesis.model, vocabulary=msgspec.UNSET),
                has_initial_weights,
                self.holder.list_held_blobs(),
                self.model.list_known_versions(),
                unmasking_key=self.rounds.shared_updates.unmasking_key,
            )
        )

    async def _read_local_blob(self, digest: str) -> bytes | memoryview | None:
        data = await self.context.store.read_blob(digest) or await self.model.read_blob(digest)
        if data is None and (expert := self._initial_experts.get(digest)) is not None:
            return await self.context.worker.run_function(self._create_initial_weights, expert)
        return data

    def _create_initial_weights(self, expert: int) -> memoryview | None:
        path = self.config.initial_model_file
        # The operator may delete the file once peers hold its weights.
        if path and path.exists():
            tensors: Tensors | None = ModelFile(path).read_network_weights(self.spec, expert)
        else:
            tensors = self._definition.create_initial_weights(expert)
        weights = self.context.layout.get_layout(expert).build_file(tensors) if tensors is not None else None
        is_expected = weights and compute_digest(weights) == self.context.genesis.initial_digests[expert]
        return weights if is_expected else None


class _PeerHandler:
    max_frame_bytes = 4 << 20

    def __init__(self, node: ClinicNode) -> None:
        self._node = node

    def handle_request(self, connection: Connection, body: bytes) -> Response | Coroutine[Any, Any, Response]:
        node, request = self._node, _PEER_REQUEST_DECODER.decode(body)
        if node.context.link.joined_sequence is None:
            # Until then this process does not know which keys are revoked.
            raise RefusalError("catching_up", f"{node.context.name} has not joined yet")
        if isinstance(request, Fetch):
            return node.context.exchange.serve_fetch(connection, request)
        if isinstance(request, Store):
            return node.holder.serve_store(connection, request)
        return node.reducer.serve_reduce(request)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        raise RefusalError("forbidden", "a peer may not send notifications")


class _CoordinatorHandler:
    """Refuses to move anything but the shared parts to or from the coordinator."""

    max_frame_bytes = 128 << 20

    def __init__(self, node: ClinicNode) -> None:
        self._node = node

    def handle_request(self, connection: Connection, body: bytes) -> Response | Coroutine[Any, Any, Response]:
        node, request = self._node, _COORDINATOR_REQUEST_DECODER.decode(body)
        if isinstance(request, control.SumMasks):
            return node.rounds.shared_updates.serve_mask_sum(request)
        if isinstance(request, control.ConfirmSession):
            return None
        if isinstance(request, Fetch):
            if node.is_shared_blob(request.digest):
                return node.context.exchange.serve_fetch(connection, request)
        elif isinstance(request, Store):
            if all(blob.pin.expert == SHARED for blob in request.blobs):
                return node.holder.serve_store(connection, request)
        elif node.witness:
            return node.witness.serve_request(connection, request)
        raise RefusalError(
            "forbidden", f"{node.context.name} does not serve this {type(request).__name__} request"
        )

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        for message in self._node.context.link.receive_frame(connection, body):
            self._node.handle_message(message)
