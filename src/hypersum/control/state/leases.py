"""The uploads that may still end. An id has a lease until its upload ends, or isn't heard of for a while.

Leases are in the catalog, so that a new coordinator spares their blobs too. It gives each a full term.
A restore aborts every earlier id, so the journal leaves them out.
"""

from collections import Counter, OrderedDict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from math import inf
from time import monotonic

from hypersum.control.state.offer_gate import OfferGate
from hypersum.plan import records
from hypersum.protocol.api import Upload
from hypersum.protocol.uploads import COMPACTION, LEASE_S, RESUMABLE_LEASE_S, OpenUpload
from hypersum.store.blob_names import epoch_of, new_owner
from hypersum.store.commits import Commits

LEASES = "state/lease/"
ENDED_KEPT = 2048
UNDER_WAY_S = 3.0  # Since its sender last asked for anything.
FINDING_S = 7.0  # A call that is stuck on the last coordinator fails over within this time.
# Several times what so many taps open together at the end of a day. For more taps it grows in proportion.
BACKLOG_LEASES, BACKLOG_TAPS = 150, 50


@dataclass
class _Lease:
    tap: str
    expires_s: float
    asked_s: float = -inf
    day: str = ""  # Of its first packet, once that is known.
    term_s: float = 0  # As the catalog has it.
    nonce: bytes = b""
    large_until_s: float = 0  # For so long it counts as a tap's whole file, of several pieces.


class Leases:
    def __init__(self, commits: Commits, entries: Mapping[str, bytes]) -> None:
        self._commits, self._leases = commits, dict[str, _Lease]()
        self._by_nonce: dict[tuple[str, bytes], str] = {}
        self._ended: OrderedDict[str, None] = OrderedDict()  # A renewal may come after the end.
        self._unsaved: set[str] = set()
        # A backlog outlasts its coordinator, and its senders may take long to reach the next.
        self._changed_s, self.large_ended_s = monotonic() + LEASE_S, -inf
        self.gate = OfferGate()
        for key in (key for key in entries if key.startswith(LEASES)):
            tap, term_s = records.decode(entries[key], tuple[str, float])
            asked_s = monotonic() + FINDING_S  # It may be a close's, and its sender can't yet say so.
            lease = _Lease(tap, monotonic() + term_s, asked_s, term_s=term_s, large_until_s=asked_s)
            self._leases[key[len(LEASES) : -1]] = lease
        self._by_tap = Counter(lease.tap for lease in self._leases.values())

    def __contains__(self, upload: str) -> bool:
        return upload in self._leases

    def __len__(self) -> int:
        return len(self._leases)

    @property
    def backlog(self) -> bool:
        """Whether so many uploads are under way that none gains from a prompt answer."""
        least = BACKLOG_LEASES * max(1, len(self._by_tap) / BACKLOG_TAPS)
        are_many = len(self._leases) >= least and monotonic() - self._changed_s < LEASE_S / 3
        return are_many or bool(self.gate.waiting)

    @property
    def has_large_file(self) -> bool:
        now_s = monotonic()
        return any(now_s < lease.large_until_s for lease in self._leases.values())

    def begin(self, request: OpenUpload) -> str:
        """Return a new id, unless the request is a repeat: its twin's lease would hold up a sign-off."""
        upload = self._by_nonce.get((request.tap, request.nonce)) or new_owner(self._commits.head.commit)
        if request.nonce:
            self._by_nonce[request.tap, request.nonce] = upload
        self._open(upload, _Lease(request.tap, 0, nonce=request.nonce))
        return upload

    def _open(self, upload: str, new: _Lease) -> _Lease:
        if upload not in self._leases:
            self._by_tap[new.tap] += 1
        return self._leases.setdefault(upload, new)

    def renew(self, upload: str, request: OpenUpload) -> None:
        """No reply waits for the commit. An upload whose lease was lost with it starts again."""
        if upload not in self._leases and upload in self._ended:
            return
        lease = self._open(upload, _Lease(request.tap, 0))
        term_s = RESUMABLE_LEASE_S if request.resumable else LEASE_S
        if not lease.term_s and request.runs == (1,):  # A small file mostly ends before the next `save`.
            self._unsaved.add(upload)
        elif lease.term_s != term_s:
            self._unsaved.discard(upload)
            self._commits.stage({f"{LEASES}{upload}/": (request.tap, term_s)})
        lease.term_s, lease.day, lease.asked_s = term_s, request.day or "", monotonic()
        lease.expires_s, self._changed_s = lease.asked_s + term_s, lease.asked_s
        is_file = not request.is_append and request.tap != COMPACTION
        is_large = is_file and (lease.large_until_s or max(request.runs, default=1) > 1)
        lease.large_until_s = lease.asked_s + LEASE_S / 3 if is_large else 0

    def save(self) -> None:
        """Stage the small files' leases that are still open."""
        while self._unsaved:
            lease = self._leases[upload := self._unsaved.pop()]
            self._commits.stage({f"{LEASES}{upload}/": (lease.tap, lease.term_s)})

    def end(self, upload: str) -> None:
        if lease := self._leases.pop(upload, None):
            self._by_nonce.pop((lease.tap, lease.nonce), None)
            if lease.large_until_s:
                self.large_ended_s = monotonic()
            self._by_tap[lease.tap] -= 1
            if not self._by_tap[lease.tap]:
                del self._by_tap[lease.tap]
            self._ended[upload] = None
            if len(self._ended) > ENDED_KEPT:
                self._ended.popitem(last=False)
            if upload in self._unsaved:
                self._unsaved.remove(upload)
            else:
                self._commits.stage({}, [f"{LEASES}{upload}/"])

    def end_files(self, up_to: int) -> None:
        """Have the senders of files start afresh, if they began by this commit."""
        for upload, lease in list(self._leases.items()):
            if lease.tap and epoch_of(upload) <= up_to:  # A day that is being taken back has no tap.
                self.end(upload)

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
