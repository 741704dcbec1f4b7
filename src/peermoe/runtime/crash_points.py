"""Named steps of the save and merge protocol at which fault injection can kill the process."""

import os
import signal
from typing import Literal

CrashPoint = Literal[
    "author.before_fsync",
    "author.after_fsync",
    "author.after_upload",
    "author.after_receipt",
    "holder.before_fsync",
    "holder.after_fsync",
    "holder.after_report",
    "reducer.before_sum",
    "reducer.after_sum",
    "root.before_fsync",
    "root.after_fsync",
    "root.after_report",
    "receiver.before_apply",
    "receiver.after_apply",
    "coordinator.after_round_opened",
    "coordinator.before_save_commit",
    "coordinator.after_save_commit",
    "coordinator.after_plan",
    "coordinator.before_version_commit",
    "coordinator.after_version_commit",
]

armed_points: set[CrashPoint] = set()


def reach_crash_point(point: CrashPoint) -> None:
    if point in armed_points:
        os.kill(os.getpid(), signal.SIGKILL)
