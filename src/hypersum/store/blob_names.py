"""What a blob's name says. No I/O.

A name is `<folder>/<owner>.<part>` and is never reused, so a blob that is there is the right one.
The folder is a day, `captures` or `journal`.
"""

import os
import re

from hypersum.plan.stored import CAPTURES
from hypersum.store.room import Purpose

PARTIAL = "partial"  # Starts the part of a blob that has one copy, and lasts only for its round.
TABLE_LEAVES = "table"  # Starts that of a piece's leaves of the table, which last until it has them.
SECTION_EPOCHS = 4096  # Half an hour of an idle cluster's commits.
JOURNAL = "journal"
SCRATCH = "scratch"  # Readers' passing results. It is no part of `folders`, so nothing audits or moves it.
_PURPOSES: dict[str, Purpose] = {JOURNAL: "journal", CAPTURES: "count", SCRATCH: "spare"}
FOLDER = re.compile(rf"[0-9]{{4}}-[0-9]{{2}}-[0-9]{{2}}|{CAPTURES}|{JOURNAL}")
NAME = re.compile(f"(?:{FOLDER.pattern}|{SCRATCH})" r"/[0-9]{1,19}-[0-9a-f]{16}\.[a-z0-9-]{1,40}")


def new_owner(epoch: int) -> str:
    """Return an id for an upload or a round. `epoch` is the newest catalog commit known."""
    return f"{epoch}-{os.urandom(8).hex()}"


def folder_of(blob: str) -> str:
    return blob[: blob.index("/")]


def owner_of(blob: str) -> str:
    return blob[blob.index("/") + 1 : blob.index(".")]


def epoch_of(owner: str) -> int:
    return int(owner.partition("-")[0])


def section_of(blob: str) -> str:
    """Return the unit in which a blob is audited: its folder, or for captures a stretch of time."""
    folder = folder_of(blob)
    return capture_section(epoch_of(owner_of(blob))) if folder == CAPTURES else folder


def purpose_of(blob: str) -> Purpose:
    """Return what a blob is written for, unless its writer says otherwise."""
    return _PURPOSES.get(blob.partition("/")[0], "round")


def capture_section(epoch: int) -> str:
    return f"{CAPTURES}/{epoch // SECTION_EPOCHS}"
