"""`peermoe init`, `invite` and `join`: set up a network on separate machines."""

import csv
import io
import ipaddress
import re
import sys
from collections.abc import Collection, Sequence
from itertools import cycle, islice
from pathlib import Path
from typing import Annotated

import typer

from peermoe.cli import options
from peermoe.cli.node_api import load_coordinator_config
from peermoe.cli.operation import describe_masking
from peermoe.cli.option_groups import expand_option_groups
from peermoe.cli.privacy import PrivacyOptions
from peermoe.config import (
    ClinicConfig,
    CoordinatorConfig,
    LinkConfig,
    RoundConfig,
    format_address,
    load_config,
    parse_domain,
    parse_role,
    resolve_factory,
    split_address,
)
from peermoe.data.proposal import declare_columns
from peermoe.data.table import iterate_rows
from peermoe.enrolment.authority import check_clinic_name, load_authority
from peermoe.enrolment.client import NoCoordinatorError
from peermoe.enrolment.founding import NetworkOptions, initialise_network
from peermoe.enrolment.genesis import (
    ModelSettings,
    compute_update_layout,
    count_witnesses,
    list_witness_names,
)
from peermoe.enrolment.invitation import Invitation, create_invitation, encode_token, format_time
from peermoe.enrolment.joining import SiteOptions, join_network
from peermoe.enrolment.messages import InvitationRequest
from peermoe.enrolment.offline_store import OfflineStore
from peermoe.enrolment.operator_client import commit_invitations
from peermoe.enrolment.stored_model import load_current_genesis
from peermoe.errors import InputError
from peermoe.ledger.membership import MAX_WITNESS_COUNT, count_shortfall
from peermoe.ledger.records import NetworkCreated, load_genesis
from peermoe.matching import create_matcher
from peermoe.protocol.byte_limits import check_model_size, estimate_restart_wait_s
from peermoe.storage.files import replace_file
from peermoe.text_files import read_text

_MAX_LIFETIME_DAYS = 3650
_NAME_PATTERN = re.compile(r"[\w.-]+")
_ANY_HOSTS = ("0.0.0.0", "::")

ApiPortOption = Annotated[int, typer.Option(min=1, max=65535, help="The port of the HTTP API on loopback.")]
DirectoryOption = Annotated[Path, typer.Option(help="Where the keys and the configuration are written.")]
RateOption = Annotated[float, typer.Option(callback=options.require_positive, help="This site's link rate.")]
DaysOption = Annotated[
    float,
    typer.Option(callback=options.require_positive, max=_MAX_LIFETIME_DAYS, help="Days until each expires."),
]


def _is_ipv6_address(host: str) -> bool:
    try:
        ipaddress.IPv6Address(host)
    except ValueError:
        return False
    return True


def _parse_host(value: str) -> str:
    if not (_NAME_PATTERN.fullmatch(value) or _is_ipv6_address(value.strip("[]"))):
        raise InputError(f"the host is {value!r}; expected a DNS name or an IP address, without a port")
    return value.strip("[]")


def _choose_listen_host(hosts: Sequence[str]) -> str:
    return _ANY_HOSTS[any(map(_is_ipv6_address, hosts))]


def _check_address(address: str | None) -> str | None:
    if address is not None:
        host, _, port = address.rpartition(":")
        is_ipv6 = host.startswith("[") and host.endswith("]") and _is_ipv6_address(host[1:-1])
        if not ((is_ipv6 or _NAME_PATTERN.fullmatch(host)) and port.isdecimal() and 0 < int(port) < 65536):
            raise typer.BadParameter(
                f"{address!r} is not HOST:PORT, such as clinic.example.org:7402 or [fd00::1]:7402"
            )
    return address


def _plan_witness_domains(domains: Sequence[str], witness_count: int | None) -> list[str | None]:
    """Return the domain of each founding witness."""
    if 0 < len(domains) < 3:
        raise InputError(f"--domain names {len(domains)}; surviving the loss of a domain needs at least 3")
    cycled: list[str | None] = [*islice(cycle(domains or [None]), MAX_WITNESS_COUNT)]
    planned = cycled[: witness_count or count_witnesses(cycled)]
    if domains and count_shortfall(planned):
        raise InputError(
            f"with --witnesses {witness_count}, no standby could take over after the loss of one of "
            f"{len(domains)} domains; use {count_witnesses(cycled)}"
        )
    return planned


@expand_option_groups
def create_network(
    *,
    directory: DirectoryOption,
    host: Annotated[list[str], typer.Option(help="The coordinator's DNS name or IP. Repeat for standbys.")],
    name: Annotated[str, typer.Option(help="The network's name.")] = "peermoe",
    domain: Annotated[
        list[str] | None, typer.Option(help="A failure domain, such as a region. Repeat for at least three.")
    ] = None,
    witnesses: Annotated[
        int | None,
        typer.Option(
            min=3,
            max=MAX_WITNESS_COUNT,
            help="Each needs its own clinic or storage peer.",
            show_default="5, or 9 with three domains",
        ),
    ] = None,
    listen_host: Annotated[
        str | None,
        typer.Option(
            help="The local IP address to listen on. :: is all of IPv4 and IPv6.",
            show_default="0.0.0.0, or :: if a host is an IPv6 address",
        ),
    ] = None,
    port: Annotated[int, typer.Option(min=1, max=65535, help="The port that enrolled nodes dial.")] = 7400,
    enrolment_port: Annotated[
        int, typer.Option(min=1, max=65535, help="For `join`. It may equal --port.")
    ] = 7401,
    api_port: ApiPortOption = 7410,
    certificate_days: DaysOption = 90,
    server_mbps: options.ServerRateOption = 2000,
    round_interval: options.RoundIntervalOption = 3600,
    round_deadline: options.RoundDeadlineOption = None,
    minimum_clinics: Annotated[
        int | None,
        typer.Option(
            min=3,
            help="The first round waits for this many, and the byte allowance assumes them.",
            show_default="--witnesses, up to 5",
        ),
    ] = None,
    matching: options.MatchingOption = None,
    model: options.ModelOption = None,
    model_options: options.ModelOptionsOption = None,
    labels: options.LabelsOption = None,
    text_column: options.TextColumnOption = None,
    column: options.ColumnOption = None,
    vocabulary: options.VocabularyOption = None,
    expert_size: options.ExpertSizeOption = None,
    encoding: options.EncodingOption = None,
    masking: options.MaskingOption = None,
    seed: options.SeedOption = None,
    privacy: PrivacyOptions,
    from_export: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Start from this exported model, with its settings.")
    ] = None,
) -> None:
    """Create a network: its authority, genesis record and coordinator."""
    domains = list(dict.fromkeys(map(parse_domain, domain or ())))
    witness_domains = _plan_witness_domains(domains, witnesses)
    witnesses = len(witness_domains)
    host = [_parse_host(value) for value in host]
    listen_host = _choose_listen_host(host) if listen_host is None else _parse_host(listen_host)
    if wildcards := [value for value in host if value in _ANY_HOSTS]:
        raise InputError(f"clinics cannot dial --host {wildcards[0]}; give the coordinator's DNS name or IP")
    if api_port in (port, enrolment_port):
        raise InputError(f"--api-port {api_port} must differ from --port and --enrolment-port")
    rounds = RoundConfig(
        interval_s=round_interval,
        deadline_s=round_deadline,
        minimum_clinics=minimum_clinics or min(witnesses, 5),
        matching=matching,
    )
    settings = ModelSettings(
        **options.parse_model_overrides(
            model, model_options, labels, expert_size, encoding, seed, vocabulary, masking
        )
        | privacy.create_overrides(rounds.minimum_clinics),
        columns=declare_columns(text_column or (), column or (), {}),
    )
    if from_export and any(
        value is not None
        for value in (labels, expert_size, seed, model_options or None, text_column or column or None)
    ):
        raise InputError(
            "--from-export fixes the model; omit --labels, --expert-size, --seed, --text-column, "
            "--column and --model-option"
        )

    def check_genesis(genesis: NetworkCreated) -> None:
        if matching is not None:
            create_matcher(matching, genesis.model)
        check_model_size(genesis, rounds.minimum_clinics, rounds, compute_update_layout(genesis.model))

    network_options = NetworkOptions(
        name=name,
        hosts=host,
        listen_host=listen_host,
        port=port,
        enrolment_port=enrolment_port,
        api_port=api_port,
        witness_count=witnesses,
        certificate_lifetime_days=certificate_days,
        server_mbps=server_mbps,
        rounds=rounds,
        settings=settings,
        export_file=from_export,
    )
    config_file = initialise_network(directory.absolute(), network_options, check_genesis)
    genesis = load_genesis(load_coordinator_config(config_file).genesis_file)
    wait_s = estimate_restart_wait_s(genesis, rounds)
    typer.echo(
        f"Created the network in {directory}. Back it up: ca.key cannot be replaced.\n"
        f"Start the coordinator: peermoe coordinator run --config {config_file}\n"
        f"Invite the {witnesses} witnesses' clinics first: peermoe invite --config {config_file} "
        "--witness witness-1=CLINIC ...\n"
        "A network needs 3 inbound clinics to start, and 5 to make progress through a failure.\n"
        f"A restarted clinic waits up to {wait_s:.1f} s to connect, which keeps the coordinator's traffic "
        "within its allowance. Larger experts or a shorter round interval shorten that.\n"
        + describe_masking(genesis.is_masked, genesis.encoding)
    )
    if budget := genesis.model.privacy:
        typer.echo(
            f"Differential privacy: training ends for good after round {budget.round_count}, at epsilon "
            f"{budget.epsilon:g}. Each round needs {budget.min_clinic_count} clinics."
        )
    for region in domains:
        names = (
            item
            for item, own in zip(list_witness_names(witnesses), witness_domains, strict=True)
            if own == region
        )
        typer.echo(f"Nodes that join with --domain {region} host: {', '.join(names) or 'no witness'}.")
    if domains and len(host) == 1:
        typer.echo(
            "Without a second --host for a standby, the loss of the coordinator's domain stops training."
        )
    if from_export:
        typer.echo(
            "Expert weights never pass through the coordinator: give one clinic a copy of the export, and "
            f"have it add --from-export {from_export.name} to `peermoe join`."
        )


def _read_roster(path: Path, encoding: str) -> list[str]:
    row_numbers: dict[str, int] = {}
    for row_number, (name,) in iterate_rows(path, read_text(path, encoding), ["clinic"]):
        try:
            check_clinic_name(name)
        except InputError as error:
            raise InputError(f"{path}, row {row_number}: {error}") from error
        if (first_row := row_numbers.setdefault(name, row_number)) != row_number:
            raise InputError(f"{path}, row {row_number}: the clinic {name!r} is already in row {first_row}")
    return list(row_numbers)


def _parse_witness_hosts(assignments: Sequence[str]) -> dict[str, str]:
    """Return each host's witness. One that the ledger lacks is added once it has joined."""
    hosts: dict[str, str] = {}
    for assignment in assignments:
        witness, _, clinic = (part.strip() for part in assignment.partition("="))
        if witness not in list_witness_names(MAX_WITNESS_COUNT) or not clinic:
            raise InputError(
                f"--witness is {assignment!r}; expected WITNESS=CLINIC with one of "
                f"witness-1 to witness-{MAX_WITNESS_COUNT}"
            )
        if clinic in hosts or witness in hosts.values():
            raise InputError(f"--witness {assignment!r} repeats a name; each witness needs its own clinic")
        hosts[clinic] = witness
    return hosts


def _record_invitations(config: CoordinatorConfig, invitations: Sequence[Invitation]) -> None:
    assert config.enrolment
    issued = {invitation.identifier: invitation.names for invitation in invitations}
    invited_names: Collection[str]
    try:
        reply = commit_invitations(config.enrolment, config.credentials, InvitationRequest(issued))
    except NoCoordinatorError as error:
        if error.has_standby and not invitations[0].is_recovery:
            raise
        # Founding and recovery tokens are what starts the ledger.
        store = OfflineStore(config.state_directory, config.enrolment.ca_key_file)
        invited_names = store.add_invitations(issued)
        outcome = "only this machine refuses until its coordinator reaches a running ledger"
    else:
        invited_names, outcome = set(reply.invited_names), "no longer works"
    if repeated_count := sum(invitation.clinic in invited_names for invitation in invitations):
        typer.echo(f"{repeated_count} of these clinics had an earlier token, which {outcome}.", err=True)


def invite_clinics(
    config: Annotated[Path, typer.Option(help="The coordinator's configuration.")],
    clinics: Annotated[list[str] | None, typer.Argument(help="Clinic names.")] = None,
    roster: Annotated[Path | None, typer.Option(help="A CSV file with the column `clinic`.")] = None,
    witness: Annotated[
        list[str] | None, typer.Option(metavar="WITNESS=CLINIC", help="That clinic also hosts that witness.")
    ] = None,
    recover: Annotated[
        bool, typer.Option("--recover", help="Replace a lost witness even while the ledger cannot start.")
    ] = False,
    replace: Annotated[
        bool,
        typer.Option(
            "--replace",
            help="The machine is lost: joining revokes its keys and keeps its saved contributions.",
        ),
    ] = False,
    valid_days: DaysOption = 7,
    output: Annotated[
        Path | None,
        typer.Option(callback=options.check_output_file, help="A new file.", show_default="stdout"),
    ] = None,
    file_encoding: Annotated[str, typer.Option(help="The roster's character encoding.")] = "utf-8",
) -> None:
    """Write one single-use, expiring token per clinic, as CSV. It replaces the name's earlier tokens."""
    coordinator = load_coordinator_config(config)
    if (enrolment := coordinator.enrolment) is None:
        raise InputError(f"{config} has no [enrolment] table; use the configuration that `init` wrote")
    if output and output.exists():
        raise InputError(f"--output {output} exists; name a new file")
    hosts = _parse_witness_hosts(witness or [])
    if replace and (recover or len(hosts) > 1):
        raise InputError(
            "--replace needs a running ledger and at most one --witness; it cannot be combined with --recover"
        )
    if recover and len(hosts) != 1:
        raise InputError(
            "--recover needs exactly one --witness; replacing two at once can lose ledger records"
        )
    names = dict.fromkeys(
        [*(clinics or []), *(_read_roster(roster, file_encoding) if roster else []), *hosts]
    )
    if not names:
        raise InputError("there is no clinic to invite; give names, a --roster with rows, or --witness")
    authority = load_authority(coordinator.credentials.ca_file, enrolment.ca_key_file)
    for name in names:
        check_clinic_name(name)
    invitations = [
        create_invitation(
            authority,
            name,
            hosts.get(name),
            valid_days * 86400,
            enrolment.enrolment_addresses,
            is_recovery=recover,
            is_replacement=replace,
        )
        for name in names
    ]
    _record_invitations(coordinator, invitations)
    table = io.StringIO()
    writer = csv.writer(table, lineterminator="\n")
    writer.writerow(["clinic", "witness", "expires", "token"])
    for invitation in invitations:
        writer.writerow(
            [
                invitation.clinic,
                invitation.witness,
                format_time(invitation.expires_at),
                encode_token(authority, invitation),
            ]
        )
    if output:
        replace_file(output, table.getvalue().encode())
        typer.echo(f"Wrote {len(names)} invitations to {output}. Send each token to its clinic alone.")
    else:
        typer.echo(table.getvalue(), nl=False)


def join_as_clinic(
    token: Annotated[str, typer.Argument(help="The invitation's token, or - to read it from stdin.")],
    directory: DirectoryOption,
    data: Annotated[Path | None, typer.Option(help="The export directory. Without it, no training.")] = None,
    address: Annotated[
        str | None,
        typer.Option(
            callback=_check_address, help="HOST:PORT that peers dial.", show_default="outbound-only"
        ),
    ] = None,
    listen: Annotated[
        str | None,
        typer.Option(callback=_check_address, help="The local IP:PORT.", show_default="0.0.0.0:PORT"),
    ] = None,
    uplink_mbps: RateOption = 20,
    downlink_mbps: RateOption = 100,
    cap_bandwidth: Annotated[bool, typer.Option("--cap-bandwidth", help="Never exceed those rates.")] = False,
    disk_limit_mb: options.DiskLimitOption = None,
    domain: Annotated[str | None, typer.Option(help="Its failure domain, such as a region.")] = None,
    role: Annotated[
        str, typer.Option(metavar="clinic|storage", help="A storage peer needs no notes and no model code.")
    ] = "clinic",
    api_port: ApiPortOption = 7411,
    model: Annotated[str | None, typer.Option(help="The local factory of a custom model.")] = None,
    encoder: options.EncoderOption = None,
    labels: Annotated[str | None, typer.Option(help="Refuse a network with other labels.")] = None,
    text_column: options.TextColumnOption = None,
    column: options.LocalColumnOption = None,
    label_column: options.LabelColumnOption = "label",
    id_column: options.IdColumnOption = None,
    fhir_source: options.FhirSourceOption = None,
    file_encoding: options.FileEncodingOption = "utf-8",
    from_export: Annotated[
        Path | None, typer.Option(metavar="FILE", help="The export given to `init`. One clinic supplies it.")
    ] = None,
) -> None:
    """Make this clinic's key, enrol it, and write its configuration."""
    advertised_address = address or listen
    if advertised_address and split_address(advertised_address)[0] in _ANY_HOSTS:
        raise InputError(f"peers cannot dial {advertised_address}; give this site's name or IP in --address")
    if address and not listen:
        host, port = split_address(address)
        listen = format_address(_choose_listen_host([host]), port)
    site = SiteOptions(
        api_port=api_port,
        link=LinkConfig(uplink_mbps=uplink_mbps, downlink_mbps=downlink_mbps, enforce=cap_bandwidth),
        notes=options.create_note_format(
            text_column, label_column, file_encoding, column, id_column=id_column, fhir_sources=fhir_source
        ),
        has_explicit_columns=bool(text_column),
        data_directory=data.absolute() if data else None,
        listen_address=listen,
        advertised_address=address,
        disk_limit_mb=disk_limit_mb,
        domain=None if domain is None else parse_domain(domain),
        role=parse_role(role),
        initial_model_file=from_export.absolute() if from_export else None,
        model=model and resolve_factory(model, Path.cwd()),
        encoder_directory=encoder and encoder.absolute(),
        labels=None if labels is None else options.parse_labels(labels),
    )
    if token == "-":
        token = sys.stdin.buffer.read().decode(errors="replace")
    result = join_network(directory.absolute(), token, site)
    witness = f" and {result.invitation.witness}" if result.invitation.witness else ""
    typer.echo(f"Enrolled {result.invitation.clinic}{witness}.")
    config = load_config(result.config_file, ClinicConfig)
    for declared in load_current_genesis(config).model.apply_local_units(config.notes.columns).get_columns():
        if declared.input_unit:
            typer.echo(
                f"Column {declared.name!r} is read in {declared.input_unit}; see `columns` under [notes]."
            )
    if result.was_enrolled:
        typer.echo(f"The settings in {result.config_file} were kept. Restart the node.")
    else:
        typer.echo(f"Start the node: peermoe clinic run --config {result.config_file}")
