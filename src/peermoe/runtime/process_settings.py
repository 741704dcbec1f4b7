"""Process-wide settings that nodes, launchers and the link emulator share."""

import asyncio
import resource
import signal
from collections.abc import Callable


def raise_descriptor_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def set_stop_handler(handler: Callable[[], object]) -> None:
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, handler)
