"""Revocations in a node's token file and in the ledger, after a restore or beside another command."""

import hashlib
import shutil
from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from peermoe.cli.tokens import _revoke_clinic_token, revoke_token
from peermoe.errors import RefusalError
from peermoe.http_api.confirmed_tokens import ConfirmedTokenStore
from peermoe.http_api.tokens import Scope, Token, TokenSet
from peermoe.ledger.api_tokens import TokenIndex
from peermoe.ledger.records import TokenRevoked
from peermoe.storage.json_files import encode_json_file

SCOPES = frozenset([Scope.ADMIN])


@pytest.fixture
def store(tmp_path):
    (token_file := tmp_path / "token").write_text("secret")
    (tmp_path / "state").mkdir()
    return ConfirmedTokenStore(token_file, tmp_path / "state")


@pytest.fixture
def scoped_file(tmp_path):
    return tmp_path / "token.scoped.json"


def synchronise_tokens(store, index):
    file_set = store.read_importable_set(index.create_set("north"))
    for record in index.list_missing_records(file_set, "north"):
        index.add_record(record)
    assert not index.list_missing_records(file_set, "north")
    store.confirm_tokens(index.create_set("north"))


def test_a_repeated_revocation_covers_a_token_that_only_a_newer_backup_has(store, scoped_file):
    store.create_token("ehr", SCOPES)
    _revoke_clinic_token(store, Mock(), "ehr")
    older_backup = scoped_file.read_bytes()
    rotated = store.create_token("ehr", SCOPES)
    synchronise_tokens(store, index := TokenIndex())
    assert store.find_token(rotated.encode())
    newer_backup = scoped_file.read_bytes()
    scoped_file.write_bytes(older_backup)
    _revoke_clinic_token(store, Mock(), "ehr")
    synchronise_tokens(store, index)
    scoped_file.write_bytes(newer_backup)
    synchronise_tokens(store, index)
    assert store.find_token(rotated.encode()) is None


def test_a_token_that_only_a_backup_has_is_revoked(store, scoped_file, tmp_path):
    kept = store.create_token("kept", SCOPES).encode()
    synchronise_tokens(store, index := TokenIndex())
    unknown = store.create_token("ehr", SCOPES).encode()
    backup = scoped_file.read_bytes()
    _revoke_clinic_token(store, Mock(), "ehr")
    shutil.rmtree(tmp_path / "state")
    (tmp_path / "state").mkdir()
    scoped_file.write_bytes(backup)
    synchronise_tokens(store, index)
    assert (store.find_token(unknown), store.find_token(kept).name) == (None, "kept")


def test_a_token_created_after_a_restore_survives_every_earlier_revocation(store, scoped_file):
    store.create_token("ehr", SCOPES)
    _revoke_clinic_token(store, Mock(), "ehr")
    synchronise_tokens(store, index := TokenIndex())
    # From release 0.2, with the clock ahead.
    index.add_record(TokenRevoked(name="ehr", cutoff_ms=1 << 60, clinic="north"))
    scoped_file.unlink()
    secret = store.create_token("ehr", SCOPES)
    synchronise_tokens(store, index)
    assert store.find_token(secret.encode())


def test_released_tokens_are_revoked_by_their_cutoffs_and_by_any_later_revocation(store, scoped_file):
    names = ("cut", "revoked", "kept")
    tokens = {
        hashlib.sha256(name.encode()).hexdigest(): Token(name, SCOPES, created_at_ms=5) for name in names
    }
    scoped_file.write_bytes(backup := encode_json_file(TokenSet(format_version=1, tokens=tokens)))
    scoped_file.write_bytes(encode_json_file(TokenSet(format_version=1, cutoffs_ms={"cut": 6, "revoked": 5})))
    _revoke_clinic_token(store, Mock(), "revoked")
    synchronise_tokens(store, index := TokenIndex())
    scoped_file.write_bytes(backup)
    synchronise_tokens(store, index)
    assert [name for name in names if store.find_token(name.encode())] == ["kept"]


@pytest.mark.parametrize("loses_state", [True, False])
def test_a_restored_token_needs_the_ledgers_confirmation(store, scoped_file, tmp_path, loses_state):
    leaked, kept = (store.create_token(name, SCOPES).encode() for name in ("leaked", "kept"))
    backup = scoped_file.read_bytes()
    _revoke_clinic_token(store, Mock(), "leaked")
    synchronise_tokens(store, index := TokenIndex())
    scoped_file.write_bytes(backup)
    if loses_state:
        shutil.rmtree(tmp_path / "state")
    assert store.find_token(store.create_token("new", SCOPES).encode())
    for secret in [leaked, kept][: 1 + loses_state]:
        with pytest.raises(RefusalError, match="from a backup"):
            store.find_token(secret)
    synchronise_tokens(store, index)
    assert store.find_token(kept)
    assert store.find_token(leaked) is None


def test_an_unconfirmed_revocation_says_that_a_departed_clinic_must_join_again(store):
    secret = store.create_token("ehr", SCOPES)
    api = Mock(send_request=Mock(side_effect=RefusalError("coordinator_unreachable", "no session")))
    with pytest.raises(RefusalError, match="a new `join`"):
        _revoke_clinic_token(store, api, "ehr")
    assert store.find_token(secret.encode()) is None


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_a_waiting_revocation_keeps_a_replacement_token(store, tmp_path, monkeypatch, is_confirmed):
    secret, replacements = store.create_token("monitor", SCOPES), []

    def send_request(*_):
        ledger_set = store.read_token_set().create_revocation("monitor")
        replacements.append(store.create_token("monitor", SCOPES, ledger_set))
        if not is_confirmed:
            raise RefusalError("coordinator_unreachable", "the coordinator has stopped")

    monkeypatch.setattr("peermoe.cli.tokens._open_store", lambda *_: store)
    monkeypatch.setattr("peermoe.cli.tokens.load_node_config", lambda _: Mock(state_directory=tmp_path))
    monkeypatch.setattr("peermoe.cli.tokens._find_coordinator_api", lambda _: Mock(send_request=send_request))
    with nullcontext() if is_confirmed else pytest.raises(RefusalError):
        revoke_token("monitor", tmp_path / "coordinator.toml")
    synchronise_tokens(store, TokenIndex())
    assert store.find_token(secret.encode()) is None
    assert store.find_token(replacements[0].encode())


def test_a_synchronisation_does_not_replace_an_unmounted_state_directory(store, tmp_path):
    store.create_token("ehr", SCOPES)
    shutil.rmtree(tmp_path / "state")
    synchronise_tokens(store, TokenIndex())
    assert not (tmp_path / "state").exists()
