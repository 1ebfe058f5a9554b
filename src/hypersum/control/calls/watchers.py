"""What each tap's watchers last said of themselves. It is only in memory, since they soon say it again."""

from msgspec.structs import replace

from hypersum.protocol import api

KEPT_WATCHERS = 16  # Of one tap.
FORGOTTEN_S = 600  # A silent one goes after so long, unless none of its tap has been heard since.


class Watchers:
    """The latest report of each, by tap."""

    def __init__(self) -> None:
        self._by_tap: dict[str, tuple[api.Watcher, ...]] = {}

    def note(self, tap: str, watcher: api.Watcher, now_s: float) -> None:
        """Take a report in the place of that watcher's last."""
        known = (one for one in self._by_tap.get(tap, ()) if now_s - one.heard_s < FORGOTTEN_S)
        latest = *(one for one in known if one.id != watcher.id), replace(watcher, heard_s=now_s)
        self._by_tap[tap] = latest[-KEPT_WATCHERS:]

    def added_to(self, tap: api.Tap) -> api.Tap:
        """Return a tap with its watchers."""
        return replace(tap, watchers=self._by_tap.get(tap.name, ()))
