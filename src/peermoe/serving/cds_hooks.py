"""Predictions as a CDS Hooks 2.0 service. It reads only prefetched resources. See docs/fhir.md."""

import asyncio
import re
import textwrap
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import Any, Final

import msgspec
from aiohttp import web

from peermoe.config import NoteFormat
from peermoe.data.fhir.values import ABSENT_VALUE, join_texts
from peermoe.data.fhir.visit import UnusedValue
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.content import create_json_response, decode_body
from peermoe.http_api.operations import Operation
from peermoe.http_api.tokens import Scope
from peermoe.model.prediction import UNREADABLE_INPUT
from peermoe.model.protocol import ModelSpec
from peermoe.protocol.answers import IgnoredField, Prediction, Predictions
from peermoe.serving.prefetch import HookRequest, create_templates, read_record

# Each is also the identifier of its service.
_HOOKS: Final = ("patient-view", "encounter-start")
_MAX_BODY_BYTES: Final = 4 << 20
_MAX_SUMMARY_LENGTH: Final = 139
# Of the records that test whether an unused value matters. With more, one is assumed to.
_MAX_ALTERNATIVE_COUNT, _MAX_ALTERNATIVE_LENGTH = 256, 100_000


def _create_alternatives(
    record: dict[str, str], unused: Sequence[UnusedValue]
) -> list[dict[str, str]] | None:
    """Return the record with each unused value, and with all. Return None if one cannot be tested."""
    values = list(dict.fromkeys((item.column, item.text) for item in unused if item.reason != ABSENT_VALUE))
    if len(values) > _MAX_ALTERNATIVE_COUNT or not all(text for _, text in values):
        return None
    text_column, alternatives, combined = next(iter(record)), [], record

    def add_value(base: dict[str, str], column: str, text: str) -> dict[str, str]:
        return base | {column: join_texts([base[column], text]) if column == text_column else text}

    for column, text in values:
        alternatives.append(add_value(record, column, text))
        combined = add_value(combined, column, text)
    if max(map(len, combined.values())) > _MAX_ALTERNATIVE_LENGTH:
        return None
    return [*alternatives, combined] if len(values) > 1 else alternatives


def _report_unused(
    prediction: Prediction,
    unused: Sequence[UnusedValue],
    alternatives: Sequence[Prediction] | None,
    urgent_labels: Collection[str],
) -> Prediction:
    """An urgent label stands. Any other is withheld unless the unused values are known not to change it."""
    entries = sorted({(item.column, item.reason) for item in unused})
    ignored = [*prediction.ignored, *(IgnoredField(*entry) for entry in entries)]
    prediction = msgspec.structs.replace(prediction, ignored=ignored)
    if prediction.label is None or prediction.label in urgent_labels:
        return prediction
    labels = list(prediction.probabilities)
    # Acuities are listed from the most urgent.
    safe_labels = labels[labels.index(prediction.label) :] if urgent_labels else [prediction.label]
    if alternatives is not None and all(item.label in safe_labels for item in alternatives):
        return prediction
    return msgspec.structs.replace(prediction, label=None, abstain_reason=UNREADABLE_INPUT)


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
    # The words that follow a reason are the note's.
    lines += dict.fromkeys(f"Not used: {i.field} ({i.reason.partition(':')[0]})" for i in prediction.ignored)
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
        get_spec: Callable[[], ModelSpec],
        get_note_format: Callable[[ModelSpec], NoteFormat],
        predict_content: Callable[[web.Request, bytearray], Awaitable[list[bytes]]],
    ) -> None:
        """`predict_content` answers a body of `/v1/predict`."""
        self._get_spec = get_spec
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
            prefetch = create_templates(self._get_note_format(self._get_spec()))
        except InputError as error:
            raise RefusalError("bad_request", str(error)) from None
        description = "Suggests a label from an encounter's note and observations."
        fields = {"title": "peermoe", "description": description, "prefetch": prefetch}
        return create_json_response({"services": [{"id": hook, "hook": hook, **fields} for hook in _HOOKS]})

    @Operation(
        "Predict an encounter as a CDS Hooks card", (Scope.PREDICT,), body=HookRequest, is_thread_safe=True
    )
    async def _call_hook(self, request: web.Request) -> web.Response:
        if (hook := request.match_info["id"]) not in _HOOKS:
            raise web.HTTPNotFound
        body = await decode_body(request, HookRequest, _MAX_BODY_BYTES)
        if body.hook != hook:
            raise RefusalError("bad_request", f"hook is {body.hook[:40]!r}; expected {hook!r}")
        if not body.context.encounter_id:
            return create_json_response({"cards": []})
        spec = self._get_spec()
        try:
            record, unused = await asyncio.to_thread(read_record, body, self._get_note_format(spec))
        except InputError as error:
            return create_json_response({"error": "invalid_prefetch", "message": str(error)}, 412)
        alternatives = _create_alternatives(record, unused)
        content = msgspec.json.encode({"records": [record, *(alternatives or ())]})
        parts = await self._predict_content(request, bytearray(content))
        answer = msgspec.json.decode(b"".join(parts), type=Predictions)
        first, *others = answer.predictions
        urgent_labels = [spec.labels[index] for index in spec.list_urgent_indices()]
        prediction = _report_unused(first, unused, None if alternatives is None else others, urgent_labels)
        card = create_card(msgspec.structs.replace(answer, predictions=[prediction]))
        return create_json_response({"cards": [card]})
