"""The `peermoe` command."""

import gc
import os
import sys

# Nodes are forked and run by the hundred, and their matrices are small: thread pools would only cost.
_THREAD_COUNT_VARIABLES = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS")


def main() -> None:
    # The libraries read these when they load, so the imports come afterwards.
    os.environ.update(dict.fromkeys(_THREAD_COUNT_VARIABLES, "1"))
    # Modules live as long as the process, so tracing them during the imports and at exit only costs time.
    gc.disable()
    from peermoe.cli.app import create_app
    from peermoe.runtime.exit_codes import run_for_exit_code

    app = create_app(sys.argv[1] if len(sys.argv) > 1 else None)
    gc.freeze()
    gc.enable()
    sys.exit(run_for_exit_code(lambda: app(prog_name="peermoe")))


if __name__ == "__main__":
    main()
