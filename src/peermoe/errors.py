"""Exceptions shared by all packages."""


class InputError(Exception):
    """Invalid user input or configuration. The command line prints the message without a traceback."""


class RefusalError(Exception):
    """A request was refused. `code` is the stable name used on the wire and in the HTTP API."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class FencedError(Exception):
    """Another coordinator has taken over the ledger, so this one's epoch ends."""
