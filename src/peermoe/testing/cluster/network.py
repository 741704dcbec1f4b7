"""A local cluster's lasting identity: its authority, token, witnesses and genesis record."""

import secrets
from pathlib import Path
from typing import Literal

import msgspec

from peermoe.columns import Column
from peermoe.config import Credentials
from peermoe.data.exports import list_exports
from peermoe.data.links import spread_domains
from peermoe.data.proposal import declare_columns, find_text_column, sample_columns
from peermoe.enrolment.authority import AUTHORITY_LIFETIME_DAYS, create_authority
from peermoe.enrolment.founding import write_api_token
from peermoe.enrolment.genesis import (
    ModelSettings,
    count_witnesses,
    create_genesis,
    list_witness_names,
    write_genesis,
)
from peermoe.enrolment.stored_model import MODEL_FILE_SUFFIX
from peermoe.errors import InputError
from peermoe.ledger.records import NetworkCreated, load_genesis
from peermoe.model.registry import describe_spec_mismatch
from peermoe.storage.files import replace_file
from peermoe.storage.json_files import encode_json_file, read_json_file
from peermoe.testing.cluster.options import ClusterOptions
from peermoe.text.vocabulary import NO_VOCABULARY
from peermoe.transport.tls import WITNESS_ROLE


class StoredNetwork(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    settings: ModelSettings
    # clinic name -> witness name
    witness_hosts: dict[str, str]
    address_blocks: list[int] = []


class NetworkFiles:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.network_file = directory / "network.json"
        self.genesis_file = directory / "genesis.json"
        self.vocabulary_file = directory / "vocabulary.txt"
        self.token_file = directory / "api.token"
        self.ca_file, self.ca_key_file = directory / "ca.crt", directory / "ca.key"

    def get_credentials(self, name: str) -> Credentials:
        directory = self.directory / "credentials"
        return Credentials(
            ca_file=self.ca_file,
            certificate_file=directory / f"{name}.crt",
            key_file=directory / f"{name}.key",
        )


def load_network(files: NetworkFiles) -> StoredNetwork | None:
    if not files.network_file.exists():
        return None
    return read_json_file(files.network_file, StoredNetwork, "restore it, or use a new --state")


def load_newest_genesis(files: NetworkFiles) -> NetworkCreated:
    """With the model that a clinic has stored last, if `model replace` has changed it."""
    paths = (files.directory / "credentials").glob(f"*{MODEL_FILE_SUFFIX}")
    return load_genesis(max(paths, key=lambda path: path.stat().st_mtime, default=files.genesis_file))


def store_network(files: NetworkFiles, network: StoredNetwork) -> None:
    replace_file(files.network_file, encode_json_file(network))


def write_vocabulary_override(files: NetworkFiles, settings: ModelSettings) -> Path | None:
    """Return the clinics' `vocabulary` setting, which a change after the genesis record needs."""
    if (
        settings.vocabulary is None
        or settings.vocabulary == load_genesis(files.genesis_file).model.vocabulary
    ):
        return None
    if not settings.vocabulary.is_closed:
        return Path(NO_VOCABULARY)
    replace_file(files.vocabulary_file, "\n".join(settings.vocabulary.additions).encode())
    return files.vocabulary_file


def declare_cluster_columns(options: ClusterOptions) -> tuple[Column, ...]:
    """The clinics' exports resolve a `--text-column` whose name leaves its type or unit open."""
    directories = [clinic.data_directory for clinic in options.clinics if clinic.data_directory]
    text_column = find_text_column(options.text_columns, options.declarations)
    note_format = msgspec.structs.replace(options.note_format, text_columns=(text_column,))
    samples = sample_columns(
        [path for directory in directories for path in list_exports(directory)], note_format
    )
    return declare_columns(options.text_columns, options.declarations, samples)


def create_network(files: NetworkFiles, settings: ModelSettings, options: ClusterOptions) -> StoredNetwork:
    """The network exists only once `store_network` has run; until then a new start replaces these files."""
    authority = create_authority(files.ca_file, files.ca_key_file)
    write_api_token(files.token_file)
    hosts = sorted(options.clinics, key=lambda clinic: (-clinic.link.downlink_mbps, -clinic.link.uplink_mbps))
    hosts = spread_domains(hosts, lambda clinic: clinic.link.domain)
    witnesses = {
        name: authority.issue_credentials(
            name, WITNESS_ROLE, files.get_credentials(name), AUTHORITY_LIFETIME_DAYS
        )
        for name in list_witness_names(count_witnesses([clinic.link.domain for clinic in hosts]))
    }
    write_genesis(files.genesis_file, create_genesis(f"local-{secrets.token_hex(4)}", settings, witnesses))
    witness_hosts = {clinic.name: name for clinic, name in zip(hosts, witnesses, strict=False)}
    return StoredNetwork(settings=settings, witness_hosts=witness_hosts)


def check_resumption(
    files: NetworkFiles, network: StoredNetwork, settings: ModelSettings, options: ClusterOptions
) -> None:
    genesis = load_genesis(files.genesis_file)
    mismatch = None
    if settings.encoding != genesis.encoding:
        mismatch = f"the encoding is {settings.encoding!r}, expected {genesis.encoding!r}"
    elif settings.masking != network.settings.masking:
        mismatch = f"it was created with{'out' * network.settings.masking} --no-masking"
    elif (
        msgspec.structs.replace(settings, vocabulary=network.settings.vocabulary) != network.settings
        or settings.factory
    ):
        # The genesis record of an earlier release lacks the options that were added since.
        spec, compared_names = settings.create_spec(), genesis.model.options.keys() | settings.options
        if not settings.factory:
            model_options = {name: value for name, value in spec.options.items() if name in compared_names}
            spec = msgspec.structs.replace(spec, options=model_options)
        difference = describe_spec_mismatch(genesis.model, spec)
        mismatch = difference and f"the model's {difference}"
    for column in genesis.model.apply_local_units(options.declarations).get_columns():
        if column.local_unit not in ("", column.unit):
            mismatch = (
                f"{column.name!r} is in {column.local_unit!r}, expected {column.format_declaration()!r}"
            )
    if mismatch:
        raise InputError(
            f"cannot resume {options.state_directory}: {mismatch}; omit the option or use a new --state"
        )
    for name in sorted(network.witness_hosts.keys() - {clinic.name for clinic in options.clinics}):
        raise InputError(
            f"cannot resume {options.state_directory}: the clinic {name!r} hosts "
            f"{network.witness_hosts[name]}, but is not in the data directory"
        )
