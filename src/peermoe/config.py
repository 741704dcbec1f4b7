"""Node configuration files (TOML). Relative paths are resolved against the file's directory."""

import re
from pathlib import Path
from typing import Annotated, Literal, TypeVar, cast

import msgspec
from msgspec import Meta

from peermoe.errors import InputError
from peermoe.text_files import read_text

BYTES_PER_MEGABIT = 125_000

MAX_DOMAIN_LENGTH = 63
DomainName = Annotated[str, Meta(min_length=1, max_length=MAX_DOMAIN_LENGTH)]
Role = Literal["clinic", "storage"]
Positive = Annotated[float, Meta(gt=0)]
NonNegative = Annotated[float, Meta(ge=0)]
Address = Annotated[str, Meta(pattern=r"^([^\s:]+|\[[\w:.%-]+\]):\d{1,5}$", max_length=259)]
HttpUrl = Annotated[
    str, Meta(pattern=r"(?a)^https?://([\w.-]+|\[[\w:.]+\])(:\d{1,5})?(/[\w.~%/-]*)?\Z", max_length=500)
]


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class Credentials(Section, frozen=True, kw_only=True):
    ca_file: Path
    certificate_file: Path
    key_file: Path


class ApiTlsConfig(Section, frozen=True, kw_only=True):
    """The certificate is for the name by which clients know this machine, from a CA that they trust."""

    listen_address: Address
    certificate_file: Path
    key_file: Path


class ApiConfig(Section, frozen=True, kw_only=True):
    """Plain HTTP always binds to 127.0.0.1. Any other address needs `tls`."""

    port: Annotated[int, Meta(ge=1, le=65535)]
    token_file: Path
    tls: ApiTlsConfig | None = None
    # Where browsers reach this coordinator's dashboard through a proxy. The other coordinators link to it.
    public_url: HttpUrl | None = None


class LinkConfig(Section, frozen=True, kw_only=True):
    """The rates guide holder placement. With `enforce` they are also the node's bandwidth cap."""

    uplink_mbps: Positive = 100.0
    downlink_mbps: Positive = 100.0
    enforce: bool = False


class NoteFormat(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The columns and encoding of a clinic's exports. A byte-order mark is always accepted."""

    text_columns: tuple[str, ...] = ("text",)
    label_column: str = "label"
    encoding: str = "utf-8"
    # `NAME:number:UNIT` for each column whose numbers are in another unit than the network's.
    columns: tuple[str, ...] = ()
    # Identifies a visit, whose newest row replaces earlier ones. By default a column such as `visit_id`.
    id_column: str | None = None
    # `COLUMN=SOURCE` for each column that FHIR files keep elsewhere than by default. See docs/fhir.md.
    fhir_sources: tuple[str, ...] = ()
    # A SQLAlchemy URL, and a query whose rows are notes. See docs/data.md.
    sql_url: str | None = None
    sql_query: str | None = None

    def __post_init__(self) -> None:
        if bool(self.sql_url) != bool(self.sql_query):
            raise ValueError("only one of sql_url and sql_query is set; expected both or neither")


class RoundConfig(Section, frozen=True, kw_only=True):
    interval_s: NonNegative = 3600.0
    # When lineages seal at the latest. By default derived from the model size and the slowest link.
    deadline_s: Positive | None = None
    # Training stops after `limit` rounds under the same `run` label, counted across restarts.
    limit: Annotated[int, Meta(ge=0)] | None = None
    run: str = ""
    # The first round of a run waits for this many clinics, for at most `start_timeout_s`.
    minimum_clinics: Annotated[int, Meta(ge=3)] = 3
    start_timeout_s: NonNegative = 120.0
    matching: str | None = None
    # How many daily checkpoints stay held besides the latest. With 0 there are none.
    checkpoint_days: Annotated[int, Meta(ge=0, le=366)] = 30


class PromotionConfig(Section, frozen=True, kw_only=True):
    """Promotes releases without an operator. See docs/releases.md."""

    interval_s: Positive
    first_clinics: Annotated[list[str], Meta(min_length=1)]
    # How long only `first_clinics` serve a release.
    trial_s: Positive = 86_400.0


class EnrolmentConfig(Section, frozen=True, kw_only=True):
    listen_address: Address
    ca_key_file: Path
    certificate_lifetime_days: Positive = 90.0
    # Where clinics reach the coordinator and its standbys; `join` copies both lists.
    coordinator_addresses: Annotated[list[Address], Meta(min_length=1)]
    enrolment_addresses: Annotated[list[Address], Meta(min_length=1)]


class NodeConfig(Section, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    state_directory: Path
    genesis_file: Path
    credentials: Credentials
    api: ApiConfig
    link: LinkConfig = LinkConfig()
    pid_file: Path | None = None
    # Enables the /v1/faults endpoints, which cut off or crash this node. For disposable clusters only.
    fault_injection: bool = False


class CoordinatorConfig(NodeConfig, frozen=True, kw_only=True):
    listen_address: Address
    link: LinkConfig = LinkConfig(uplink_mbps=2000.0, downlink_mbps=2000.0)
    rounds: RoundConfig = RoundConfig()
    enrolment: EnrolmentConfig | None = None
    promotion: PromotionConfig | None = None


class ClinicConfig(NodeConfig, frozen=True, kw_only=True):
    """The clinic's name is the common name of its certificate."""

    # The coordinator, then its standbys.
    coordinator_addresses: Annotated[list[Address], Meta(min_length=1)]
    # The coordinator's `rounds.interval_s`. It paces connections until a coordinator has stated its period.
    round_interval_s: NonNegative = 3600.0
    # The coordinator's deadline, for the same period. None assumes the model's default.
    round_deadline_s: Positive | None = None
    # Without these, certificates are not renewed.
    enrolment_addresses: list[Address] = []
    # None makes the clinic outbound-only.
    listen_address: Address | None = None
    # What peers dial, if it differs from `listen_address`.
    advertised_address: Address | None = None
    # The local IP address of outgoing connections.
    source_host: str | None = None
    data_directory: Path | None = None
    notes: NoteFormat = msgspec.field(default_factory=NoteFormat)
    train: bool = True
    # "package.module:function" or "file.py:function", for a model that is not part of peermoe.
    model_factory: str | None = None
    # Further ones, for the next model or for a release of an earlier one.
    other_model_factories: tuple[str, ...] = ()
    # A file of words that this clinic keeps besides the network's, or "none" to turn its filter off.
    vocabulary: Path | None = None
    # The model's encoder, for a clinic without access to the model hub.
    encoder_directory: Path | None = None
    # The export that the network was created from, at a clinic that supplies its version 0.
    initial_model_file: Path | None = None
    upload_slots: Annotated[int, Meta(ge=2)] = 64
    # For expert weights. Experts that do not fit are served from files.
    expert_memory_mb: Positive = 170.0
    # Predict in a second process, which shares no GIL with training and merges. By default only the neural
    # model and the built-in one with small experts do: others would load their framework twice. Turn it on
    # where that memory is free and the trainer holds the GIL. See journal/prediction-isolation.md.
    prediction_process: bool | None = None
    disk_limit_mb: Positive | None = None
    # Clinics that can fail together, such as those of one region, name the same one.
    domain: DomainName | None = None
    # A storage peer holds, sums and relays, but neither trains nor predicts.
    role: Role = "clinic"
    # Present if this node is also a ledger witness.
    witness: Credentials | None = None


ConfigT = TypeVar("ConfigT", bound=NodeConfig)


def resolve_factory(model: str, base_directory: Path) -> str:
    """Make a `file.py:function` absolute, so that a node finds it from any working directory."""
    source, _, function = model.rpartition(":")
    return f"{(base_directory / source).resolve()}:{function}" if source.endswith(".py") else model


def _resolve_embedded_paths(config: ClinicConfig, directory: Path) -> ClinicConfig:
    """Like any other path, one inside a factory's name or an SQLite URL starts at `directory`."""
    notes = config.notes
    if notes.sql_url and (match := re.fullmatch(r"(sqlite:///)(?!/|file:)(.+)", notes.sql_url)):
        notes = msgspec.structs.replace(notes, sql_url=f"{match[1]}{directory / match[2]}")
    return msgspec.structs.replace(
        config,
        notes=notes,
        model_factory=config.model_factory and resolve_factory(config.model_factory, directory),
        other_model_factories=tuple(
            resolve_factory(item, directory) for item in config.other_model_factories
        ),
    )


def load_config(path: Path, config_type: type[ConfigT]) -> ConfigT:
    def resolve_path(_: type, value: str) -> Path:
        return Path(value) if value == "none" else path.absolute().parent / value

    try:
        values = msgspec.toml.decode(read_text(path))
        # Release 0.1.0 wrote these options, which no longer exist.
        for table, key in (("rounds", "reduction"), ("link", "latency_ms")):
            if isinstance(values.get(table), dict):
                values[table].pop(key, None)
        if isinstance(values.get("notes"), dict) and values["notes"].get("sql_url"):
            values.setdefault("data_directory", f"{values.get('state_directory')}/sql")
        config = msgspec.convert(values, config_type, dec_hook=resolve_path)
    except msgspec.MsgspecError as error:
        raise InputError(f"cannot load the configuration {path}: {error}") from error
    if isinstance(config, ClinicConfig):
        return cast(ConfigT, _resolve_embedded_paths(config, path.absolute().parent))
    return config


def parse_domain(text: str) -> str:
    """Domains that differ only in letter case or in surrounding spaces are the same."""
    if not 0 < len(domain := text.strip().casefold()) <= MAX_DOMAIN_LENGTH:
        raise InputError(f"the domain is {text[:80]!r}; expected 1 to {MAX_DOMAIN_LENGTH} characters")
    return domain


def parse_role(text: str) -> Role:
    if (role := text.strip().casefold()) not in ("", "clinic", "storage"):
        raise InputError(f"the role is {text[:40]!r}; expected clinic or storage")
    return "storage" if role == "storage" else "clinic"


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
