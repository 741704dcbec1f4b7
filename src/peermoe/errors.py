"""Exceptions shared by all packages."""

import contextlib
import logging
import traceback
from collections.abc import Iterator

logger = logging.getLogger(__name__)


class InputError(Exception):
    """Invalid user input or configuration. The command line prints the message without a traceback."""


class RefusalError(Exception):
    """A request was refused. `code` is the stable name used on the wire and in the HTTP API."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class FencedError(Exception):
    """Another coordinator has taken over the ledger, so this one's epoch ends."""


def log_redacted_error(subject: str, error: Exception) -> str:
    """Log the type and the frames, and return a message. `error`'s own text may hold a note."""
    message = f"{subject} raised {type(error).__name__}"
    logger.error("%s\n%s", message, "".join(traceback.format_tb(error.__traceback__)))
    return message


@contextlib.contextmanager
def convert_input_errors(source: object) -> Iterator[None]:
    """Raises only InputError, so that no input can end the process."""
    try:
        yield
    except InputError:
        raise
    except Exception as error:
        raise InputError(log_redacted_error(f"reading {source}", error)) from None
