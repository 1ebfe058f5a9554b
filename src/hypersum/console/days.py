"""The list of days that open pages look at, to learn whether what they show still stands."""

from time import time

from msgspec import Struct

from hypersum.client.cluster import Cluster
from hypersum.client.status import read_status
from hypersum.console.access import PROMPT_S
from hypersum.periods import DAY_S, start_s
from hypersum.protocol import api
from hypersum.store.folder import Folder
from hypersum.store.source import Source


class Day(Struct, frozen=True):
    day: str
    version: int  # The newest, or 0 while it fills.
    unpublished: int  # The receipts that its newest snapshot adds to that.
    life: float  # It changes when the day is deleted.
    marks: object  # They change when its caveats may have, with no new snapshot.
    begun: bool  # A wrong clock can make a day that hasn't.
    ended: bool


def days(source: Source) -> list[Day]:
    if not isinstance(source, Cluster):
        # A folder can be removed and built again, with the same numbers for its versions.
        lives = source.beginnings() if isinstance(source, Folder) else {}
        return [
            Day(info.day, info.version, 0, lives.get(info.day, 0), info.packets, *_phase(info.day))
            for info in source.days()
        ]
    return [
        Day(
            state.day,
            state.version,
            state.included - state.published,
            state.life,
            (state.sign_off_mark, state.doubtful, len(state.left_out)),
            *_phase(state.day),
        )
        for state in read_status(source, api.GetStatus(tap_names="none"), patience_s=PROMPT_S).days
    ]


def has_begun(day: str) -> bool:
    return start_s(day) <= time()


def _phase(day: str) -> tuple[bool, bool]:
    return has_begun(day), start_s(day) + DAY_S <= time()
