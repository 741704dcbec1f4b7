"""`peermoe token`: API tokens that permit only some requests."""

import contextlib
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from peermoe.cli.node_api import ConfigOption, NodeApi, create_api, load_node_config
from peermoe.config import ClinicConfig
from peermoe.durations import STALL_S
from peermoe.errors import InputError, RefusalError
from peermoe.http_api.confirmed_tokens import ConfirmedTokenStore
from peermoe.http_api.tokens import Scope, TokenSet, TokenStore
from peermoe.ledger.stored_copy import read_stored_state

app = typer.Typer(help="Manage a node's scoped API tokens. Changes apply at once.", no_args_is_help=True)

TokenFileOption = Annotated[Path | None, typer.Option(help="Or the token file of `peermoe serve`.")]
NameArgument = Annotated[str, typer.Argument(help="The name that the access log shows.")]


def _open_store(config: Path | None, token_file: Path | None) -> TokenStore:
    if config and not token_file:
        if isinstance(node := load_node_config(config), ClinicConfig):
            return ConfirmedTokenStore(node.api.token_file, node.state_directory)
        return TokenStore(node.api.token_file)
    if token_file and not config:
        return TokenStore(token_file)
    raise InputError("name the node with either --config FILE or --token-file FILE")


def _find_coordinator_api(config: Path | None) -> NodeApi | None:
    return api if config and (api := create_api(load_node_config(config))).is_coordinator else None


def _fetch_ledger_tokens(api: NodeApi | None) -> TokenSet | None:
    """Return None unless the node is a coordinator whose ledger runs. A standby names the active one."""
    try:
        return msgspec.json.decode(api.send_request("GET", "/v1/tokens"), type=TokenSet) if api else None
    except RefusalError as error:
        if error.code == "standby":
            raise
        typer.echo(f"This uses only this machine's file, until its coordinator is active: {error}", err=True)
        return None


def _revoke_clinic_token(store: TokenStore, api: NodeApi, name: str) -> None:
    if not ((token_set := store.read_token_set()).has_name(name) or token_set.has_revocation(name)):
        raise InputError(f"this clinic has no token named {name!r}")
    # The ledger may have a token of that name from a newer backup.
    store.add_revocations(token_set.create_revocation(name, is_whole_name=True))
    try:
        api.send_request("POST", "/v1/tokens/imports")
    except RefusalError as error:
        raise RefusalError(
            error.code,
            f"this machine refuses the token {name!r}, but the ledger has not confirmed the revocation, so "
            "an older backup would revive it; the clinic sends it once it is connected, which needs a new "
            f"`join` if it has left or is revoked: {error}",
        ) from error


@app.command("create")
def create_token(
    name: NameArgument,
    scope: Annotated[list[Scope], typer.Option(help="What the token permits. Repeat it for several.")],
    config: ConfigOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Print a new token. It cannot be shown again."""
    store, api = _open_store(config, token_file), _find_coordinator_api(config)
    secret = store.create_token(name, scope, ledger_set := _fetch_ledger_tokens(api))
    if api and ledger_set:
        try:
            api.send_request("POST", "/v1/tokens/imports")
        except RefusalError:
            store.revoke_token(name)
            raise
    elif config and not api:
        # Otherwise the clinic records it within a minute of its next connection.
        with contextlib.suppress(RefusalError):
            create_api(load_node_config(config)).send_request("POST", "/v1/tokens/imports", None, STALL_S)
    typer.echo(secret)


@app.command("list")
def list_tokens(config: ConfigOption = None, token_file: TokenFileOption = None) -> None:
    """Print the name and the scopes of each token."""
    store, ledger_set = _open_store(config, token_file), _fetch_ledger_tokens(_find_coordinator_api(config))
    for token in store.list_tokens(ledger_set):
        typer.echo(f"{token.name}\t{','.join(sorted(token.scopes))}")


@app.command("revoke")
def revoke_token(name: NameArgument, config: ConfigOption = None, token_file: TokenFileOption = None) -> None:
    """Refuse a token from now on."""
    store, api = _open_store(config, token_file), _find_coordinator_api(config)
    if config is None:
        store.revoke_token(name)
        return
    if api is None:
        _revoke_clinic_token(store, create_api(load_node_config(config)), name)
        return
    # The request may wait for a lease, and a token that is created meanwhile must stay valid.
    state = read_stored_state(load_node_config(config).state_directory)
    known = stored = state.api_tokens.create_set() if state else TokenSet()
    with contextlib.suppress(InputError):
        known = stored.merge_set(store.read_token_set())
    try:
        api.send_request("POST", "/v1/tokens/revocations", {"name": name})
    except RefusalError as error:
        if error.code == "not_found":
            raise InputError(str(error)) from error
        # A standby's file may wait for months, and must not revoke the tokens that follow.
        is_whole_name = error.code != "standby" and not stored.has_name(name)
        with contextlib.suppress(InputError):
            store.add_revocations(known.create_revocation(name, is_whole_name=is_whole_name))
        raise RefusalError(error.code, f"the ledger has not confirmed the revocation: {error}") from error
    with contextlib.suppress(InputError):
        store.add_revocations(known.create_revocation(name))
