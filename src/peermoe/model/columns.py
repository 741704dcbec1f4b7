"""The import path of `peermoe.columns` that custom models written for 0.2 use."""

from peermoe.columns import *  # noqa: F403
