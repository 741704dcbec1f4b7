"""`peermoe clinic`: one clinic process, as deployed."""

from pathlib import Path
from typing import Annotated

import typer

from peermoe.clinic.main import run_clinic
from peermoe.runtime.exit_codes import run_and_exit

app = typer.Typer(help="Run one clinic node.", no_args_is_help=True)


@app.command("run")
def start_clinic(
    config: Annotated[Path, typer.Option(help="The node's TOML configuration.")],
    api_port: Annotated[
        int | None,
        typer.Option(
            min=1, max=65535, help="Serve the API only here, while `serve` has the configured ports."
        ),
    ] = None,
) -> None:
    """Run until SIGTERM or SIGINT, and log JSON lines to stderr."""
    run_and_exit(lambda: run_clinic(config, api_port))
