"""The coordinator's HTTP routes for reading, checking and replacing the network's model."""

import asyncio

import msgspec
from aiohttp import web

from peermoe.coordinator.attribution import read_attribution, send_operator_event
from peermoe.coordinator.conversions import ConversionCalls
from peermoe.coordinator.core import events
from peermoe.coordinator.fleet_evaluation import call_clinics
from peermoe.coordinator.service import CoordinatorService
from peermoe.durations import HTTP_TIMEOUT_S, POLL_S
from peermoe.enrolment.genesis import compute_update_layout
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.content import create_json_response, decode_body
from peermoe.http_api.operations import Operation
from peermoe.http_api.tokens import Scope
from peermoe.ledger.models import compute_model_id, describe_model, find_model, get_founding_model, set_model
from peermoe.ledger.records import ModelDescription, ReleaseCreated
from peermoe.ledger.state import LedgerState
from peermoe.matching import DEFAULT_STRATEGY, create_matcher
from peermoe.model.conversion import assign_term_indices, check_filter, check_replaceable, check_units
from peermoe.model.protection import check_protective_options
from peermoe.protocol.byte_limits import check_model_size
from peermoe.protocol.control import CheckModel

REPLACEMENT_TIMEOUT_S = 1800.0
# A clinic reads all its exports.
CHECK_TIMEOUT_S = 5 * HTTP_TIMEOUT_S
# Of rounds that only merge saved contributions, and of the polls without any.
_MAX_ROUND_COUNT, _MAX_IDLE_COUNT = 5, 15


class _Check(msgspec.Struct, forbid_unknown_fields=True):
    model: ModelDescription


class _Replacement(_Check, forbid_unknown_fields=True):
    # The `model_id` that the caller has read, so that it overwrites no other change.
    replaced_model_id: str


class ReplacementApi:
    def __init__(self, service: CoordinatorService) -> None:
        self._service = service
        self._lock = asyncio.Lock()

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/models/current", self._get_model),
            web.post("/v1/models/checks", self._check_clinics),
            web.post("/v1/models", self._replace_model),
        ]

    @Operation("The network's current model", (Scope.MONITOR,))
    async def _get_model(self, _: web.Request) -> web.Response:
        genesis = self._service.get_view().state.genesis
        await self._service.wait_for_commit()
        return create_json_response({"model_id": compute_model_id(genesis), "model": describe_model(genesis)})

    @Operation("List the clinics that cannot run a model", body=_Check)
    async def _check_clinics(self, request: web.Request) -> web.Response:
        model = (await decode_body(request, _Check)).model
        self._check_model(model)
        names = self._service.get_view().state.keys.get("clinic", {})
        ready, failures = await call_clinics(
            self._service, names, CheckModel(model), type(None), CHECK_TIMEOUT_S
        )
        refusals = {
            name: f"{str(error)[:300]} ({error.code[:40]})"
            for name, error in failures.items()
            if isinstance(error, RefusalError)
        }
        absent_names = sorted(failures.keys() - refusals.keys())
        return create_json_response(
            {"ready_count": len(ready), "unready_clinics": refusals, "absent_clinics": absent_names}
        )

    @Operation("Replace the model, once the saved contributions are merged", body=_Replacement)
    async def _replace_model(self, request: web.Request) -> web.Response:
        body = await decode_body(request, _Replacement)
        read_attribution(request)
        self._check_model(body.model)
        try:
            async with (
                ConversionCalls(self._service) as conversions,
                self._lock,
                asyncio.timeout(REPLACEMENT_TIMEOUT_S),
            ):
                release = await self._record_replacement(request, body, conversions)
                await self._service.wait_for_commit()
        except TimeoutError:
            raise RefusalError(
                "replacement_blocked", "a round or a conversion has not ended in time"
            ) from None
        return create_json_response({"previous_release": release})

    def _check_model(self, model: ModelDescription) -> None:
        """Refuse what this coordinator could not run."""
        view, rounds = self._service.get_view(), self._service.config.rounds
        old, spec = view.state.genesis.model, model.spec
        try:
            check_replaceable(old, spec)
            check_filter(old, spec)
            check_protective_options(old, spec, get_founding_model(view.state.genesis).spec)
            check_units(old, spec)
            if spec.term_indices != (expected := assign_term_indices(old, spec).term_indices):
                raise InputError(f"term_indices is {spec.term_indices}; expected {expected}")
            for model_id in {release.model_id for release in view.state.releases.by_name.values()}:
                if released := find_model(view.state.genesis, model_id):
                    check_units(released.spec, spec)
            if spec.expert_count != old.expert_count or bool(spec.frozen_shapes) != bool(old.frozen_shapes):
                raise InputError(
                    f"the model has {spec.expert_count} experts and {len(spec.frozen_shapes or ())} frozen "
                    f"tensors; this network needs {old.expert_count} experts, "
                    f"{'with' if old.frozen_shapes else 'without'} frozen tensors"
                )
            if model.initial_digests.keys() != view.state.genesis.initial_digests.keys():
                raise InputError("initial_digests must have every expert and the shared parts")
            create_matcher(rounds.matching or DEFAULT_STRATEGY, spec)
            layout = compute_update_layout(spec)
            # A network that is already too small for its model may keep that model's size.
            if (spec.expert_shapes, spec.shared_shapes) != (old.expert_shapes, old.shared_shapes):
                clinic_count = max(view.clinic_count, rounds.minimum_clinics)
                check_model_size(set_model(view.state.genesis, model), clinic_count, rounds, layout)
        except (InputError, KeyError, ValueError, MemoryError) as error:
            raise RefusalError("bad_request", str(error)) from None

    async def _record_replacement(
        self, request: web.Request, body: _Replacement, conversions: ConversionCalls
    ) -> str | None:
        """Return the release of the previous model, or None if `body.model` is the current one already."""
        last_round, idle_count = self._service.get_view().state.round_number + _MAX_ROUND_COUNT, 0
        while True:
            state = self._service.get_view().state
            model_id = compute_model_id(state.genesis)
            if model_id == compute_model_id(set_model(state.genesis, body.model)):
                return None
            if model_id != body.replaced_model_id:
                raise RefusalError("replacement_blocked", "another request has changed the model meanwhile")
            event = events.ReplacementRequested(body.model, 3 * POLL_S, conversions.results)
            match send_operator_event(self._service, request, event):
                case [events.Recorded([(_, ReleaseCreated(name=name)), *_])]:
                    return name
                case [events.RequestConversions() as effect]:
                    conversions.handle_request(effect)
                case _ if not state.is_round_open:
                    idle_count += 1
            if idle_count > _MAX_IDLE_COUNT or state.round_number > last_round:
                raise RefusalError("replacement_blocked", _describe_unmerged(state))
            await asyncio.sleep(POLL_S)


def _describe_unmerged(state: LedgerState) -> str:
    if not (count := sum(len(chain.pending) for chain in state.lineages.values())):
        return "the initial weights are not on two holders yet"
    remedy = (
        "run `peermoe resume`" if state.is_paused else "see `peermoe status`, or retire them with a rollback"
    )
    return f"{count} saved contributions cannot be merged now, and a new model would strand them; {remedy}"
