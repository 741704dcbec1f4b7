"""With this directory on PYTHONPATH, every frame that a node sends is also appended to a file, before TLS."""

import os
from pathlib import Path

from peermoe.transport.connection import Connection

_write_frame = Connection._write_frame


def write_and_capture_frame(connection, header, body):
    with Path(os.environ["FRAME_CAPTURE_DIRECTORY"], f"{os.getpid()}.frames").open("ab") as file:
        file.write(header + body)
    _write_frame(connection, header, body)


Connection._write_frame = write_and_capture_frame
