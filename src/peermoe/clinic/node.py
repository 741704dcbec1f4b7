"""Assembles a clinic, and routes each incoming message to the part that handles it."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine, Iterable, Sequence
from functools import partial
from typing import Any

import msgspec

from peermoe.blobs.disk_limit import check_disk_limit
from peermoe.blobs.download_batch import FetchBatch
from peermoe.blobs.exchange import BlobExchange
from peermoe.blobs.mask_sums import MaskSums
from peermoe.blobs.messages import BUSY_NOTIFICATION, Fetch, Reduce, Sources, Store, SumSeeds
from peermoe.blobs.reducer import Reducer
from peermoe.blobs.step_feed import StepFeed
from peermoe.blobs.store import BlobStore
from peermoe.clinic.advance_dialer import AdvanceDialer, open_connection
from peermoe.clinic.approval import ApprovedChannel
from peermoe.clinic.author import Author
from peermoe.clinic.context import ClinicContext, report_refusal
from peermoe.clinic.coordinator_dialer import CoordinatorDialer
from peermoe.clinic.coordinator_link import CoordinatorLink
from peermoe.clinic.health import HealthReporter, compute_input_digests
from peermoe.clinic.holder import Holder
from peermoe.clinic.ingestion import NoteIngestion
from peermoe.clinic.key_shares import derive_share_secret, find_seeds
from peermoe.clinic.latest import LatestChannel
from peermoe.clinic.merge_root import MergeRoot
from peermoe.clinic.model_storage import ModelStorage
from peermoe.clinic.precomputation import precompute_rounds
from peermoe.clinic.reachability import ReachabilityReporter, probe_peers
from peermoe.clinic.release_loader import ReleaseLoader
from peermoe.clinic.renewal import renew_certificates
from peermoe.clinic.replacement import ModelPreparation
from peermoe.clinic.rounds import RoundDriver
from peermoe.clinic.stored_period import StoredPeriod
from peermoe.clinic.training import Training
from peermoe.clinic.witness_link import WitnessLink
from peermoe.config import BYTES_PER_MEGABIT, ClinicConfig
from peermoe.data.exports import ExportDirectory
from peermoe.durations import HTTP_TIMEOUT_S
from peermoe.environment import HOST_ENVIRONMENT, Environment
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.losses import Evidence
from peermoe.ledger.models import compute_models_digest, get_founding_record
from peermoe.ledger.records import NetworkCreated
from peermoe.ledger.witness import WitnessRequest
from peermoe.masking.primitives import KEY_BYTES, KeyPair
from peermoe.model.conversion import keeps_encoding
from peermoe.model.protocol import SHARED
from peermoe.protocol import control
from peermoe.protocol.byte_limits import create_allowance, estimate_period_s
from peermoe.protocol.withholding import REFUSED_CALLS
from peermoe.runtime.tasks import TaskOwner
from peermoe.runtime.timeouts import limit_running_time
from peermoe.serving.local_model import LocalModel
from peermoe.serving.version_bounds import BOUNDS_DIRECTORY_NAME, BoundsRecorder, VersionBounds
from peermoe.transport import tls
from peermoe.transport.allowance import STORAGE_SCALE
from peermoe.transport.connection import Connection, Response
from peermoe.transport.endpoint import Endpoint, Peer
from peermoe.transport.limiter import ByteLimiter

logger = logging.getLogger(__name__)

_PEER_REQUEST_DECODER = msgspec.msgpack.Decoder(Fetch | FetchBatch | Store | Reduce | SumSeeds)
_BUSY_BODY = msgspec.msgpack.encode(BUSY_NOTIFICATION)
_COORDINATOR_REQUEST_DECODER = msgspec.msgpack.Decoder(
    Fetch
    | Store
    | control.ConfirmSession
    | control.SumMasks
    | control.EvaluateRelease
    | control.CompareRelease
    | control.CheckModel
    | control.ConvertVersions
    | WitnessRequest
)

# Saves wait for the checks of uploads. A merge precedes training, because all its authors wait for it.
_WORKER_NICENESS, _MERGE_NICENESS = 5, 2
_CACHED_EXPERT_COUNT = 3
# A storage peer has no model in memory, and sums hundreds of the contributions that it has just received.
_MIN_CACHE_BYTES = {"clinic": 8 << 20, "storage": 128 << 20}
# The clinic joins without its notes if reading them makes no progress for this long.
_INGESTION_STALL_S = 20.0


class ClinicNode:
    def __init__(
        self,
        config: ClinicConfig,
        genesis: NetworkCreated,
        tasks: TaskOwner,
        environment: Environment = HOST_ENVIRONMENT,
        enrolled_at: float = 0.0,
        storage: ModelStorage | None = None,
        earlier_share_secrets: Sequence[bytes] = (),
    ) -> None:
        """`enrolled_at` is the Unix time at which the clinic's certificate was issued."""
        self.config = config
        configured_period_s = estimate_period_s(genesis, config.round_interval_s, config.round_deadline_s)
        period = StoredPeriod(config.state_directory, environment, configured_period_s)
        self.endpoint = Endpoint(
            genesis.network,
            config.credentials,
            config.link,
            tasks,
            config.source_host,
            streams=environment.network,
            limiter=ByteLimiter(
                create_allowance(genesis, period.period_s)._replace(
                    bucket_scale=STORAGE_SCALE if config.role == "storage" else 1.0
                ),
                is_clinic=True,
                certificate_age_s=abs(environment.get_wall_time() - enrolled_at),
            ),
        )
        if self.endpoint.identity.role != tls.CLINIC_ROLE:
            raise InputError(f"{config.credentials.certificate_file} is not a clinic's certificate")
        self.tasks = tasks
        # Called with the new model's parts in place.
        self.on_model_change: list[Callable[[], object]] = []
        self._environment = environment
        private_key = environment.network.read_private_key(config.credentials)
        self.share_secrets = [derive_share_secret(private_key), *earlier_share_secrets]
        self._capacity_bytes = config.disk_limit_mb and config.disk_limit_mb * 1e6
        storage = storage or ModelStorage(config, genesis)
        check_disk_limit(config, storage.packages.codec)
        self._store = BlobStore(config.state_directory, self._capacity_bytes, tasks, environment)
        self._dialer = CoordinatorDialer(self.endpoint)
        self._served_directory = environment.open_cache(config.state_directory / BOUNDS_DIRECTORY_NAME)
        self._bounds = BoundsRecorder(self._served_directory, tasks, environment.create_worker("bounds"))
        self.is_leaving = False
        previous = self._bounds.previous or VersionBounds()
        # The stored weights may be behind those that the previous process served.
        self.excluded_keys: set[str] = set()
        self._seen_sequence, self._served_numbers = previous.approved_version or 0, previous.max_versions
        # Set until the first Welcome if the state directory names no network. Raises InputError.
        self.adopt_state: Callable[[bool], None] | None = None
        # The network's model, while this clinic runs another.
        self._next_genesis: NetworkCreated | None = None
        self._create_model_parts(storage)
        self.approved = ApprovedChannel(self.context, self._releases, self.training, self._bounds)
        tasks.start_service(period.store_changes(self._dialer))
        self._advance_dialer = AdvanceDialer(
            self.endpoint, lambda: self.rounds.round_number if self.rounds.is_idle() else None
        )
        tasks.start_service(self._advance_dialer.dial_peers())
        self.witness: WitnessLink | None = None
        if config.witness:
            self.witness = WitnessLink(
                config.state_directory,
                config.witness,
                config.coordinator_addresses,
                self._dialer,
                tasks,
                environment,
            )
        self.endpoint.handlers = {
            tls.CLINIC_ROLE: _PeerHandler(self),
            tls.COORDINATOR_ROLE: _CoordinatorHandler(self),
        }
        if config.listen_address:
            self.endpoint.start_listening(config.listen_address)
        self.context.tasks.start_service(self._join_network())
        tasks.start_service(self._follow_models())
        if config.enrolment_addresses:
            tasks.start_service(renew_certificates(config, self.endpoint.reload_credentials))

    def _create_model_parts(self, storage: ModelStorage, ingestion: NoteIngestion | None = None) -> None:
        """Their tasks have an owner of their own, which ends when the model is replaced."""
        config, environment, store, genesis = self.config, self._environment, self._store, storage.genesis
        self.storage, tasks = storage, self.tasks.create_child()
        name, layout, codec = self.endpoint.identity.name, storage.layout, storage.packages.codec
        self.spec, packages = storage.definition.spec, storage.packages
        self._initial_experts = {digest: expert for expert, digest in genesis.initial_digests.items()}
        worker = environment.create_worker("blobs", 2, _WORKER_NICENESS)
        cached_count = _CACHED_EXPERT_COUNT if config.listen_address else 0
        exchange = BlobExchange(
            self.endpoint,
            tasks,
            worker,
            self._read_local_blob,
            max_blob_bytes=storage.compute_max_blob_bytes(),
            cache_bytes=max(cached_count * layout.expert.file_size, _MIN_CACHE_BYTES[config.role]),
            slot_count=config.upload_slots,
        )
        exchange.read_public, exchange.is_held = self._read_public_blob, lambda digest: digest in store.sizes
        witness = environment.network.load_identity(config.witness) if config.witness else None
        witness_name, self._witness_key = (witness.name, witness.key) if witness else (None, "")
        link = CoordinatorLink(self._dialer, config.coordinator_addresses, bool(genesis.model.privacy))
        key_pair = KeyPair(environment.get_random_bytes(KEY_BYTES))
        self.context = context = ClinicContext(
            name,
            genesis,
            layout,
            codec,
            packages,
            tasks,
            worker,
            store,
            exchange,
            link,
            environment,
            key_pair,
        )
        self.weights = weights = storage.open_weights(environment.open_cache)
        store.free_cache_space = weights.free_disk_space
        self.model = LocalModel(
            weights, exchange, link, tasks, environment, config.link.downlink_mbps * BYTES_PER_MEGABIT
        )
        self.holder = Holder(context, self.share_secrets, bool(config.listen_address))
        self.author = Author(context, self.holder)
        merges = environment.create_worker("merges", 2, _MERGE_NICENESS)
        self.mask_sums = MaskSums(exchange, codec, tasks, merges, key_pair, partial(find_seeds, store.pins))
        self.reducer = Reducer(exchange, codec, tasks, merges, self.mask_sums)
        exports = (
            None
            if config.data_directory is None
            else ExportDirectory(
                config.data_directory,
                genesis.model.labels,
                storage.note_format,
                sql_directory=config.state_directory / "sql",
            )
        )
        self._reachability = ReachabilityReporter(self.endpoint, link, tasks)
        input_digests = compute_input_digests(genesis.model, self.spec, config.notes)
        is_training = config.train and exports is not None
        self._health = HealthReporter(context.link, witness_name, input_digests, is_training)
        trainer = storage.definition.create_trainer(name)
        self.ingestion = NoteIngestion(context, trainer, exports, config.train, self._health, ingestion)
        create_trainer = partial(storage.definition.create_trainer, name)
        self.training = Training(
            context, self.model, trainer, create_trainer, self.ingestion, config, self._health
        )
        self.latest = LatestChannel(
            context, self.model, weights, self.training, self._bounds, self._served_directory
        )
        self._releases = ReleaseLoader(context, config, storage, self.training)
        self.step_feed = StepFeed(exchange, tasks, self.model.find_route)
        self._merge_root = MergeRoot(context, self.reducer, self.holder, self.step_feed)
        self.rounds = RoundDriver(context, self.model, self.latest, self.training, self.author)
        self.preparation = ModelPreparation(context, config, self.holder)

    async def _follow_models(self) -> None:
        """The witness, the blob store and the channel `approved` go on while the other parts are rebuilt."""
        while await self._dialer.changed.wait_until(lambda: self._next_genesis):
            await self._replace_model()

    async def _replace_model(self) -> None:
        genesis, link = self._next_genesis, self.context.link
        assert genesis
        try:
            if get_founding_record(genesis) != get_founding_record(self.context.genesis):
                raise RefusalError("model_mismatch", "its founding record is not that of the genesis file")
            storage = await self.preparation.load_model(genesis)
        except RefusalError as error:
            link.session_refusal = f"the network has a new model, which this clinic cannot load: {error}"
            logger.error("%s", link.session_refusal)
            await asyncio.sleep(HTTP_TIMEOUT_S)
            return
        if genesis is not self._next_genesis:
            return
        self._next_genesis = None
        link.end_session()
        await self.context.tasks.cancel_tasks()
        evidence = self._create_evidence()
        self._seen_sequence, self._served_numbers = evidence.sequence, evidence.versions
        previous_spec = self.context.genesis.model
        reads_alike = (previous_spec.labels, self.storage.note_format) == (
            genesis.model.labels,
            storage.note_format,
        )
        self._create_model_parts(storage, self.ingestion if reads_alike else None)
        for expert in genesis.initial_digests:
            if not keeps_encoding(previous_spec, genesis.model, expert):
                self.weights.delete_files(expert)
        self.context.link.api_tokens = link.api_tokens
        self.training.is_enabled &= not self.is_leaving
        self._dialer.limiter.set_allowance(create_allowance(genesis, self._dialer.limiter.period_s))
        self.approved.attach_parts(self.context, self._releases, self.training)
        self.context.tasks.start_service(self._join_network())
        logger.info("this clinic runs the network's new model")
        for callback in self.on_model_change:
            callback()

    def handle_message(self, message: control.CoordinatorMessage) -> None:
        context = self.context
        match message:
            case control.Heads():
                self.latest.handle_heads(message.heads)
            case control.MergesPending():
                self.latest.set_merges_pending(message.is_pending)
            case control.Connect():
                self._advance_dialer.add_peers(message.peers)
            case control.Assignment():
                self._open_connections(peer for peers in message.holders.values() for peer in peers[:1])
                self._advance_dialer.add_peers(
                    peer for peers in message.holders.values() for peer in peers[1:2]
                )
                self.author.handle_event(message)
                self.step_feed.follow_experts(message.step_key, message.holders)
            case control.Receipt():
                self._seen_sequence = max(self._seen_sequence, message.sequence)
                self.author.handle_event(message)
            case control.Holders() | control.Refusal():
                self.author.handle_event(message)
            case control.Release():
                context.store.release_pins(message.pins)
            case control.Discard():
                context.store.release_pins(message.pins)
                context.link.send_message(control.Discarded(message.pins))
            case control.RoundOpen() | control.RoundClosing():
                self.rounds.handle_message(message)
            case control.Prefetch():
                self.rounds.prefetch_heads(message.heads)
            case control.FindHeads():
                # The regular report waits for the personal fit, and for the downloads of other experts.
                installed = {expert: self.model.get_version(expert) for expert in message.versions}
                if found := {e: number for e, number in installed.items() if number in message.versions[e]}:
                    context.link.send_message(control.Served(found))
            case control.StartSum():
                self.reducer.start_sum(message.node, message.topic)
            case control.Merge():
                context.tasks.start_task(self._merge_root.run_plan(message.plan, message.step_key))
            case control.Relays():
                self._open_connections(filter(None, [*message.path[:1], message.backup]))
                self.model.set_relays(message)
                if message.path or not message.is_relay:
                    self.step_feed.clear_routes()
                self.step_feed.renew_subscriptions()
                self._releases.relay_path = message.path
            case control.StepRoutes():
                self.step_feed.set_routes(
                    {route.lineage: Sources(route.gateways, route.roots) for route in message.routes}
                )
            case control.Approval():
                self.approved.handle_approval(message)
            case control.Replicate():
                context.tasks.start_task(self.holder.replicate_blobs(message))
            case control.SendShare():
                context.tasks.start_task(self.holder.send_share(message))
            case control.AuthoriseBatch():
                self.mask_sums.authorise_batch(message.node_hash)
            case control.KeysExcluded():
                self.excluded_keys.update(message.keys)
            case control.KeysRevoked():
                self.endpoint.revoke_keys(set(message.keys))
            case control.AdoptModel():
                self.approved.handle_approval(message.approval)
                self._next_genesis = message.genesis
                self._dialer.changed.notify_waiters()
            case control.Welcome():
                self._next_genesis = None
                self.endpoint.revoke_keys(set(message.revoked_keys))
                context.link.handle_welcome(message)
                self._health.send_health()
                self._reachability.handle_welcome()
                self.approved.handle_approval(message.approval)
                self.latest.set_merges_pending(False)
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

    def _open_connections(self, peers: Iterable[Peer]) -> None:
        for peer in dict.fromkeys(peers):
            if not self.endpoint.find_connection(peer):
                self.context.tasks.start_task(open_connection(self.endpoint, peer))

    async def _wait_for_initial_notes(self) -> None:
        """A hung export directory must not keep the clinic's replicas, witness and predictions away."""
        progress, is_loaded, report_count = self.ingestion.progress, asyncio.Event(), -1
        self.context.tasks.start_service(self._start_ingestion(is_loaded))
        while report_count != progress.report_count:
            report_count = progress.report_count
            with contextlib.suppress(TimeoutError):
                async with limit_running_time(_INGESTION_STALL_S):
                    await is_loaded.wait()
                    return
        self.context.link.report_problem(
            "bad_export", f"reading the exports has made no progress for {_INGESTION_STALL_S:g} s"
        )

    async def _start_ingestion(self, is_loaded: asyncio.Event) -> None:
        context, rounds, training = self.context, self.rounds, self.training
        with report_refusal(context.link):
            await self.ingestion.load_initial_notes()
            await training.adopt_notes(self.ingestion.loaded)
        is_loaded.set()
        self.ingestion.progress.is_throttled = lambda: not rounds.is_idle() or training.watchdog.is_busy
        context.tasks.start_service(self.ingestion.follow_exports(lambda: rounds.round_number))
        context.tasks.start_service(precompute_rounds(context, self.model, training, self.latest, rounds))

    async def _join_network(self) -> None:
        config, context = self.config, self.context
        has_initial_weights = context.genesis.model.seeded or bool(
            await self._read_local_blob(context.genesis.initial_digests[SHARED])
        )
        if config.data_directory:
            await self.latest.restore_fit()
            await self._wait_for_initial_notes()
        await self.holder.load_access_keys()
        if not self.adopt_state:
            await self.author.resume_submissions()
        for submission in self.author.core.submissions:
            if submission.declaration.is_external:
                self.rounds.follow_expert(submission.declaration.expert)
        legacy_versions = self.weights.list_legacy_versions(context.genesis.initial_digests)
        await context.link.maintain_session(
            lambda: control.Hello(
                context.link.joined_sequence,
                config.listen_address and (config.advertised_address or config.listen_address),
                config.link.uplink_mbps,
                config.link.downlink_mbps,
                msgspec.structs.replace(
                    context.genesis.model, vocabulary=msgspec.UNSET, fingerprint=msgspec.UNSET
                ),
                has_initial_weights,
                self._list_held_blobs(),
                self.model.list_known_versions(),
                unmasking_key=self.rounds.shared_updates.unmasking_key,
                redial_s=context.link.estimate_redial_s(),
                legacy_versions=legacy_versions if self.adopt_state else None,
                domain=config.domain,
                role=config.role,
                witness=self._health.health.witness,
                witness_key=self._witness_key,
                has_training_notes=config.train and bool(self._health.health.note_count),
                evidence=self._create_evidence(omits_known=True),
                capacity_bytes=self._capacity_bytes,
                models_digest=compute_models_digest(context.genesis),
                share_key=self.holder.share_key
                if config.listen_address and context.genesis.is_masked
                else None,
            ),
            self._create_evidence,
        )

    def _create_evidence(self, omits_known: bool = False) -> Evidence:
        """A state directory that is not adopted yet may be another network's."""
        promotion = self.approved.served_promotion
        sequences = (
            self._seen_sequence,
            self.context.link.joined_sequence or 0,
            promotion.version if promotion else 0,
        )
        known = self.model.list_known_versions()
        versions = {} if omits_known else {expert: number for expert, number in known.items() if number > 0}
        versions |= {e: number for e, number in self._served_numbers.items() if number > known.get(e, 0)}
        return (
            Evidence() if self.adopt_state else Evidence(max(sequences), versions, self.rounds.round_number)
        )

    def _list_held_blobs(self) -> list[control.Held]:
        """The adoption of a state directory discards the clinic's own contributions."""
        held = self.holder.list_held_blobs()
        return [item for item in held if item.pin.clinic != self.context.name] if self.adopt_state else held

    async def _read_local_blob(self, digest: str) -> bytes | memoryview | None:
        return await self.context.store.read_blob(digest) or await self._read_public_blob(digest)

    async def _read_public_blob(self, digest: str) -> bytes | memoryview | None:
        data = await self.model.read_blob(digest) or await self._releases.read_blob(digest)
        if data is None and (expert := self._initial_experts.get(digest)) is not None:
            return await self.context.worker.run_function(self.storage.create_initial_weights, expert)
        return data


class _PeerHandler:
    max_frame_bytes = 4 << 20

    def __init__(self, node: ClinicNode) -> None:
        self._node = node

    def handle_request(self, connection: Connection, body: bytes) -> Response | Coroutine[Any, Any, Response]:
        node, request = self._node, _PEER_REQUEST_DECODER.decode(body)
        if node.context.link.joined_sequence is None:
            # Until then this process does not know which keys are revoked.
            raise RefusalError("catching_up", f"{node.context.name} has not joined yet")
        if connection.identity.key in node.excluded_keys and not isinstance(request, Store):
            raise RefusalError("forbidden", f"{connection.identity.name} may only deliver its last copies")
        if isinstance(request, Fetch):
            return node.context.exchange.serve_fetch(connection, request)
        if isinstance(request, FetchBatch):
            return node.context.exchange.serve_batch(request)
        if isinstance(request, Store):
            return node.holder.serve_store(connection, request)
        if isinstance(request, SumSeeds):
            return node.mask_sums.serve_seed_sum(connection, request)
        return node.reducer.serve_reduce(request)

    def handle_notification(self, connection: Connection, body: bytes) -> None:
        is_excluded = connection.identity.key in self._node.excluded_keys
        if body == _BUSY_BODY:
            self._node.author.handle_busy_holder(connection)
        elif self._node.context.link.joined_sequence is not None and not is_excluded:
            self._node.step_feed.handle_notification(connection, body)


class _CoordinatorHandler:
    """Refuses to move anything but the shared parts to or from the coordinator."""

    max_frame_bytes = 128 << 20

    def __init__(self, node: ClinicNode) -> None:
        self._node = node

    def handle_request(self, connection: Connection, body: bytes) -> Response | Coroutine[Any, Any, Response]:
        node, request = self._node, _COORDINATOR_REQUEST_DECODER.decode(body)
        if node.context.genesis.model.privacy and isinstance(request, REFUSED_CALLS):
            raise RefusalError(
                "withheld", "with differential privacy, a clinic reports nothing about its notes"
            )
        if isinstance(request, control.SumMasks):
            return node.rounds.shared_updates.serve_mask_sum(request)
        if isinstance(request, control.CompareRelease):
            return node.approved.compare_release(request)
        if isinstance(request, control.EvaluateRelease):
            return node.approved.evaluate_release(request)
        if isinstance(request, control.CheckModel):
            return node.preparation.check_model(request, node.ingestion.snapshot)
        if isinstance(request, control.ConvertVersions):
            return node.preparation.convert_versions(request)
        if isinstance(request, control.ConfirmSession):
            if request.digests:
                return node.holder.verify_blobs(request.digests)
            return probe_peers(node.endpoint, request.peers) if request.peers else None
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
            if isinstance(message, control.Welcome) and self._node.adopt_state:
                try:
                    self._node.adopt_state(message.has_foreign_state)
                except InputError as error:
                    # Later messages would declare the other network's contributions, and release its blobs.
                    connection.abort()
                    self._node.tasks.stop_node(error)
                    return
                self._node.adopt_state = None
            self._node.handle_message(message)
