"""Prints the command line and the given Python names of the importable release, one element per line.

It runs as a script, so that PYTHONPATH selects the release.
"""

import inspect
import pkgutil
import sys

import typer.main

from peermoe.cli.app import create_app


def iterate_command_elements(name, command):
    yield name
    for parameter in command.params:
        yield from (f"{name} {option}" for option in (*parameter.opts, *parameter.secondary_opts))
    for subcommand_name, subcommand in getattr(command, "commands", {}).items():
        yield from iterate_command_elements(f"{name} {subcommand_name}", subcommand)


def iterate_python_elements(name, value):
    yield name
    if callable(value) and value.__module__.startswith("peermoe."):
        for index, parameter in enumerate(inspect.signature(value).parameters.values()):
            yield f"{name} {parameter.name}"
            if parameter.kind is parameter.POSITIONAL_OR_KEYWORD:
                yield f"{name} {parameter.name} at index {index}"
            if parameter.default is not parameter.empty:
                yield f"{name} {parameter.name} is optional"
    if inspect.isclass(value):
        for member_name, member in inspect.getmembers(value):
            if not member_name.startswith("_"):
                yield from iterate_python_elements(f"{name}.{member_name}", member)


if __name__ == "__main__":
    print(*iterate_command_elements("peermoe", typer.main.get_command(create_app(None))), sep="\n")
    for qualified_name in sys.argv[1:]:
        print(*iterate_python_elements(qualified_name, pkgutil.resolve_name(qualified_name)), sep="\n")
