"""A node's log: one JSON object a line, on standard error. No request's headers are ever logged."""

import logging
from datetime import UTC, datetime

import msgspec

from hypersum.errors import Unavailable


class _JsonLines(logging.Formatter):
    def __init__(self, fields: dict[str, str]) -> None:
        super().__init__()
        self._fields = fields

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "message": record.getMessage(),
            **self._fields,
            **getattr(record, "fields", {}),
        }
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return msgspec.json.encode(line).decode()


def _shorten_expected(record: logging.LogRecord) -> bool:
    """asyncio reports a task that fails after its caller has gone. A peer that was away is no bug."""
    if record.name == "asyncio" and record.exc_info and isinstance(error := record.exc_info[1], Unavailable):
        record.msg, record.args, record.exc_info = "work failed after its caller had gone: %s", (error,), None
        record.levelno, record.levelname = logging.INFO, "INFO"
    return True


def configure(**fields: str) -> None:
    """Log to standard error, with these in every line."""
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines(fields))
    # aiohttp reports a malformed request by quoting it, token and all.
    handler.addFilter(lambda record: record.name != "aiohttp.server")
    # uvloop reports with a traceback that a peer hung up while it had more to say.
    handler.addFilter(lambda record: not record.getMessage().startswith("Fatal error on SSL protocol"))
    handler.addFilter(_shorten_expected)
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.raiseExceptions = False  # A full disk mustn't turn each line into a traceback.
