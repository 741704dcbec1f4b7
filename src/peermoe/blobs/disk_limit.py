"""The smallest `disk_limit_mb` with which a clinic can take part in a round."""

import math

from peermoe.blobs.update_codec import UpdateCodec
from peermoe.config import ClinicConfig
from peermoe.errors import InputError


def compute_min_limit_mb(codec: UpdateCodec, is_inbound: bool) -> float:
    """Every clinic stores its contribution. An inbound one also needs room for a head and its merge."""
    return (
        math.ceil((codec.typical_size + is_inbound * (codec.layout.file_size + codec.merge_size)) / 1e3) / 1e3
    )


def check_disk_limit(config: ClinicConfig, codec: UpdateCodec) -> None:
    min_mb = compute_min_limit_mb(codec, bool(config.listen_address))
    if config.disk_limit_mb is not None and config.disk_limit_mb < min_mb:
        raise InputError(
            f"disk_limit_mb is {config.disk_limit_mb:g}, but this clinic's part in one merge takes "
            f"{min_mb:g}; raise or remove the limit"
        )
