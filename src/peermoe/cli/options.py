"""Options that several commands share, and their parsers."""

import math
import os
import re
from collections.abc import Sequence
from decimal import Decimal
from pathlib import Path
from typing import Annotated, Any, Final

import msgspec
import typer

from peermoe.config import NoteFormat, RoundConfig, resolve_factory
from peermoe.errors import InputError
from peermoe.text import read_vocabulary

_SIZE_PATTERN: Final = re.compile(r"(\d{1,12}(?:\.\d{1,9})?) ?(?:([kmg])(i?))?b?", re.IGNORECASE)


def require_positive(value: float | None) -> float | None:
    if value is not None and not 0 < value < math.inf:
        raise typer.BadParameter(f"{value:g} is not a positive number")
    return value


def require_non_negative(value: float) -> float:
    if not 0 <= value < math.inf:
        raise typer.BadParameter(f"{value:g} is not a number of 0 or more")
    return value


def _require_fraction(value: float) -> float:
    if not 0 <= value < 1:
        raise typer.BadParameter(f"{value:g} is not a fraction from 0 to below 1, such as 0.05")
    return value


def check_output_file(path: Path | None) -> Path | None:
    """Refuse now what would otherwise fail after all the work."""
    if path is not None:
        parent = next(parent for parent in path.absolute().parents if parent.exists())
        if path.is_dir() or not parent.is_dir() or not os.access(parent, os.W_OK):
            raise typer.BadParameter(f"{path} is a directory, or {parent} is not a writable directory")
    return path


ModelOption = Annotated[
    str | None,
    typer.Option(
        help="builtin, neural, transformer, synthetic, package.module:function or file.py:function.",
        show_default="builtin",
    ),
]
ModelOptionsOption = Annotated[
    list[str] | None, typer.Option("--model-option", metavar="KEY=VALUE", help="Repeat for several options.")
]
LabelsOption = Annotated[
    str | None, typer.Option(help="The label set, comma-separated.", show_default="1,2,3,4,5")
]
ExpertSizeOption = Annotated[
    str | None, typer.Option(metavar="SIZE", help="One expert in float32, such as 64KiB or 20MB.")
]
EncoderOption = Annotated[
    Path | None,
    typer.Option(help="A local copy of the model's encoder.", show_default="the model hub"),
]
VocabularyOption = Annotated[
    str | None,
    typer.Option(
        metavar="FILE|none", help="Words to keep besides the shipped ones; none lets names through."
    ),
]
EncodingOption = Annotated[
    str | None, typer.Option(help="Of contributions and steps; float32 is lossless.", show_default="lowrank")
]
MaskingOption = Annotated[
    bool | None,
    typer.Option(
        "--masking/--no-masking",
        help="Without masks, holders can read single updates, and a merge needs only one author.",
        show_default="masking",
    ),
]
SeedOption = Annotated[
    int | None, typer.Option(min=0, max=2**32, help="For initial weights and faults.", show_default="0")
]
TextColumnOption = Annotated[
    list[str] | None,
    typer.Option(
        help="The free text's column; repeat for structured ones whose type and unit are unambiguous.",
        show_default="the network's, or text",
    ),
]
ColumnOption = Annotated[
    list[str] | None,
    typer.Option(
        metavar="NAME:TYPE[:UNIT]", help="A structured column: number, category, code or text. Repeatable."
    ),
]
LocalColumnOption = Annotated[
    list[str] | None,
    typer.Option(metavar="NAME:number:UNIT", help="A unit that differs from the network's. Repeatable."),
]
LabelColumnOption = Annotated[str, typer.Option(help="The column that holds the label.")]
IdColumnOption = Annotated[
    str | None,
    typer.Option(
        help="The visit's identifier. Its newest row replaces earlier ones.", show_default="such as visit_id"
    ),
]
FhirSourceOption = Annotated[
    list[str] | None,
    typer.Option(metavar="COLUMN=SOURCE", help="Where FHIR files keep a column's values. Repeatable."),
]
FileEncodingOption = Annotated[str, typer.Option(help="The exports' character encoding.")]
DiskLimitOption = Annotated[
    float | None, typer.Option(callback=require_positive, help="A clinic's limit on stored blobs.")
]
RoundIntervalOption = Annotated[
    float,
    typer.Option(callback=require_non_negative, help="Seconds between round openings; 0 is back to back."),
]
RoundDeadlineOption = Annotated[
    float | None,
    typer.Option(
        callback=require_positive, help="Seconds until lineages seal.", show_default="from the links"
    ),
]
MatchingOption = Annotated[str | None, typer.Option(help="The strategy that forms cohorts.")]
EmulateLinksOption = Annotated[
    bool,
    typer.Option(
        "--emulate-links",
        "--shape-links",
        help="Enforce the link rates outside the nodes, with kernel queues.",
    ),
]
LinkScaleOption = Annotated[float, typer.Option(callback=require_positive, help="Multiplies every rate.")]
ServerRateOption = Annotated[
    float, typer.Option(callback=require_positive, help="The coordinator's link rate.")
]
LatencyOption = Annotated[
    str | None,
    typer.Option(
        metavar="MIN:MAX",
        help="Round-trip times between nodes, with --emulate-links.",
        show_default="20:80",
    ),
]
PausedFractionOption = Annotated[
    float, typer.Option(callback=_require_fraction, help="The share of clinics paused at any moment.")
]
StandbysOption = Annotated[int, typer.Option(min=0, max=8, help="Running standbys of the coordinator.")]
FaultsOption = Annotated[Path | None, typer.Option(help="A JSON fault schedule.")]
ReportOption = Annotated[
    Path | None, typer.Option(callback=check_output_file, help="Write a JSON report here.")
]
ReportDetailsOption = Annotated[
    bool, typer.Option("--report-details", help="Add every clinic's and lineage's result to the report.")
]


def parse_size(text: str) -> int:
    """kB, MB and GB are powers of 1,000; KiB, MiB and GiB are powers of 1,024."""
    if not (match := _SIZE_PATTERN.fullmatch(text.strip())):
        raise InputError(f"--expert-size is {text!r}; expected a size such as 64KiB, 1MB or 20MB")
    exponent = " kmg".index((match[2] or " ").lower())
    return int(Decimal(match[1]) * (1024 if match[3] else 1000) ** exponent)


def parse_latency_range(text: str | None, emulate_links: bool = False) -> tuple[float, float]:
    if text is None:
        return (20, 80) if emulate_links else (0, 0)
    minimum_text, separator, maximum_text = text.partition(":")
    try:
        minimum, maximum = float(minimum_text), float(maximum_text if separator else minimum_text)
    except ValueError:
        minimum = maximum = math.nan
    if not 0 <= minimum <= maximum < math.inf:
        raise InputError(f"--latency-ms is {text!r}; expected MIN:MAX in milliseconds, such as 20:80")
    if maximum and not emulate_links:
        raise InputError(f"--latency-ms {text} needs --emulate-links")
    return minimum, maximum


def parse_labels(text: str) -> tuple[str, ...]:
    return tuple(label.strip() for label in text.split(","))


def parse_model_option(text: str) -> tuple[str, float | int | str | bool]:
    key, separator, value = (part.strip() for part in text.partition("="))
    if not key or not separator:
        raise InputError(f"--model-option is {text!r}; expected KEY=VALUE")
    try:
        number: int | float | bool = msgspec.json.decode(value.lower(), type=int | float | bool)
    except msgspec.MsgspecError:
        return key, value
    return key, number


def parse_model_overrides(
    model: str | None,
    model_options: Sequence[str] | None,
    labels: str | None,
    expert_size: str | None,
    encoding: str | None,
    seed: int | None,
    vocabulary: str | None = None,
    masking: bool | None = None,
) -> dict[str, Any]:
    """Return the fields of `ModelSettings` that the user gave."""
    # The codec imports NumPy, which the other commands do not need.
    from peermoe.blobs.codec import LOW_RANK

    if masking and encoding not in (None, LOW_RANK):
        raise InputError(f"--masking needs --encoding {LOW_RANK}, got {encoding!r}")
    fields = {
        "model": model and resolve_factory(model, Path.cwd()),
        "options": dict(map(parse_model_option, model_options)) if model_options else None,
        "labels": None if labels is None else parse_labels(labels),
        "expert_bytes": None if expert_size is None else parse_size(expert_size),
        "encoding": encoding,
        "masking": masking,
        "seed": seed,
        "vocabulary": None if vocabulary is None else read_vocabulary(vocabulary),
    }
    return {name: value for name, value in fields.items() if value is not None}


def create_note_format(
    text_columns: Sequence[str] | None,
    label_column: str,
    encoding: str,
    columns: Sequence[str] | None = None,
    id_column: str | None = None,
    fhir_sources: Sequence[str] | None = None,
) -> NoteFormat:
    return NoteFormat(
        tuple(text_columns or ["text"]),
        label_column,
        encoding,
        tuple(columns or ()),
        id_column,
        fhir_sources=tuple(fhir_sources or ()),
    )


def create_round_config(
    limit: int | None, interval_s: float, deadline_s: float | None, matching: str | None
) -> RoundConfig:
    return RoundConfig(
        limit=limit,
        interval_s=interval_s,
        deadline_s=deadline_s,
        matching=matching,
    )
