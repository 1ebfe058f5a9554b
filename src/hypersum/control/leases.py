"""The uploads that may still end. An id has a lease until its upload ends, or isn't heard of for minutes.

Leases are in the catalog, so that a new coordinator spares their blobs too. It gives each a full term.
"""

from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from math import inf
from time import monotonic

from hypersum.plan import records
from hypersum.protocol.api import Upload
from hypersum.protocol.uploads import LEASE_S
from hypersum.store.commits import Commits

LEASES = "lease/"
ENDED_KEPT = 256
UNDER_WAY_S = 3.0  # Since its sender last asked for anything.


@dataclass
class _Lease:
    tap: str
    expires_s: float
    asked_s: float = -inf
    day: str = ""  # Of its first packet, once that is known.


class Leases:
    def __init__(self, commits: Commits, entries: Mapping[str, bytes]) -> None:
        self._commits = commits
        self._leases = {
            key.removeprefix(LEASES).removesuffix("/"): _Lease(
                records.decode(tap, str), monotonic() + LEASE_S
            )
            for key, tap in entries.items()
            if key.startswith(LEASES)
        }
        self._ended: deque[str] = deque(maxlen=ENDED_KEPT)  # A renewal may come after the end.

    def renew(self, upload: str, tap: str, day: str) -> None:
        """No reply waits for the commit. An upload whose lease was lost with it starts again."""
        if upload not in self._leases:
            if upload in self._ended:
                return
            self._commits.stage({f"{LEASES}{upload}/": tap})
        self._leases[upload] = _Lease(tap, monotonic() + LEASE_S, monotonic(), day)

    def end(self, upload: str) -> None:
        if self._leases.pop(upload, None):
            self._ended.append(upload)
            self._commits.stage({}, [f"{LEASES}{upload}/"])

    def open_ids(self) -> list[str]:
        for upload in [upload for upload, lease in self._leases.items() if lease.expires_s < monotonic()]:
            self.end(upload)
        return list(self._leases)

    def is_under_way(self, tap: str, day: str, reported: Iterable[Upload]) -> bool:
        """Whether the tap is sending a file that may have packets of this day. Nodes report their work."""
        own = {
            upload: lease for upload, lease in self._leases.items() if lease.tap == tap and lease.day <= day
        }
        if any(monotonic() - lease.asked_s < UNDER_WAY_S for lease in own.values()):
            return True
        return bool(own) and any(upload.id in own for upload in reported)
