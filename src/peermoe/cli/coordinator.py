"""`peermoe coordinator`: one coordinator process, as deployed."""

from pathlib import Path
from typing import Annotated

import typer

from peermoe.coordinator.main import run_coordinator
from peermoe.runtime.exit_codes import run_and_exit

app = typer.Typer(help="Run one coordinator node.", no_args_is_help=True)


@app.command("run")
def start_coordinator(config: Annotated[Path, typer.Option(help="The node's TOML configuration.")]) -> None:
    """Run until SIGTERM or SIGINT, and log JSON lines to stderr."""
    run_and_exit(lambda: run_coordinator(config))
