"""Predictions as a CDS Hooks 2.0 service. It reads only prefetched resources. See docs/fhir.md."""

import asyncio
import re
import textwrap
from collections.abc import Awaitable, Callable
from typing import Any, Final
from urllib.parse import quote

import msgspec
from aiohttp import web

from peermoe.config import NoteFormat
from peermoe.data.bound_format import get_declarations
from peermoe.data.fhir.encounters import list_related_resources, select_cells
from peermoe.data.fhir.mapping import map_columns
from peermoe.data.fhir.resources import parse_resources
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.content import create_json_response, decode_body
from peermoe.http_api.operations import Operation
from peermoe.http_api.tokens import Scope
from peermoe.protocol.answers import Predictions

# Each is also the identifier of its service.
_HOOKS: Final = ("patient-view", "encounter-start")
_MAX_BODY_BYTES: Final = 4 << 20
_MAX_SUMMARY_LENGTH: Final = 139
_INCOMPLETE_CODES: Final = ("incomplete", "timeout", "too-costly")


class _HookContext(msgspec.Struct, rename="camel"):
    patient_id: str
    encounter_id: str | None = None


class _HookRequest(msgspec.Struct, rename="camel"):
    hook: str
    hook_instance: str
    context: _HookContext
    prefetch: dict[str, dict[str, Any] | None] = {}


class _SearchEntry(msgspec.Struct):
    resource: dict[str, Any]


class _SearchBundle(msgspec.Struct):
    entry: list[_SearchEntry] = []
    link: list[dict[str, Any]] = []
    total: int = 0


class _Issue(msgspec.Struct):
    severity: str = ""
    code: str = ""


def _read_bundle(key: str, value: dict[str, Any]) -> list[dict[str, Any]]:
    """Return the results of a search. Raises InputError unless it is complete."""
    try:
        bundle = msgspec.convert(value, _SearchBundle)
        resources, issues = [], list[_Issue]()
        for entry in bundle.entry:
            if entry.resource.get("resourceType") == "OperationOutcome":
                issues += msgspec.convert(entry.resource.get("issue", []), list[_Issue])
            else:
                resources.append(entry.resource)
    except msgspec.ValidationError as error:
        raise InputError(f"prefetch[{key!r}] is no valid bundle: {error}") from None
    if bundle.total > len(resources) or any(link.get("relation") == "next" for link in bundle.link):
        raise InputError(f"prefetch[{key!r}] has a next page or fewer entries than its total; expected all")
    if any(item.severity in ("error", "fatal") or item.code in _INCOMPLETE_CODES for item in issues):
        raise InputError(f"prefetch[{key!r}] has an OperationOutcome of a failed or incomplete search")
    return resources


def _list_sources(note_format: NoteFormat) -> list[str]:
    """The label's sources are no input."""
    return [source for column in map_columns(note_format)[1:] for source in column.sources]


def _create_templates(sources: list[str]) -> dict[str, str]:
    templates = {"encounter": "Encounter/{{context.encounterId}}"}
    if any(source.startswith("Patient.") for source in sources):
        templates["patient"] = "Patient/{{context.patientId}}"
    query = "patient={{context.patientId}}&encounter={{context.encounterId}}"
    if any(source.startswith("Observation:") for source in sources):
        # A search by `code` would miss components, such as the systolic pressure of a panel.
        templates["observations"] = f"Observation?{query}"
    if types := [source.partition(":")[2] for source in sources if source.startswith("DocumentReference:")]:
        templates["documents"] = f"DocumentReference?{query}&type={quote(','.join(types), ',')}"
    return templates


def _read_record(body: _HookRequest, note_format: NoteFormat) -> dict[str, str]:
    """Raises InputError unless the prefetched resources are complete, since a part may get another label."""
    sources, lines = _list_sources(note_format), list[bytes]()
    for key in (templates := _create_templates(sources)):
        value = body.prefetch.get(key) or {}
        if key not in body.prefetch or value.get("resourceType") == "OperationOutcome":
            raise InputError(f"prefetch lacks the key {key!r}; this service does not query fhirServer")
        if value.get("resourceType") == "Bundle":
            lines += map(msgspec.json.encode, _read_bundle(key, value))
        elif value:
            lines.append(msgspec.json.encode(value))
    resources = {item.key: item for line in lines for item in parse_resources(line, 0, set(sources))}
    encounter = resources.get(f"Encounter/{body.context.encounter_id}")
    patient_key = f"Patient/{body.context.patient_id}"
    if "patient" in templates and body.prefetch["patient"] and patient_key not in resources:
        raise InputError("prefetch['patient'] is not the Patient with the context's patientId")
    if not (encounter and encounter.values and encounter.parent in ("", patient_key)):
        raise InputError("prefetch has no valid Encounter with the context's encounterId and patientId")
    children = [item for item in resources.values() if item.parent == encounter.key]
    related = list_related_resources(encounter._replace(parent=patient_key), resources, children)
    cells = select_cells(get_declarations(note_format), map_columns(note_format)[1:], related, encounter)
    return dict(zip(note_format.text_columns, cells, strict=True))


def _escape_markdown(text: str) -> str:
    return re.sub(r"[!-/:-@\[-`{-~]", r"\\\g<0>", " ".join(text.split()))


def create_card(answer: Predictions) -> dict[str, Any]:
    """`summary` is plain text, and `detail` is Markdown."""
    (prediction,) = answer.predictions
    if prediction.label is None:
        summary, lines = f"No suggestion: the model abstains ({prediction.abstain_reason})", []
    else:
        probability = prediction.probabilities[prediction.label]
        summary = f"Suggested label: {prediction.label} (probability {probability:.0%})"
        lines = [f"{label}: {value:.0%}" for label, value in prediction.probabilities.items()]
    lines += [f"Not used: {item.field} ({item.reason})" for item in prediction.ignored]
    lines.append(f"Release {answer.release}" if answer.release else "The latest model, without approval")
    return {
        "summary": textwrap.shorten(summary, _MAX_SUMMARY_LENGTH),
        "detail": "\n".join(f"- {_escape_markdown(line)}" for line in lines),
        "indicator": "info",
        "source": {"label": "peermoe"},
    }


class CdsHooksApi:
    def __init__(
        self,
        get_note_format: Callable[[], NoteFormat],
        predict_content: Callable[[web.Request, bytearray], Awaitable[list[bytes]]],
    ) -> None:
        """`predict_content` answers a body of `/v1/predict`."""
        self._get_note_format = get_note_format
        self._predict_content = predict_content

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/cds-services", self._list_services),
            web.post("/cds-services/{id}", self._call_hook),
        ]

    @Operation("CDS Hooks discovery", (Scope.PREDICT,), is_thread_safe=True)
    async def _list_services(self, _: web.Request) -> web.Response:
        try:
            prefetch = _create_templates(_list_sources(self._get_note_format()))
        except InputError as error:
            raise RefusalError("bad_request", str(error)) from None
        description = "Suggests a label from an encounter's note and observations."
        fields = {"title": "peermoe", "description": description, "prefetch": prefetch}
        return create_json_response({"services": [{"id": hook, "hook": hook, **fields} for hook in _HOOKS]})

    @Operation(
        "Predict an encounter as a CDS Hooks card", (Scope.PREDICT,), body=_HookRequest, is_thread_safe=True
    )
    async def _call_hook(self, request: web.Request) -> web.Response:
        if (hook := request.match_info["id"]) not in _HOOKS:
            raise web.HTTPNotFound
        body = await decode_body(request, _HookRequest, _MAX_BODY_BYTES)
        if body.hook != hook:
            raise RefusalError("bad_request", f"hook is {body.hook[:40]!r}; expected {hook!r}")
        if not body.context.encounter_id:
            return create_json_response({"cards": []})
        try:
            record = await asyncio.to_thread(_read_record, body, self._get_note_format())
        except InputError as error:
            return create_json_response({"error": "invalid_prefetch", "message": str(error)}, 412)
        parts = await self._predict_content(request, bytearray(msgspec.json.encode({"records": [record]})))
        answer = msgspec.json.decode(b"".join(parts), type=Predictions)
        return create_json_response({"cards": [create_card(answer)]})
