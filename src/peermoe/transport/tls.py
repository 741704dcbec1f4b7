"""Mutual TLS 1.3. The certificate's subject is the node's identity; host names play no part."""

import ssl
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from cryptography import x509
from cryptography.x509.oid import NameOID

from peermoe.errors import InputError

COORDINATOR_ROLE = "coordinator"
CLINIC_ROLE = "clinic"
WITNESS_ROLE = "witness"
# The ALPN name with which a client selects enrolment at a coordinator. Nodes offer none.
HTTP_PROTOCOL = "http/1.1"

# OpenSSL's reasons at the client and at the server.
_POSTPONEMENT_REASONS = ("TLSV1_ALERT_ACCESS_DENIED", "CALLBACK_FAILED")


class Identity(NamedTuple):
    """The subject's common name, organisational unit, and serial number (the key's fingerprint)."""

    name: str
    role: str
    key: str


def create_context(
    ca_file: Path,
    certificate_file: Path,
    key_file: Path,
    *,
    is_server: bool,
    postpones_early: bool = False,
    is_standby: bool = False,
) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    # The certificates' own curve: a host that prefers P-384 triples the cost of a handshake. From OpenSSL 3.5
    # on, the default is a post-quantum hybrid, which is worth keeping.
    if ssl.OPENSSL_VERSION_INFO < (3, 5):
        context.set_ecdh_curve("prime256v1")
    if is_server:
        # Sessions are never resumed, so tickets would only cost bytes.
        context.num_tickets = 0
        if postpones_early or is_standby:
            context.sni_callback = partial(_postpone_handshake, postpones_early, is_standby)
    try:
        context.load_verify_locations(ca_file)
        context.load_cert_chain(certificate_file, key_file)
    except OSError as error:
        raise InputError(f"cannot load {certificate_file}, {key_file} and {ca_file}: {error}") from error
    if is_server and load_identity(certificate_file).role == COORDINATOR_ROLE:
        # A clinic has no certificate when it joins. `Endpoint` gives such a client only HTTP.
        context.verify_mode = ssl.CERT_OPTIONAL
        context.set_alpn_protocols([HTTP_PROTOCOL])
    return context


def format_early_server_name(host: str) -> str:
    """An upper-case server name marks an early handshake. A proxy still sees the host that was dialled."""
    return host.upper() if host.upper().isupper() and ":" not in host else COORDINATOR_ROLE.upper()


def format_search_server_name(host: str) -> str:
    """A lower-case server name asks a standby to end the handshake. Other dials send no name."""
    return format_early_server_name(host).lower()


def _postpone_handshake(
    postpones_early: bool, is_standby: bool, _: object, server_name: str | None, __: object
) -> int | None:
    is_postponed = server_name and (postpones_early if server_name.isupper() else is_standby)
    return ssl.ALERT_DESCRIPTION_ACCESS_DENIED if is_postponed else None


def is_postponement(error: BaseException | None) -> bool:
    return isinstance(error, ssl.SSLError) and any(reason in str(error) for reason in _POSTPONEMENT_REASONS)


def parse_peer_identity(certificate: dict[str, Any]) -> Identity:
    """`certificate` is the verified result of `SSLObject.getpeercert`."""
    subject = dict(attribute for name in certificate["subject"] for attribute in name)
    return Identity(
        *(subject.get(key, "") for key in ("commonName", "organizationalUnitName", "serialNumber"))
    )


def load_identity(certificate_file: Path) -> Identity:
    try:
        subject = x509.load_pem_x509_certificate(certificate_file.read_bytes()).subject
        oids = (NameOID.COMMON_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.SERIAL_NUMBER)
        return Identity(*(str(subject.get_attributes_for_oid(oid)[0].value) for oid in oids))
    except (OSError, ValueError, IndexError) as error:
        raise InputError(f"{certificate_file} is not a peermoe node certificate: {error}") from error
