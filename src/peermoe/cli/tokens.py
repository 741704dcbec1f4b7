"""`peermoe token`: API tokens that permit only some requests."""

from pathlib import Path
from typing import Annotated

import typer

from peermoe.cli.node_api import ConfigOption, load_node_config
from peermoe.errors import InputError
from peermoe.http_api.tokens import Scope, TokenStore

app = typer.Typer(help="Manage a node's scoped API tokens. Changes apply at once.", no_args_is_help=True)

TokenFileOption = Annotated[Path | None, typer.Option(help="Or the token file of `peermoe serve`.")]
NameArgument = Annotated[str, typer.Argument(help="The name that the access log shows.")]


def _open_store(config: Path | None, token_file: Path | None) -> TokenStore:
    if config and not token_file:
        return TokenStore(load_node_config(config).api.token_file)
    if token_file and not config:
        return TokenStore(token_file)
    raise InputError("name the node with either --config FILE or --token-file FILE")


@app.command("create")
def create_token(
    name: NameArgument,
    scope: Annotated[list[Scope], typer.Option(help="What the token permits. Repeat it for several.")],
    config: ConfigOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Print a new token. It cannot be shown again."""
    typer.echo(_open_store(config, token_file).create_token(name, scope))


@app.command("list")
def list_tokens(config: ConfigOption = None, token_file: TokenFileOption = None) -> None:
    """Print the name and the scopes of each token."""
    for token in _open_store(config, token_file).list_tokens():
        typer.echo(f"{token.name}\t{','.join(sorted(token.scopes))}")


@app.command("revoke")
def revoke_token(name: NameArgument, config: ConfigOption = None, token_file: TokenFileOption = None) -> None:
    """Refuse a token from now on."""
    _open_store(config, token_file).revoke_token(name)
