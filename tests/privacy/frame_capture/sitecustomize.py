"""With this directory on PYTHONPATH, every frame that a node sends is also appended to a file, before TLS."""

import os
from pathlib import Path

from peermoe.transport.stream import TlsStream

_write_data = TlsStream.write_data


def write_and_capture_data(stream, data):
    with Path(os.environ["FRAME_CAPTURE_DIRECTORY"], f"{os.getpid()}.frames").open("ab") as file:
        file.write(data)
    _write_data(stream, data)


TlsStream.write_data = write_and_capture_data
