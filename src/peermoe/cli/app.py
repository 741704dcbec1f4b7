"""Assembles the command line. Only the invoked command's module is imported."""

import pkgutil
import sys
from importlib.metadata import version
from itertools import pairwise
from typing import Annotated, Any, Final

import typer
from typer.core import TyperGroup

# command name -> "module:attribute", which is a function or a Typer group
_COMMANDS: Final = {
    "demo": "peermoe.cli.demo:run_demo",
    "data": "peermoe.cli.data:app",
    "cluster": "peermoe.cli.cluster:app",
    "benchmark": "peermoe.cli.benchmark:app",
    "init": "peermoe.cli.enrolment:create_network",
    "invite": "peermoe.cli.enrolment:invite_clinics",
    "join": "peermoe.cli.enrolment:join_as_clinic",
    "status": "peermoe.cli.operation:show_status",
    "doctor": "peermoe.cli.doctor:diagnose_node",
    "predict": "peermoe.cli.prediction:predict_notes",
    "evaluate": "peermoe.cli.evaluation:evaluate_model",
    "export": "peermoe.cli.prediction:export_model",
    "serve": "peermoe.cli.serve:serve_model",
    "pause": "peermoe.cli.release:pause_training",
    "resume": "peermoe.cli.release:resume_training",
    "round": "peermoe.cli.rounds:app",
    "release": "peermoe.cli.release:manage_releases",
    "promote": "peermoe.cli.approval:promote_release",
    "model": "peermoe.cli.model:app",
    "token": "peermoe.cli.tokens:app",
    "rollback": "peermoe.cli.release:roll_back_model",
    "revoke": "peermoe.cli.revocation:revoke_nodes",
    "rotate-key": "peermoe.cli.key_rotation:rotate_key",
    "domain": "peermoe.cli.domains:app",
    "accept-loss": "peermoe.cli.operation:accept_loss",
    "leave": "peermoe.cli.operation:leave_network",
    "coordinator": "peermoe.cli.coordinator:app",
    "clinic": "peermoe.cli.clinic:app",
    "check": "peermoe.cli.check:check_promises",
    "audit": "peermoe.cli.audit:audit_ledger",
}


class _RootGroup(TyperGroup):
    def invoke(self, ctx: Any) -> Any:
        """Add the refused value to Typer's own messages, which name only the option."""
        try:
            return super().invoke(ctx)
        except typer.BadParameter as error:
            for argument, following in pairwise([*sys.argv, ""]):
                option, _, value = argument.partition("=")
                if error.param and option in error.param.opts and (value or following) not in error.message:
                    error.message += f" (got {value or following!r})"
            raise


def _print_version(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"peermoe {version('peermoe')}")
        raise typer.Exit


def _accept_global_options(
    _: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    """Federated mixture-of-experts training in which experts merge between peers."""


def create_app(invoked_command: str | None) -> typer.Typer:
    app = typer.Typer(
        cls=_RootGroup,
        callback=_accept_global_options,
        no_args_is_help=True,
        add_completion=False,
        rich_markup_mode=None,
        # Typer's tracebacks can show local variables, which may hold notes or keys.
        pretty_exceptions_enable=False,
    )
    for name in [invoked_command] if invoked_command in _COMMANDS else _COMMANDS:
        command = pkgutil.resolve_name(_COMMANDS[name])
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name)
        else:
            app.command(name)(command)
    return app
