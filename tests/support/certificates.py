"""Self-signed certificates for a node's HTTPS listener."""

import datetime
import ipaddress

from cryptography import x509
from cryptography.hazmat.primitives import hashes

from peermoe.enrolment import authority


def write_server_certificate(directory, valid_days=(-1, 1)):
    """`valid_days` is the start and the end of the validity, relative to now."""
    key, name = authority.generate_key(), x509.Name.from_rfc4514_string("CN=clinic")
    validity = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(days) for days in valid_days)
    address = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
    (directory / "api.key").unlink(missing_ok=True)
    authority.write_key(directory / "api.key", key)
    certificate = builder.add_extension(address, critical=False).sign(key, hashes.SHA256())
    authority.write_certificate(directory / "api.crt", certificate)
    return directory / "api.crt"


def append_tls_table(config_file, address):
    with config_file.open("a") as file:
        file.write(f'[api.tls]\nlisten_address="{address}"\ncertificate_file="api.crt"\nkey_file="api.key"\n')
