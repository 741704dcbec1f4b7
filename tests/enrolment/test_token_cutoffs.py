"""Cutoffs in a node's token file, after a restore or beside another command."""

import time
from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from peermoe.cli.tokens import _revoke_clinic_token, revoke_token
from peermoe.errors import RefusalError
from peermoe.http_api.tokens import Scope, Token, TokenSet, TokenStore

HOUR_MS = 3_600_000


def create_store(directory):
    (token_file := directory / "token").write_text("secret")
    return TokenStore(token_file)


def merge_future_cutoff(store, name):
    store.merge_cutoffs({name: time.time_ns() // 10**6 + HOUR_MS})


@pytest.mark.parametrize("offset_ms", [-HOUR_MS, HOUR_MS])
def test_a_repeated_revocation_covers_a_token_that_only_a_newer_backup_has(tmp_path, offset_ms):
    store, rotated_at_ms = create_store(tmp_path), time.time_ns() // 10**6 + offset_ms
    store.merge_cutoffs({"ehr": rotated_at_ms})
    newer_backup = TokenSet(tokens={"digest": Token("ehr", frozenset([Scope.ADMIN]), rotated_at_ms)})
    _revoke_clinic_token(store, Mock(), "ehr")
    assert not store.list_tokens(newer_backup)


def test_a_token_that_a_ledger_cutoff_removes_is_logged_and_can_be_created_again(tmp_path, caplog):
    store = create_store(tmp_path)
    store.create_token("ehr", [Scope.ADMIN])
    merge_future_cutoff(store, "ehr")
    assert "'ehr'" in caplog.text
    secret = store.create_token("ehr", [Scope.ADMIN])
    store.merge_cutoffs(store.read_token_set().cutoffs_ms)
    assert store.find_token(secret.encode())


def test_an_unconfirmed_revocation_says_that_a_departed_clinic_must_join_again(tmp_path):
    store = create_store(tmp_path)
    secret = store.create_token("ehr", [Scope.ADMIN])
    api = Mock(send_request=Mock(side_effect=RefusalError("coordinator_unreachable", "no session")))
    with pytest.raises(RefusalError, match="a new `join`"):
        _revoke_clinic_token(store, api, "ehr")
    assert store.find_token(secret.encode()) is None


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_a_waiting_revocation_keeps_a_replacement_token(tmp_path, monkeypatch, is_confirmed):
    store, replacements = create_store(tmp_path), []
    secret = store.create_token("monitor", [Scope.MONITOR])

    def send_request(*_):
        (ledger_set := store.read_token_set()).revoke_name("monitor")
        replacements.append(store.create_token("monitor", [Scope.MONITOR], ledger_set))
        if not is_confirmed:
            raise RefusalError("coordinator_unreachable", "the coordinator has stopped")

    monkeypatch.setattr("peermoe.cli.tokens._open_store", lambda *_: store)
    monkeypatch.setattr("peermoe.cli.tokens._find_coordinator_api", lambda _: Mock(send_request=send_request))
    with nullcontext() if is_confirmed else pytest.raises(RefusalError):
        revoke_token("monitor", tmp_path / "coordinator.toml")
    assert store.find_token(secret.encode()) is None
    assert store.find_token(replacements[0].encode())
