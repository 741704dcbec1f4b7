import os
import subprocess
import sys

import pytest

SOURCE = "import peermoe.model.registry, huggingface_hub.constants as c; print(c.HF_HUB_ETAG_TIMEOUT)"


@pytest.mark.parametrize(("timeout", "expected"), [("1500000000", 86_400), ("30", 30)])
def test_hub_timeout_is_one_that_epoll_accepts(timeout, expected):
    environment = os.environ | {"HF_HUB_ETAG_TIMEOUT": timeout}
    assert int(subprocess.check_output([sys.executable, "-c", SOURCE], env=environment)) == expected
