"""A second event loop, for work that must not queue behind the node's."""

import asyncio
import threading
from collections.abc import Coroutine
from typing import Any, TypeVar

import uvloop

T = TypeVar("T")


def start_loop_thread(name: str) -> asyncio.AbstractEventLoop:
    """Return a loop that runs until its `stop` is called."""
    loop = uvloop.new_event_loop()

    def run_loop() -> None:
        try:
            loop.run_forever()
        finally:
            loop.close()

    threading.Thread(target=run_loop, name=name, daemon=True).start()
    return loop


async def run_on_loop(loop: asyncio.AbstractEventLoop, coroutine: Coroutine[Any, Any, T]) -> T:
    """Cancelling the caller cancels `coroutine`."""
    if loop is asyncio.get_running_loop():
        return await coroutine
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, loop))
