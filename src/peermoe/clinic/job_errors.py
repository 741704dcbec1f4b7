"""The boundary at which a job's unexpected exception becomes a result, because a core awaits each job."""

import contextlib
import logging
from collections.abc import Iterator

from peermoe.errors import RefusalError

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def convert_job_errors() -> Iterator[None]:
    """Raises only RefusalError. Its message leaves the clinic, and so has only the exception's type."""
    try:
        yield
    except RefusalError:
        raise
    except Exception as error:
        logger.exception("a job has failed")
        raise RefusalError("internal_error", f"{type(error).__name__}; see the clinic's log") from error
