"""Loads the certificate of a node's HTTPS listener. Both functions raise InputError."""

import ssl

from cryptography import x509

from peermoe.config import ApiTlsConfig
from peermoe.errors import InputError
from peermoe.storage.files import read_file


def create_tls_context(config: ApiTlsConfig) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        # Without a password, OpenSSL would prompt for that of an encrypted key.
        context.load_cert_chain(config.certificate_file, config.key_file, password=b"")
    except OSError as error:
        raise InputError(f"cannot load {config.certificate_file} and {config.key_file}: {error}") from error
    return context


def load_certificate_chain(config: ApiTlsConfig) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(read_file(config.certificate_file))
    except ValueError as error:
        raise InputError(f"cannot load {config.certificate_file}: expected PEM certificates") from error
