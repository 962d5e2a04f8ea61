"""Reports the errors of a sender's activities."""

import logging

from fidsync.errors import FidsyncError

logger = logging.getLogger(__name__)


def log_error(activity: str, error: Exception) -> str:
    """Return the text for `status`. Only a defect is logged with its traceback."""
    is_defect = not isinstance(error, FidsyncError)
    text = f"internal error: {error!r}" if is_defect else str(error)
    logger.error("activity failed", extra={"activity": activity, "error": text}, exc_info=is_defect)
    return text
