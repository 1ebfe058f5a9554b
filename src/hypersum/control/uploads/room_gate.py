"""Lets no more large files begin together than the disks have room for. No I/O.

Otherwise each would store a part, and all be refused. Nothing is held for longer than a moment, so a slow
sender keeps no room from others.
"""

from collections import deque

from hypersum.errors import DiskFull

TOGETHER_S = 10.0  # By then the disks' reports show what a usual file has taken.


class Starts:
    def __init__(self) -> None:
        self._recent, self._bytes = deque[tuple[float, int, int]](), 0

    def admit(self, size: int, room: int, steady_s: float) -> None:
        """One may always begin, since its sender asks for room only once it has been refused."""
        while self._recent and self._recent[0][0] < steady_s - TOGETHER_S:
            self._bytes -= self._recent.popleft()[1]
        # What they have stored since must not count twice.
        if self._recent and self._bytes + size > max(room, self._recent[0][2]):
            raise DiskFull("the files that have just begun may fill the disks: try again, or add nodes")
        self._recent.append((steady_s, size, room))
        self._bytes += size
