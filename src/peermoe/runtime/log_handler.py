"""Writes log lines on a thread, so that a stalled reader of the log stops no event loop."""

import contextlib
import logging
import os
import queue
import threading

# A caller waits this long for its line, so that a healthy log is complete even if the process is killed.
_WRITE_TIMEOUT_S = 0.25
_MAX_QUEUED_LINE_COUNT = 10_000


class BackgroundLogHandler(logging.Handler):
    """While the log is stalled, lines are queued without a wait, and beyond a limit dropped and counted."""

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._lines: queue.SimpleQueue[tuple[bytes, threading.Event]] = queue.SimpleQueue()
        self._dropped_count = 0
        # Of the last line.
        self._is_written = threading.Event()
        self._is_written.set()
        threading.Thread(target=self._write_lines, name="log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        if self._lines.qsize() >= _MAX_QUEUED_LINE_COUNT:
            self._dropped_count += 1
            return
        is_stalled = not self._is_written.is_set()
        if self._dropped_count:
            message = f"{self._dropped_count} lines were dropped while the log was stalled"
            self._queue_record(logging.LogRecord(__name__, logging.WARNING, __file__, 0, message, None, None))
            self._dropped_count = 0
        try:
            self._queue_record(record)
        except Exception:
            self.handleError(record)
        if not is_stalled:
            self.flush()

    def flush(self) -> None:
        self._is_written.wait(_WRITE_TIMEOUT_S)

    def _queue_record(self, record: logging.LogRecord) -> None:
        line, self._is_written = f"{self.format(record)}\n".encode(), threading.Event()
        self._lines.put((line, self._is_written))

    def _write_lines(self) -> None:
        while True:
            line, is_written = self._lines.get()
            with contextlib.suppress(OSError):
                while line:
                    line = line[os.write(self._descriptor, line) :]
            is_written.set()
