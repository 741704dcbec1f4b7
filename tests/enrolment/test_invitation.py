import time

import pytest
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from hypothesis import given, settings
from hypothesis import strategies as st

from peermoe.enrolment.authority import (
    check_clinic_name,
    compute_fingerprint,
    compute_renewal_time,
    create_authority,
    create_signing_request,
    generate_key,
    verify_signing_request,
    write_certificate,
)
from peermoe.enrolment.invitation import create_invitation, decode_token, encode_token, verify_token
from peermoe.errors import InputError, RefusalError
from peermoe.transport.tls import load_identity


@pytest.fixture(scope="module")
def authority(tmp_path_factory):
    directory = tmp_path_factory.mktemp("authority")
    return create_authority(directory / "ca.crt", directory / "ca.key")


@pytest.fixture(scope="module")
def token(authority):
    return encode_token(
        authority, create_invitation(authority, "Hôpital Nord", None, 3600, ["127.0.0.1:7401"])
    )


def test_a_certificate_names_its_node_and_is_renewed_at_half_life(authority, tmp_path):
    key = generate_key().public_key()
    certificate = authority.issue_certificate("Hôpital Nord", "clinic", key, 90)
    write_certificate(tmp_path / "node.crt", certificate)
    assert load_identity(tmp_path / "node.crt") == ("Hôpital Nord", "clinic", compute_fingerprint(key))
    assert time.time() - certificate.not_valid_before_utc.timestamp() == pytest.approx(86400, abs=60)
    assert compute_renewal_time(certificate) - time.time() == pytest.approx(45 * 86400, abs=60)


def test_a_token_survives_line_wrapping(authority, token):
    wrapped = f" {token[:70]}\r\n{token[70:]}\n"
    assert verify_token(authority, wrapped, time.time()).clinic == "Hôpital Nord"


@pytest.mark.parametrize("template", ["\ufeff{}\r\n", '"{}"', "Hôpital Nord,,2030-01-01 00:00 UTC,{}\n"])
def test_a_token_is_read_as_it_is_saved_or_pasted(authority, token, template):
    assert verify_token(authority, template.format(token), time.time()) == decode_token(token)
    with pytest.raises(RefusalError, match="found 2"):
        decode_token(2 * template.format(token))


def test_an_expired_or_foreign_token_is_refused(authority, token, tmp_path):
    with pytest.raises(RefusalError, match="expired at"):
        verify_token(authority, token, time.time() + 3601)
    with pytest.raises(RefusalError, match="another network"):
        verify_token(create_authority(tmp_path / "ca.crt", tmp_path / "ca.key"), token, time.time())


@settings(derandomize=True, deadline=None)
@given(st.integers(0, 400), st.text(max_size=3), st.integers(0, 600))
def test_an_edited_token_is_refused_or_unchanged_in_meaning(authority, token, index, inserted, removed_count):
    try:
        invitation = verify_token(
            authority, token[:index] + inserted + token[index + removed_count :], time.time()
        )
    except RefusalError as error:
        assert error.code == "invalid_invitation"
    else:
        assert invitation == decode_token(token)


def test_a_signing_request_proves_possession():
    key = generate_key()
    request = create_signing_request(key)
    assert verify_signing_request(request) == key.public_key()
    own_point, other_point = (
        item.public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)
        for item in (key, generate_key())
    )
    with pytest.raises(ValueError, match="not signed"):
        verify_signing_request(request.replace(own_point, other_point))
    for length in range(len(request)):
        with pytest.raises(ValueError):
            verify_signing_request(request[:length])


@pytest.mark.parametrize("name", ["", "a:b", "../a", "=1+1", "a\nb", "é" * 33, "server", "witness-2"])
def test_an_unusable_clinic_name_is_refused(name):
    with pytest.raises(InputError, match="clinic name"):
        check_clinic_name(name)
