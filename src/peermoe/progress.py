"""How long-running work reports its progress."""

from collections.abc import Callable

# Takes the activity, and its completed and total amounts. It is called every few milliseconds of work, and
# may sleep to throttle that work.
ProgressCallback = Callable[[str, int, int], None]


def ignore_progress(activity: str, completed_count: int, total_count: int) -> None:
    pass
