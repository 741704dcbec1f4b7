"""Mutual TLS 1.3. The certificate's subject is the node's identity; host names play no part."""

import re
import ssl
from pathlib import Path
from typing import Any, NamedTuple

from cryptography import x509
from cryptography.x509.oid import NameOID

from peermoe.errors import InputError

COORDINATOR_ROLE = "coordinator"
CLINIC_ROLE = "clinic"
WITNESS_ROLE = "witness"
# The ALPN name with which a client selects enrolment at a coordinator. Nodes do not offer it.
HTTP_PROTOCOL = "http/1.1"
# A clinic offers this name, which no server selects. A coordinator passes such a client to a front end.
# It is searched in the whole ClientHello, so it has a character that no server name can have.
CLINIC_PROTOCOL = "peermoe/clinic"
# A client also offers this prefix and the start of its key as an ALPN name, which no server selects. Before
# the handshake, nothing else distinguishes the clients behind one address.
KEY_HINT_PATTERN = re.compile(rb"key-[0-9a-f]{4}")
# A new process offers the seconds in which it will have earned the tokens of this handshake.
WAIT_HINT_FORMAT, WAIT_HINT_PATTERN = "wait-{}s", re.compile(rb"wait-(\d{1,6})s")


class Identity(NamedTuple):
    """The subject's common name, organisational unit, and serial number (the key's fingerprint)."""

    name: str
    role: str
    key: str


def format_key_hint(key: str) -> str:
    return f"key-{key[:4]}"


def create_context(
    ca_file: Path, certificate_file: Path, key_file: Path, *, is_server: bool, hint: str = ""
) -> ssl.SSLContext:
    """A client offers `hint` instead of the start of its key."""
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
    try:
        context.load_verify_locations(ca_file)
        context.load_cert_chain(certificate_file, key_file)
    except OSError as error:
        raise InputError(f"cannot load {certificate_file}, {key_file} and {ca_file}: {error}") from error
    identity = load_identity(certificate_file)
    if not is_server:
        names = [CLINIC_PROTOCOL] if identity.role == CLINIC_ROLE else []
        context.set_alpn_protocols([hint or format_key_hint(identity.key), *names])
    elif identity.role == COORDINATOR_ROLE:
        # A clinic has no certificate when it joins. `Endpoint` gives such a client only HTTP.
        context.verify_mode = ssl.CERT_OPTIONAL
        context.set_alpn_protocols([HTTP_PROTOCOL])
    return context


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
