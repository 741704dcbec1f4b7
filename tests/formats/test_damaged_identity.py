"""Every byte of the small files that tests/faults/test_damaged_files.py damages at one offset."""

import json
from pathlib import Path

import pytest

from peermoe.cli.node_api import read_api_token
from peermoe.config import Credentials
from peermoe.enrolment.authority import create_authority, load_authority, verify_certificate
from peermoe.enrolment.founding import write_api_token
from peermoe.enrolment.genesis import write_genesis
from peermoe.errors import InputError
from peermoe.http_api.tokens import Scope, TokenStore
from peermoe.ledger.records import load_genesis
from tests.support.damage import flip_bit

pytestmark = pytest.mark.filterwarnings("ignore:Parsed a serial number")


def list_accepted_values(path, read_value):
    """Flip one bit at a time. Each refusal must be an InputError that names the file."""
    values = []
    for offset in range(path.stat().st_size):
        for bit_index in {0, offset % 8}:
            flip_bit(path, offset, bit_index)
            try:
                values.append(read_value())
            except InputError as error:
                if path.name not in str(error):
                    raise
            flip_bit(path, offset, bit_index)
    return values


def check_value_never_changes(path, read_value):
    expected = read_value()
    assert [value for value in list_accepted_values(path, read_value) if value != expected] == []


def test_genesis_file_may_be_reformatted_but_not_changed(tmp_path):
    genesis = load_genesis(Path(__file__).parent / "version_1" / "genesis.json")
    write_genesis(path := tmp_path / "genesis.json", genesis)
    check_value_never_changes(path, lambda: load_genesis(path))
    path.write_text(json.dumps(json.loads(path.read_text()), indent=8, sort_keys=True), newline="\r\n")
    assert load_genesis(path) == genesis


def test_damaged_token_files_grant_nothing_new_and_fit_a_header(tmp_path):
    write_api_token(path := tmp_path / "api.token")
    (store := TokenStore(path)).create_token("reader", [Scope.PREDICT])
    check_value_never_changes(tmp_path / "api.token.scoped.json", store.list_tokens)
    assert all(token.isascii() for token in list_accepted_values(path, lambda: read_api_token(path)))


@pytest.mark.parametrize("name", ["ca.crt", "ca.key"])
def test_damaged_authority_issues_no_certificate(tmp_path, name):
    def read_authority():
        authority = load_authority(tmp_path / "ca.crt", tmp_path / "ca.key")
        return authority.certificate.tbs_certificate_bytes, authority.key.private_numbers()

    create_authority(tmp_path / "ca.crt", tmp_path / "ca.key")
    check_value_never_changes(tmp_path / name, read_authority)


def test_damaged_certificate_gives_no_other_identity(tmp_path):
    credentials = Credentials(
        ca_file=tmp_path / "ca.crt", certificate_file=tmp_path / "a.crt", key_file=tmp_path / "a.key"
    )
    create_authority(credentials.ca_file, tmp_path / "ca.key").issue_credentials(
        "a", "clinic", credentials, 1
    )
    check_value_never_changes(
        credentials.certificate_file,
        lambda: verify_certificate(credentials.certificate_file, credentials.ca_file).tbs_certificate_bytes,
    )
