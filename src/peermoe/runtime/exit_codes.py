"""Maps expected errors to one message and an exit code, for commands and forked nodes alike."""

import os
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from typing import Final, NoReturn

from peermoe.errors import InputError, RefusalError

REFUSED_EXIT_CODE: Final = 1
INPUT_ERROR_EXIT_CODE: Final = 2


def run_for_exit_code(function: Callable[[], object]) -> int:
    try:
        function()
    except InputError as error:
        message, exit_code = str(error), INPUT_ERROR_EXIT_CODE
    except RefusalError as error:
        message, exit_code = f"{error} ({error.code})", REFUSED_EXIT_CODE
    else:
        return 0
    print(f"Error: {message}", file=sys.stderr, flush=True)
    return exit_code


def run_and_exit(function: Callable[[], object]) -> NoReturn:
    """End the process without Python's shutdown sequence.

    That would join a thread that hangs in a trainer or on a disk, and in a forked process it would run
    the parent's exit handlers. A node's files are consistent at every instant.
    """
    exit_code = 1
    try:
        exit_code = run_for_exit_code(function)
    except BaseException:
        traceback.print_exc()
    finally:
        for stream in (sys.stdout, sys.stderr):
            with suppress(OSError):
                stream.flush()
        os._exit(exit_code)
