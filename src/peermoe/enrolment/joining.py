"""Turns an invitation into a clinic's keys, certificates and configuration."""

import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import msgspec

from peermoe.blobs.disk_limit import check_disk_limit
from peermoe.blobs.update_codec import UpdateCodec
from peermoe.config import ApiConfig, ClinicConfig, Credentials, LinkConfig, NoteFormat, Role, load_config
from peermoe.data.exports import check_exports
from peermoe.data.proposal import describe_unit_conflicts
from peermoe.data.schema import bind_columns, expand_explicit_columns
from peermoe.enrolment import authority
from peermoe.enrolment.client import EnrolmentClient, create_pinned_context
from peermoe.enrolment.config_file import append_table, check_config, write_config
from peermoe.enrolment.former_witness import is_witness_revoked
from peermoe.enrolment.founding import create_credentials, write_api_token
from peermoe.enrolment.genesis import write_genesis
from peermoe.enrolment.invitation import Invitation, decode_token
from peermoe.enrolment.messages import EnrolmentReply, EnrolmentRequest, IssuedCertificate, NetworkDescription
from peermoe.enrolment.restoration import check_initial_model
from peermoe.enrolment.storage_address import check_storage_peer
from peermoe.enrolment.stored_model import load_current_genesis, store_current_genesis
from peermoe.errors import InputError, RefusalError
from peermoe.ledger.models import get_founding_record
from peermoe.ledger.witness import create_founding_witness, mark_key_change
from peermoe.model.protocol import ModelSpec
from peermoe.model.registry import PACKAGED_MODELS, load_clinic_model
from peermoe.storage.files import read_file, replace_file
from peermoe.transport.tls import load_identity

CLINIC_CONFIG_NAME: Final = "clinic.toml"


@dataclass(frozen=True, kw_only=True)
class SiteOptions:
    """What the clinic decides for itself. `model` and `labels`, if given, must match the network's."""

    api_port: int
    link: LinkConfig
    notes: NoteFormat
    # Whether the operator named `notes.text_columns`, so that `text` does not mean the network's columns.
    has_explicit_columns: bool = False
    data_directory: Path | None = None
    listen_address: str | None = None
    advertised_address: str | None = None
    disk_limit_mb: float | None = None
    domain: str | None = None
    role: Role = "clinic"
    model: str | None = None
    encoder_directory: Path | None = None
    labels: Sequence[str] | None = None
    initial_model_file: Path | None = None


@dataclass(frozen=True)
class JoinResult:
    invitation: Invitation
    config_file: Path
    # True if the directory was already this clinic's, so that its settings were kept.
    was_enrolled: bool


def _create_config(directory: Path, site: SiteOptions, network: NetworkDescription) -> ClinicConfig:
    text_columns = site.notes.text_columns
    if site.has_explicit_columns:
        text_columns = expand_explicit_columns(text_columns, network.genesis.model.columns or ())
    return ClinicConfig(
        state_directory=directory / "state",
        genesis_file=directory / "genesis.json",
        credentials=create_credentials(directory, "clinic"),
        api=ApiConfig(port=site.api_port, token_file=directory / "api.token"),
        link=site.link,
        coordinator_addresses=network.coordinator_addresses,
        enrolment_addresses=network.enrolment_addresses,
        round_interval_s=network.round_interval_s,
        round_deadline_s=network.round_deadline_s,
        listen_address=site.listen_address,
        advertised_address=site.advertised_address,
        data_directory=site.data_directory,
        notes=msgspec.structs.replace(site.notes, text_columns=text_columns),
        train=site.data_directory is not None,
        model_factory=None if site.model in PACKAGED_MODELS else site.model,
        encoder_directory=site.encoder_directory,
        disk_limit_mb=site.disk_limit_mb,
        domain=site.domain,
        role=site.role,
        initial_model_file=site.initial_model_file,
    )


def _check_site(site: SiteOptions, config: ClinicConfig, spec: ModelSpec) -> None:
    check_config(config)
    check_storage_peer(config)
    if site.model and site.model != spec.name and not {site.model, spec.name}.isdisjoint(PACKAGED_MODELS):
        raise InputError(f"the model is {site.model!r}, but this network's is {spec.name!r}")
    load_clinic_model(spec, config)


def _check_notes(site: SiteOptions, config: ClinicConfig, spec: ModelSpec) -> None:
    if site.labels is not None and tuple(site.labels) != spec.labels:
        raise InputError(f"the labels are {list(site.labels)}, but this network's are {list(spec.labels)}")
    note_format = bind_columns(config.notes, spec.get_columns())
    if config.data_directory:
        notes = check_exports(config.data_directory, spec.labels, note_format).train
        if conflicts := list(describe_unit_conflicts(note_format, notes.texts)):
            raise InputError("; ".join(conflicts))


def _check_directory(config: ClinicConfig, invitation: Invitation, ca_certificate: bytes) -> None:
    """An enrolled clinic may use a new invitation to add a witness, or to replace an expired certificate."""
    if (ca_file := config.credentials.ca_file).exists() and read_file(ca_file) != ca_certificate:
        raise InputError(f"{ca_file} belongs to another network; name a new --directory")
    path = config.credentials.certificate_file
    if path.exists() and (name := load_identity(path).name) != invitation.clinic:
        raise InputError(f"{path} belongs to {name!r}, but the invitation is for {invitation.clinic!r}")


def _find_former_witness(witness: Credentials, invitation: Invitation) -> tuple[str, str] | None:
    if not (invitation.witness and witness.certificate_file.exists()) or is_witness_revoked(witness):
        return None
    identity = load_identity(witness.certificate_file)
    return None if identity.name == invitation.witness else (identity.name, identity.key)


def _create_request(key_file: Path) -> bytes:
    """The key is stored before it is enrolled, so that a `join` whose answer was lost can be repeated."""
    if not key_file.exists():
        authority.write_key(key_file, authority.generate_key())
    return authority.create_signing_request(authority.load_key(key_file))


def _enrol_keys(
    client: EnrolmentClient, token: str, invitation: Invitation, config: ClinicConfig, witness: Credentials
) -> None:
    """A new key waits in a `.new` file, so that the old one stays in use if the enrolment is refused."""
    clinic, former_witness = config.credentials, _find_former_witness(witness, invitation)
    is_member = clinic.certificate_file.exists() and clinic.key_file.exists()
    # `ca_file` is written after the enrolment, so an interrupted first `join` repeats with its keys.
    replaces_keys = invitation.is_replacement and clinic.ca_file.exists()
    new_clinic_file, new_witness_file = (item.key_file.with_suffix(".new") for item in (clinic, witness))
    clinic_key_file = new_clinic_file if replaces_keys else clinic.key_file

    def request_certificates(witness_key_file: Path | None) -> None:
        witness_request = _create_request(witness_key_file) if witness_key_file else None
        request = EnrolmentRequest(
            token, _create_request(clinic_key_file), witness_request, is_member, former_witness
        )
        reply = client.send_request("/v1/enrolments", request, EnrolmentReply)
        _install_credentials(clinic, clinic_key_file, reply.clinic)
        if reply.witness and witness_key_file:
            if witness_key_file != witness.key_file or not witness.certificate_file.exists():
                mark_key_change(config.state_directory)
            if reply.is_founding:
                create_founding_witness(config.state_directory)
            _install_credentials(witness, witness_key_file, reply.witness)

    needs_new_witness_key = (
        invitation.is_recovery or replaces_keys or former_witness or is_witness_revoked(witness)
    )
    if invitation.witness and witness.key_file.exists() and not needs_new_witness_key:
        # A witness whose certificate expired keeps its key, unless that key was revoked.
        try:
            return request_certificates(witness.key_file)
        except RefusalError as error:
            if error.code not in ("revoked", "used_invitation"):
                raise
    witness_key_file = new_witness_file if invitation.witness else None
    new_files = [new_clinic_file] * replaces_keys + [new_witness_file] * bool(invitation.witness)
    earlier_files = [path for path in new_files if path.exists()]
    try:
        request_certificates(witness_key_file)
    except RefusalError as error:
        if not (earlier_files and error.code == "revoked"):
            raise
        # A `join` whose answer was lost enrolled those keys, and they have been revoked since.
        for path in earlier_files:
            path.unlink()
        request_certificates(witness_key_file)
    for path in new_files:
        path.unlink()


def _install_credentials(credentials: Credentials, key_file: Path, issued: IssuedCertificate) -> None:
    if key_file != credentials.key_file:
        replace_file(credentials.key_file, read_file(key_file))
    replace_file(credentials.certificate_file, issued.certificate, 0o644)


def join_network(directory: Path, token: str, site: SiteOptions) -> JoinResult:
    """Every local check runs before the invitation is used."""
    invitation = decode_token(token)
    try:
        context = create_pinned_context(invitation.ca_certificate)
    except (ssl.SSLError, ValueError) as error:
        raise InputError("the token is damaged: it holds no valid certificate authority") from error
    client = EnrolmentClient(invitation.enrolment_addresses, context)
    network = client.fetch_network(token)
    config_file = directory / CLINIC_CONFIG_NAME
    was_enrolled = config_file.exists()
    config = (
        load_config(config_file, ClinicConfig) if was_enrolled else _create_config(directory, site, network)
    )
    ca_certificate = ssl.DER_cert_to_PEM_cert(invitation.ca_certificate).encode()
    _check_directory(config, invitation, ca_certificate)
    # A coordinator that waits for this witness may know only an earlier model than the network's.
    genesis = network.genesis
    if invitation.is_recovery and was_enrolled:
        genesis = max(genesis, load_current_genesis(config), key=lambda item: len(item.earlier_models or ()))
    _check_site(site, config, genesis.model)
    if not invitation.is_recovery:
        _check_notes(site, config, genesis.model)
    check_disk_limit(config, UpdateCodec(genesis.model, genesis.encoding))
    # A member may have deleted the export since peers hold it.
    if config.initial_model_file and not was_enrolled:
        check_initial_model(config.initial_model_file, network.genesis)

    witness = config.witness or create_credentials(directory, "witness")
    _enrol_keys(client, token, invitation, config, witness)
    if not was_enrolled:
        replace_file(config.credentials.ca_file, ca_certificate, 0o644)
        write_genesis(config.genesis_file, get_founding_record(network.genesis))
        if network.genesis.earlier_models:
            store_current_genesis(config, network.genesis)
        write_api_token(config.api.token_file)
        write_config(
            config_file, msgspec.structs.replace(config, witness=witness if invitation.witness else None)
        )
    elif invitation.witness and not config.witness:
        append_table(config_file, "witness", witness)
    return JoinResult(invitation, config_file, was_enrolled)
