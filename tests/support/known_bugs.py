"""Expected failures that match one open bug's assertion, so that any other failure still fails the test."""

from contextlib import contextmanager

import pytest


class KnownBugError(Exception):
    """The assertion that shows an open bug has failed."""


def mark_known_bug(reason, *, is_intermittent=False):
    """Return the mark for a test of an open bug. `reason` is the bug's title in docs/known-issues.md."""
    return pytest.mark.xfail(raises=KnownBugError, reason=reason, strict=not is_intermittent)


@contextmanager
def expect_known_bug():
    """Enclose the one assertion that shows the bug."""
    try:
        yield
    except AssertionError as error:
        raise KnownBugError(str(error)) from error
