"""The uploads that may still end. An id has a lease until its upload ends, or isn't heard of for a while.

Leases are in the catalog, so that a new coordinator spares their blobs too. It gives each a full term.
A restore aborts every earlier id, so the journal leaves them out.

A lease holds up its tap's sign-off while its sender asks for anything or a node works on it. Otherwise it
is *idle*, which the catalog notes too. So no change of coordinator makes an abandoned upload hold up a close.
"""

from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from math import inf
from time import monotonic

from msgspec import Struct

from hypersum.control.state.offer_gate import OfferGate
from hypersum.plan import records
from hypersum.protocol.api import SignOff, Upload
from hypersum.protocol.senders import is_over
from hypersum.protocol.uploads import COMPACTION, LEASE_S, RESUMABLE_LEASE_S, OpenUpload
from hypersum.store.blob_names import epoch_of, new_owner
from hypersum.store.commits import Commits

LEASES, IDLE = "state/lease/", "state/idle-leases"
ENDED_KEPT = 2048
UNDER_WAY_S = 3.0  # Since its sender last asked for anything.
FINDING_S = 7.0  # A call that is stuck on the last coordinator fails over within this time.
# Several times what so many taps open together at the end of a day. For more taps it grows in proportion.
BACKLOG_LEASES, BACKLOG_TAPS = 150, 50


class _Saved(Struct, array_like=True):
    tap: str
    term_s: float
    sender: str = ""


@dataclass
class _Lease:
    tap: str
    expires_s: float
    asked_s: float = -inf
    day: str = ""  # Of its first packet, once that is known.
    term_s: float = 0  # As the catalog has it.
    nonce: bytes = b""
    sender: str = ""  # As in `OpenUpload`.
    large_until_s: float = 0  # For so long it counts as a tap's whole file, of several pieces.


class Leases:
    def __init__(
        self, commits: Commits, entries: Mapping[str, bytes], reported: Callable[[], Iterable[Upload]] = tuple
    ) -> None:
        """`reported` returns the uploads that the nodes last said they work on."""
        self._commits, self._leases, self._reported = commits, dict[str, _Lease](), reported
        self._idle = records.decode(entries[IDLE], set[str]) if IDLE in entries else set[str]()
        self._by_nonce: dict[tuple[str, bytes], str] = {}
        self._ended: OrderedDict[str, None] = OrderedDict()  # A renewal may come after the end.
        self._unsaved: set[str] = set()
        # A backlog outlasts its coordinator, and its senders may take long to reach the next.
        self._changed_s, self.large_ended_s = monotonic() + LEASE_S, -inf
        self.large_began_s = -inf  # When a large file last began while no other was under way,
        self.on_large: Callable[[], None] = lambda: None  # at which this is called.
        self.gate = OfferGate()
        for key in (key for key in entries if key.startswith(LEASES)):
            upload, saved = key[len(LEASES) : -1], records.decode(entries[key], _Saved)
            lease = _Lease(saved.tap, monotonic() + saved.term_s, term_s=saved.term_s, sender=saved.sender)
            if upload not in self._idle:  # It may be a close's, and its sender can't yet say so.
                lease.asked_s = lease.large_until_s = monotonic() + FINDING_S
            self._leases[upload] = lease
        self._large = {upload: lease for upload, lease in self._leases.items() if lease.large_until_s}
        self._by_tap = defaultdict[str, dict[str, _Lease]](dict)
        for upload, lease in self._leases.items():
            self._by_tap[lease.tap][upload] = lease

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
        return any(now_s < lease.large_until_s for lease in self._large.values())

    def begin(self, request: OpenUpload) -> str:
        """Return a new id, unless the request is a repeat: its twin's lease would hold up a sign-off."""
        upload = self._by_nonce.get((request.tap, request.nonce)) or new_owner(self._commits.head.commit)
        if request.nonce:
            self._by_nonce[request.tap, request.nonce] = upload
        self._open(upload, _Lease(request.tap, 0, nonce=request.nonce))
        return upload

    def _open(self, upload: str, new: _Lease) -> _Lease:
        if upload not in self._leases:
            self._by_tap[new.tap][upload] = new
        return self._leases.setdefault(upload, new)

    def renew(self, upload: str, request: OpenUpload) -> None:
        """No reply waits for the commit. An upload whose lease was lost with it starts again."""
        if upload not in self._leases and upload in self._ended:
            return
        lease = self._open(upload, _Lease(request.tap, 0))
        term_s = RESUMABLE_LEASE_S if request.resumable else LEASE_S
        if not lease.term_s and request.runs == (1,):  # A small file mostly ends before the next `save`.
            self._unsaved.add(upload)
        elif (lease.term_s, lease.sender) != (term_s, request.sender):
            self._unsaved.discard(upload)
            self._commits.stage({f"{LEASES}{upload}/": _Saved(request.tap, term_s, request.sender)})
        lease.sender = request.sender  # An upload that is resumed has a new one.
        lease.term_s, lease.day, lease.asked_s = term_s, request.day or "", monotonic()
        lease.expires_s, self._changed_s = lease.asked_s + term_s, lease.asked_s
        is_file = not request.is_append and request.tap != COMPACTION
        is_large = is_file and (lease.large_until_s or max(request.runs, default=1) > 1)
        if is_large and not self.has_large_file:
            self.large_began_s = lease.asked_s
            self.on_large()
        lease.large_until_s = lease.asked_s + LEASE_S / 3 if is_large else 0
        if is_large:
            self._large[upload] = lease

    def save(self) -> None:
        """Stage the small files' leases that are still open, and which leases are idle."""
        unsaved, self._unsaved = sorted(self._unsaved), set()  # Sorted, so that a simulation repeats itself.
        for upload in unsaved:
            lease = self._leases[upload]
            self._commits.stage({f"{LEASES}{upload}/": _Saved(lease.tap, lease.term_s, lease.sender)})
        if (idle := self._idle_among(self._leases)) != self._idle:
            self._idle = idle
            self._commits.stage({IDLE: sorted(idle)} if idle else {}, () if idle else [IDLE])

    def _idle_among(self, leases: Mapping[str, _Lease]) -> set[str]:
        before_s = monotonic() - UNDER_WAY_S
        silent = {upload for upload, lease in leases.items() if lease.asked_s <= before_s}
        return silent and silent.difference(upload.id for upload in self._reported())

    def end(self, upload: str) -> None:
        if lease := self._leases.pop(upload, None):
            self._by_nonce.pop((lease.tap, lease.nonce), None)
            if self._large.pop(upload, None) and lease.large_until_s:
                self.large_ended_s = monotonic()
            del self._by_tap[lease.tap][upload]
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

    def holds_up(self, call: SignOff) -> bool:
        """Whether its tap is sending a file that may have packets of that day.

        The uploads that its own sender has left behind, as when a reply was lost, end here.
        """
        own = dict(self._by_tap.get(call.tap, {}))
        for upload in [upload for upload, lease in own.items() if is_over(lease.sender, call.sender)]:
            self.end(upload)
        own = {upload: lease for upload, lease in own.items() if upload in self and lease.day <= call.day}
        return len(self._idle_among(own)) < len(own)
