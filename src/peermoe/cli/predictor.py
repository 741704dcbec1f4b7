"""The model that `predict` and `evaluate` query: an export, or a running clinic."""

import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, Final

import msgspec
import typer

from peermoe.cli.node_api import ClinicOption, ClusterOption, ConfigOption, find_clinic
from peermoe.cli.options import EncoderOption, LocalColumnOption
from peermoe.columns import Column, Note, Record, get_text
from peermoe.columns.migration import resolve_column
from peermoe.config import NoteFormat, resolve_factory
from peermoe.data.schema import MAX_TEXT_LENGTH, bind_columns, expand_explicit_columns
from peermoe.errors import InputError
from peermoe.model.acuity import find_urgent_indices
from peermoe.model.export import OfflineModel
from peermoe.protocol.answers import Channel

_BATCH_LENGTH: Final = 512
# A character takes at most 6 bytes of a request's 32 MiB.
_BATCH_CHARACTER_COUNT: Final = 4_000_000
# The key of the free text in a request. It must differ from the name of every structured column.
_TEXT_KEY: Final = "peermoe_free_text"

Row = dict[str, Any]

TextColumnOption = Annotated[
    list[str] | None, typer.Option(help="Repeat for several columns.", show_default="the model's")
]


@dataclass(frozen=True)
class ModelSource:
    """The options that select an export or a running clinic."""

    model_file: Annotated[
        Path | None, typer.Option("--model-file", "--model", help="Use this export, without a network.")
    ] = None
    factory: Annotated[str | None, typer.Option(help="With --model-file, a custom model's factory.")] = None
    encoder: EncoderOption = None
    vocabulary: Annotated[
        Path | None,
        typer.Option(metavar="FILE|none", help="With --model-file, the clinics' `vocabulary` setting."),
    ] = None
    column: LocalColumnOption = None
    config: ConfigOption = None
    cluster: ClusterOption = None
    clinic: ClinicOption = None
    channel: Annotated[
        Channel | None, typer.Option(help="A running clinic's model.", show_default="approved, if it has one")
    ] = None


@dataclass(frozen=True)
class Predictor:
    labels: Sequence[str]
    # The network's columns, or none if it reads free text.
    columns: Sequence[Column | str]
    # How the clinic reads its own exports.
    note_format: NoteFormat
    predict_batch: Callable[[Sequence[Note]], list[Row]]
    urgent_indices: Sequence[int] = ()
    max_text_length: float = math.inf

    def create_note_format(
        self, text_columns: Sequence[str] | None, label_column: str | None, encoding: str | None
    ) -> NoteFormat:
        """Raises InputError if `text_columns` differ from the network's."""
        default, names = self.note_format, [resolve_column(column).name for column in self.columns]
        note_format = NoteFormat(
            expand_explicit_columns(text_columns, names) if text_columns else default.text_columns,
            label_column or default.label_column,
            encoding or default.encoding,
            columns=default.columns,
        )
        return bind_columns(note_format, self.columns)

    def iterate_batches(self, texts: Sequence[Note]) -> Iterator[list[Row]]:
        """Raises InputError before the first batch if a text is too long."""
        starts, character_count = list[int](), 0
        for index, note in enumerate(texts):
            cells = note.cells if isinstance(note, Record) else ()
            lengths = [len(get_text(note)), *(len(cell.column) + len(cell.text) for cell in cells)]
            if lengths[0] > self.max_text_length:
                raise InputError(
                    f"note {index + 1} has {lengths[0]} characters, and a running clinic accepts "
                    f"{self.max_text_length}; shorten it, or use --model-file"
                )
            character_count += sum(lengths)
            if not starts or index - starts[-1] == _BATCH_LENGTH or character_count > _BATCH_CHARACTER_COUNT:
                starts.append(index)
                character_count = sum(lengths)
        for start, stop in itertools.pairwise([*starts, len(texts)]):
            yield self.predict_batch(texts[start:stop])


def _create_request_body(notes: Sequence[Note]) -> dict[str, object]:
    first_record = next((note for note in notes if isinstance(note, Record)), None)
    if first_record is None:
        return {"texts": notes}
    columns = [_TEXT_KEY, *(cell.column for cell in first_record.cells)]
    records = [dict.fromkeys(columns) | {_TEXT_KEY: get_text(note)} for note in notes]
    for record, note in zip(records, notes, strict=True):
        if isinstance(note, Record):
            record |= {cell.column: cell.text for cell in note.cells}
    return {"records": records, "text_columns": columns}


def open_predictor(source: ModelSource) -> Predictor:
    if bool(source.model_file) == bool(source.config or source.cluster):
        raise InputError(
            "give either --model-file, or a running clinic with --config or --cluster and --clinic"
        )
    if source.model_file and source.channel:
        raise InputError("--channel selects a running clinic's model, and --model-file has only one")
    if source.vocabulary and not source.model_file:
        raise InputError("--vocabulary needs --model-file; a running clinic uses its own setting")
    if source.model_file:
        model = OfflineModel(
            source.model_file,
            source.factory and resolve_factory(source.factory, Path.cwd()),
            source.encoder,
            source.vocabulary,
            local_columns=source.column or (),
        )
        labels = model.spec.labels
        return Predictor(
            labels,
            model.spec.get_columns(),
            NoteFormat(),
            lambda texts: model.predict_texts(texts).format_rows(labels),
            model.spec.list_urgent_indices(),
        )
    api = find_clinic(source.config, source.cluster, source.clinic)
    schema = api.request_json("GET", "/v1/schema" + (f"?channel={source.channel}" if source.channel else ""))
    return Predictor(
        schema["labels"],
        msgspec.convert(schema["declarations"], list[Column]) if schema["columns"] else (),
        NoteFormat(
            tuple(schema["text_columns"]),
            schema["label_column"],
            schema["encoding"],
            columns=tuple(source.column or ()),
        ),
        lambda texts: api.request_json(
            "POST", "/v1/predict", _create_request_body(texts) | {"channel": source.channel}
        )["predictions"],
        # A server of an earlier release does not send them.
        schema.get("urgent_indices", find_urgent_indices(schema["labels"])),
        MAX_TEXT_LENGTH,
    )
