"""Sending goes on when its reports can't be written. A pipe's packets may be nowhere else."""

from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def heedless(report: Callable[[T], None], on_failure: Callable[[OSError], None]) -> Callable[[T], None]:
    """Return a report that goes on when its disk is full or its reader has gone, and says so once."""
    has_failed = False

    def try_to_report(value: T) -> None:
        nonlocal has_failed
        try:
            report(value)
        except OSError as error:
            if not has_failed:
                has_failed = True
                on_failure(error)

    return try_to_report
