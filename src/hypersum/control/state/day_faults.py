"""Keeps an unforeseen failure in the day whose record caused it.

It would otherwise end the term, and each later one, since every coordinator goes through the same records.
"""

import logging
from types import TracebackType

log = logging.getLogger(__name__)


class DayFaults:
    def __init__(self) -> None:
        self._reasons = dict[str, dict[str, str]]()  # By day, and by the work that last failed.

    def kept_in(self, day: str, work: str) -> "_Work":
        """Return a context that notes an exception, and goes on. The note lasts until that work succeeds."""
        return _Work(self._reasons, day, work)

    def of(self, day: str) -> str:
        return next(iter(self._reasons.get(day, {}).values()), "")

    def forget(self, day: str) -> None:
        self._reasons.pop(day, None)


class _Work:
    def __init__(self, reasons: dict[str, dict[str, str]], day: str, work: str) -> None:
        self._reasons, self._day, self._work = reasons, day, work

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, __: TracebackType | None) -> bool:
        if not isinstance(error, Exception):
            self._reasons.get(self._day, {}).pop(self._work, None)
            return False
        own = self._reasons.setdefault(self._day, {})
        if self._work not in own:
            log.error("the %s of %s has failed unexpectedly", self._work, self._day, exc_info=error)
        own[self._work] = (
            f"its {self._work} fails unexpectedly, and the coordinator has logged why: {error!r}"
        )
        return True
