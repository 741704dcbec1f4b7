"""Configures the model hub's client, which reads the environment when it is imported."""

import os
from typing import Final

_TIMEOUT_VARIABLE: Final = "HF_HUB_ETAG_TIMEOUT"
# huggingface-hub 2 passes the timeout to epoll, which raises OverflowError above 24 days.
_MAX_TIMEOUT_S: Final = 86_400


def configure_hub_client() -> None:
    # The client reports to its vendor by default.
    os.environ["HF_HUB_DISABLE_TELEMETRY"] = "1"
    if (timeout := os.environ.get(_TIMEOUT_VARIABLE, "")).isdecimal():
        os.environ[_TIMEOUT_VARIABLE] = str(min(int(timeout), _MAX_TIMEOUT_S))
