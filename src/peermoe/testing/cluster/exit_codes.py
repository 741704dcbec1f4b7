"""Maps expected errors to one message and an exit code, for commands and forked nodes alike."""

import sys
from collections.abc import Callable
from typing import Final

from peermoe.errors import FencedError, InputError, RefusalError

REFUSED_EXIT_CODE: Final = 1
INPUT_ERROR_EXIT_CODE: Final = 2
FENCED_EXIT_CODE: Final = 3


def run_for_exit_code(function: Callable[[], object]) -> int:
    try:
        function()
    except InputError as error:
        message, exit_code = str(error), INPUT_ERROR_EXIT_CODE
    except RefusalError as error:
        message, exit_code = f"{error} ({error.code})", REFUSED_EXIT_CODE
    except FencedError as error:
        message, exit_code = str(error), FENCED_EXIT_CODE
    else:
        return 0
    print(f"Error: {message}", file=sys.stderr, flush=True)
    return exit_code
