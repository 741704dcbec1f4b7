"""The network's certificate authority. Certificates are minimal, because handshakes count as server bytes."""

import hashlib
import re
import secrets
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Final

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import PublicKeyTypes
from cryptography.x509.oid import NameOID

from peermoe.config import Credentials
from peermoe.errors import InputError
from peermoe.storage.files import read_file, replace_file

PrivateKey = ec.EllipticCurvePrivateKey

AUTHORITY_LIFETIME_DAYS: Final = 7300
# The authority is valid from this long before its creation, for peers whose clocks are behind.
BACKDATING: Final = timedelta(days=1)
COORDINATOR_NAME: Final = "coordinator"

# A serial number is the Unix time of issue, followed by this many random bits.
_RANDOM_SERIAL_BITS: Final = 64
_MAX_NAME_BYTES: Final = 64  # The limit of an X.509 common name.
_RESERVED_NAME_PATTERN: Final = re.compile(r"coordinator|server|witness-\d+")


def check_clinic_name(name: str) -> None:
    """A name is also a directory name, a fault target, a spreadsheet cell and part of a contribution id."""
    is_valid = name.isprintable() and 0 < len(name.encode()) <= _MAX_NAME_BYTES
    if not is_valid or not name[0].isalnum() or ":" in name or "/" in name:
        raise InputError(
            f"invalid clinic name {name[:100]!r}; expected 1 to {_MAX_NAME_BYTES} bytes of printable "
            "characters that start with a letter or digit, without ':' or '/'"
        )
    if _RESERVED_NAME_PATTERN.fullmatch(name):
        raise InputError(f"the clinic name {name!r} is reserved; choose another")


def generate_key() -> PrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def compute_fingerprint(key: PublicKeyTypes) -> str:
    encoded = key.public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)
    return hashlib.sha256(encoded).hexdigest()[:32]


def encode_key(key: PrivateKey) -> bytes:
    encoding, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    return key.private_bytes(encoding, key_format, serialization.NoEncryption())


def write_key(path: Path, key: PrivateKey) -> None:
    replace_file(path, encode_key(key))


def load_key(path: Path) -> PrivateKey:
    try:
        key = serialization.load_pem_private_key(read_file(path), None)
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise InputError(f"{path} is not an unencrypted PEM private key") from error
    if not isinstance(key, PrivateKey):
        raise InputError(f"{path} is not a P-256 key")
    return key


def encode_certificate(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def write_certificate(path: Path, certificate: x509.Certificate) -> None:
    replace_file(path, encode_certificate(certificate), 0o644)


def load_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(read_file(path))
    except (ValueError, x509.InvalidVersion) as error:
        raise InputError(f"{path} is not a PEM certificate") from error


def verify_certificate(path: Path, ca_file: Path) -> x509.Certificate:
    """Check the signatures of both files. TLS checks only the peer's, and its alert names no file."""
    issuer = load_certificate(ca_file)
    for file in (ca_file, path):
        try:
            (certificate := load_certificate(file)).verify_directly_issued_by(issuer)
        except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm) as error:
            raise InputError(
                f"{file} is damaged, or was not issued by {ca_file}; restore it, or join again"
            ) from error
    return certificate


def get_issue_time(certificate: x509.Certificate) -> float:
    # Release 0.1.0 issued only the random bits, and backdated each certificate.
    return (
        certificate.serial_number >> _RANDOM_SERIAL_BITS
        or (certificate.not_valid_before_utc + BACKDATING).timestamp()
    )


def compute_renewal_time(certificate: x509.Certificate) -> float:
    """Return the Unix time at which half of the lifetime has passed. The other half covers outages."""
    return (get_issue_time(certificate) + certificate.not_valid_after_utc.timestamp()) / 2


def create_signing_request(key: PrivateKey) -> bytes:
    """The request only proves possession of `key`; the authority chooses the subject."""
    request = x509.CertificateSigningRequestBuilder(x509.Name([])).sign(key, hashes.SHA256())
    return request.public_bytes(serialization.Encoding.DER)


def verify_signing_request(encoded: bytes) -> ec.EllipticCurvePublicKey:
    """Raises ValueError unless `encoded` is signed by its own P-256 key."""
    try:
        request = x509.load_der_x509_csr(encoded)
        key, is_signed = request.public_key(), request.is_signature_valid
    except (UnsupportedAlgorithm, x509.InvalidVersion) as error:
        raise ValueError(str(error)) from error
    if not (is_signed and isinstance(key, ec.EllipticCurvePublicKey) and key.curve.name == ec.SECP256R1.name):
        raise ValueError("the request is not signed by a P-256 key")
    return key


def _start_certificate(
    subject: x509.Name, issuer: x509.Certificate | None, key: ec.EllipticCurvePublicKey, lifetime_days: float
) -> x509.CertificateBuilder:
    """Validity starts with that of `issuer`, so a clock that is ahead cannot postdate a certificate."""
    now = datetime.now(UTC)
    return x509.CertificateBuilder(
        issuer_name=issuer.subject if issuer else subject,
        subject_name=subject,
        public_key=key,
        serial_number=int(now.timestamp()) << _RANDOM_SERIAL_BITS | secrets.randbits(_RANDOM_SERIAL_BITS),
        not_valid_before=min(issuer.not_valid_before_utc, now) if issuer else now - BACKDATING,
        not_valid_after=now + timedelta(days=lifetime_days),
    )


@dataclass(frozen=True)
class Authority:
    certificate: x509.Certificate
    key: PrivateKey

    def issue_certificate(
        self, name: str, role: str, key: ec.EllipticCurvePublicKey, lifetime_days: float
    ) -> x509.Certificate:
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.COMMON_NAME, name),
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role),
                x509.NameAttribute(NameOID.SERIAL_NUMBER, compute_fingerprint(key)),
            ]
        )
        builder = _start_certificate(subject, self.certificate, key, lifetime_days)
        return builder.sign(self.key, hashes.SHA256())

    def issue_credentials(self, name: str, role: str, credentials: Credentials, lifetime_days: float) -> str:
        """Write a new key and then its certificate. Return the key's fingerprint."""
        key = generate_key()
        write_key(credentials.key_file, key)
        certificate = self.issue_certificate(name, role, key.public_key(), lifetime_days)
        write_certificate(credentials.certificate_file, certificate)
        return compute_fingerprint(key.public_key())


def create_authority(ca_file: Path, ca_key_file: Path) -> Authority:
    key = generate_key()
    name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "peermoe")])
    builder = _start_certificate(name, None, key.public_key(), AUTHORITY_LIFETIME_DAYS)
    builder = builder.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
    authority = Authority(builder.sign(key, hashes.SHA256()), key)
    write_key(ca_key_file, key)
    write_certificate(ca_file, authority.certificate)
    return authority


def load_authority(ca_file: Path, ca_key_file: Path) -> Authority:
    authority = Authority(verify_certificate(ca_file, ca_file), load_key(ca_key_file))
    if authority.certificate.public_key() != authority.key.public_key():
        raise InputError(f"{ca_key_file} is not the key of the certificate authority {ca_file}")
    return authority
