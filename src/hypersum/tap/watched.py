"""What a watcher knows of each file in its folders."""

from dataclasses import dataclass
from math import inf
from typing import Literal

from hypersum.plan.receipt import Ack
from hypersum.tap.disk.files import Stamp
from hypersum.tap.disk.writers import Past
from hypersum.tap.notes import Mark
from hypersum.tap.unsent_files import Sight


@dataclass
class WatchedFile:
    """One content of a path. It is dropped when the stamp changes."""

    stamp: Stamp
    seen_s: float
    state: Literal["new", "acknowledged", "refused"]
    past: Past
    sight: Sight
    begun_at: int = 0  # The number of the scan that first found its first packet, in any file.
    closed: bool = False
    was_seen_closed: bool = False  # It still had this stamp after Linux had said that it had no writer.
    is_guessed: bool = False  # Linux won't say, so `closed` only means that its folder has a newer file.
    is_unreadable: bool = False  # That has been reported.
    is_named: bool = False  # As one that holds a sign-off up.
    was_latest: bool = False  # Its removal has waited for its writer's next file.
    retry_s: float = 0
    ack: Ack | None = None
    mark: Mark | None = None  # If it was sent in appends.
    confirmed_s: float = -inf  # When the cluster said that it holds all of it.
