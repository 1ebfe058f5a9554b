"""A cluster as a `Source`, with its calls and uploads. Thread-safe.

No one node matters to any request, and every request ends: with an answer, or with one error
after a bounded wait.
"""

import io
import random
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache, partial
from itertools import chain, count
from math import inf
from pathlib import Path
from time import monotonic
from typing import TYPE_CHECKING, BinaryIO, NamedTuple, Self, TypeVar, cast
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from hypersum.client.net.download import Download
from hypersum.client.net.hedged_call import HANDSHAKE_SILENCE_S, Ask, Race, Sign, Suspects
from hypersum.client.net.link import MAX_STRETCH
from hypersum.client.net.threads import request_threads
from hypersum.client.net.transport import Failure, Transport
from hypersum.client.upload.bodies import Body, FileSource, InMemory
from hypersum.client.upload.bundles import send_bundle
from hypersum.client.upload.driver import Upload
from hypersum.errors import (
    Busy,
    Corrupt,
    DiskFull,
    HypersumError,
    InvariantError,
    NotFound,
    Stale,
    Unavailable,
    from_status,
)
from hypersum.forks import per_process
from hypersum.periods import parse_day
from hypersum.plan import records
from hypersum.plan.manifest import DayInfo, Manifest, Part
from hypersum.plan.receipt import VOID, Ack, Parent, Receipt
from hypersum.plan.stored import Ref, Stored
from hypersum.protocol import api
from hypersum.protocol.config import ClientConfig, load
from hypersum.protocol.uploads import PAD, OpenUpload
from hypersum.store.blob_names import SCRATCH

if TYPE_CHECKING:
    from hypersum.protocol.placement import Layout

T = TypeVar("T")

PATIENCE_S = 30.0  # Several times what replacing the coordinator takes.
UPLOAD_PATIENCE_S = 600.0  # For a cluster that answers, but is busy: five times a whole day's backlog.
PUBLISH_PATIENCE_S = 600.0
# How long a connected node may be silent before another is asked too.
READ_SILENCE_S = 0.5
JOB_SILENCE_S = 1.0  # A node that works on a job sends padding twice as often.
CALL_SILENCE_S = 1.25  # GetDay may wait a second for its goal.
SLOW_SILENCE_S = api.CALL_S + 1
ROSTER_AGE_S = 0.5  # Threads that want a newer roster within this time share one.
ROSTER_PATIENCE_S = 2.0
MANIFESTS_KEPT = 32
STEADY_S, STEADY_GAP_S = 3.0, 1.0  # A reader is steady once it has sent jobs so long, with no such gap.
JOBS_AT_ONE_ROOT = 32  # A reader's later ones go round the roots, or one node's core would limit it.
ROOTS_TRIED = 3  # In one pass.


class _Map(NamedTuple):
    layout: "Layout"
    down: frozenset[str]
    quiet: frozenset[str]  # These are asked last.

    @classmethod
    def of(cls, roster: api.Roster) -> "_Map":
        from hypersum.protocol.placement import Layout  # It brings NumPy, which a sender needn't wait for.

        return cls(Layout(roster.members, roster.groups), roster.down, roster.quiet)


class Cluster:
    def __init__(
        self, client_file: Path | str, *, token: str | None = None, patience_s: float = PATIENCE_S
    ) -> None:
        """Read a client file, without connecting yet. A `token` replaces the file's."""
        path = Path(client_file)
        if path.is_dir() or str(path).startswith("s3:/"):
            raise HypersumError(f"{path} is a folder: this needs a cluster's client file, client.toml")
        self.config = load(path, ClientConfig)
        if token is not None:
            self.config = replace(self.config, token=token)
        try:
            self._transport = Transport(self.config)
        except ValueError as error:
            raise HypersumError(f"{path}: {error}") from error
        self._addresses = random.sample(self.config.addresses, len(self.config.addresses))
        self._patience_s, self._root = patience_s, random.getrandbits(30)
        self._suspects = Suspects()
        self._usual: dict[str, tuple[list[str], float]] = {}
        # By day, a list that holds its last manifest with the digest.
        self._last_of = lru_cache(MANIFESTS_KEPT)(lambda _: list[tuple[bytes, Manifest]]())
        self._map: _Map | None = None
        self._map_asked_s = self._asking_since_s = self._answered_s = 0.0
        self._jobs = count()
        self._roots: api.Roots | None = None
        self._reserve_failure: tuple[float, Unavailable] | None = None
        per_process(self, Cluster._make_locks)

    def _make_locks(self) -> None:
        self._map_lock, self._roots_lock = threading.Lock(), threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def call(
        self,
        call: api.Call[T],
        *,
        patience_s: float | None = None,
        busy_s: float = 0,
        via: Sequence[str] = (),
        final_errors: tuple[type[HypersumError], ...] = (),
    ) -> T:
        """Return a call's reply. A cluster that says "not yet" is asked again for up to `busy_s`.

        The nodes at `via` are asked before those of the client file. `final_errors` are raised at once.
        """
        if isinstance(call, api.Recount):
            return cast(T, self._recount(call))
        patience_s = patience_s or self._patience_s
        if not isinstance(call, api.Change):
            return self._race(call, patience_s, busy_s, via, final_errors=final_errors)
        # Every try carries the stamp, so that one which is held up can't take effect later.
        began_s, stamp = monotonic(), call.stamp
        while True:
            left_s = began_s + busy_s - monotonic()
            stamp = stamp or self._race(api.GetStamp(call.in_halt), patience_s, left_s, via, call.route())
            call, stamp = call.stamped(stamp), None
            try:
                return cast(T, self._race(call, patience_s, left_s, via, final_errors=final_errors))
            except Stale as error:
                if monotonic() > began_s + max(patience_s, busy_s) + api.STAMP_S:
                    raise Unavailable(str(error)) from error
            except Unavailable as error:
                if not isinstance(error, Busy):
                    error.args = (f"{error}. It may have taken effect, or may within {api.STAMP_S:.0f} s",)
                raise

    def _race(
        self,
        call: api.Call[T],
        patience_s: float,
        busy_s: float,
        via: Sequence[str],
        what: str = "",
        final_errors: tuple[type[HypersumError], ...] = (),
    ) -> T:
        # Repeating a slow call is harmless, but would only add to what makes it slow.
        slow = call.role == "admin" and not isinstance(call, api.Publish)
        stretch, route = self._transport.link.lease_stretch if via else 1, call.route()
        first_lease = isinstance(call, OpenUpload) and not via
        reply = Race(
            (what or route).rpartition("/")[2], self._asker(route, _encode(call)), self._suspects
        ).run(
            lambda _: [*via, *self._addresses],
            silence_s=SLOW_SILENCE_S if slow else CALL_SILENCE_S * stretch,
            # All senders may start together, and each should then cost the control nodes one handshake.
            handshake_s=HANDSHAKE_SILENCE_S * (MAX_STRETCH if first_lease else stretch),
            patience_s=patience_s,
            busy_s=busy_s,
            # An upload that has begun doesn't wait with its parts on the disks, but asks for room.
            final_errors=(DiskFull,) if isinstance(call, OpenUpload) and call.ticket else final_errors,
        )
        return _decode(reply, call.reply())

    def _recount(self, call: api.Recount) -> None:
        post = self._asker(call.route(), _encode(call))

        def ask(address: str, signal: Callable[[Sign], None]) -> None:
            # The reply starts before the outcome is known, so a failure comes as its body.
            if failure := _decode(post(address, signal), Failure | None):  # type: ignore[arg-type]
                raise from_status(failure.status, failure.error)

        stripe = _stored(call.receipt.record).stripes[0]
        self._read(Ref(stripe.blob, stripe.holders, 0, 0), ask, SLOW_SILENCE_S, any_node=True)

    def days(self) -> list[DayInfo]:
        return self.call(api.ListDays())

    def days_in(self, text: str, busy_s: float) -> list[str]:
        """Return a day, or those of the range `FIRST..LAST` that have captures, published or not."""
        first, dots, last = text.partition("..")
        if not dots:
            return [parse_day(text)]
        first, last = parse_day(first), parse_day(last)
        known = self.call(api.GetStatus(in_halt="none"), busy_s=busy_s).days
        if not (days := [day.day for day in known if day.receipts and first <= day.day <= last]):
            raise NotFound(f"no day from {first} to {last} has captures: see `hypersum status`")
        return days

    def manifest(self, day: str, *, version: int | None = None, so_far: bool = False) -> Manifest:
        return self._find(api.FindManifest(day, version, so_far))

    def next_measured(self, manifest: Manifest) -> Manifest:
        """Return the first snapshot from this one on that has its bytes, or after a moment the newest."""
        return self._find(api.FindManifest(manifest.day, None, True, (manifest.version, manifest.cutoff)))

    def _find(self, call: api.FindManifest) -> Manifest:
        digest, manifest = next(iter(last := self._last_of(call.day)), (b"", None))
        found = self.call(replace(call, known=digest))
        self._roots = self._roots or found.roots
        if not manifest or found.digest != digest:
            data = records.checked(found, found.manifest or self.part(found))
            last[:] = [(found.digest, manifest := records.decode_manifest(data, found.ref))]
        return replace(
            manifest.without_sign_offs(found.withdrawn),
            doubtful=found.doubtful,
            expired=found.expired,
            of_cluster=True,
            silences=found.silences,
            measured=found.measured,
        )

    def part(self, part: Part) -> bytes:
        # Every reader wants the same few records, so all holders share them. Each keeps to its connection.
        first = self._root % max(1, len(holders := part.ref.holders))
        ref = replace(part.ref, holders=holders[first:] + holders[:first])
        fetch = self._asker(_blob_path(ref), None)
        return self._read(ref, lambda *attempt: records.checked(part, fetch(*attempt)))

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        ask = self._asker(f"{_blob_path(ref)}&lo={lo.hex()}&hi={hi.hex()}", None)
        return self._read(ref, ask, only_up=_is_sum(ref))

    def read(self, ref: Ref, patience_s: float | None = None) -> bytes:
        return self._read(ref, self._asker(_blob_path(ref), None), patience_s=patience_s)

    def run_job(
        self,
        query: str,
        job: bytes,
        on_reply: Callable[[bytes], T],
        check: Callable[[], None] = lambda: None,
        late_s: float = inf,
    ) -> T:
        """Run it on one of the nodes that take readers' jobs. See `protocol.jobs`.

        `on_reply` also gets the reply of a node that was overtaken, whenever that comes. `check` is called
        twice a second, and ends the job by raising. After `late_s`, a second node gets the job too.
        """
        if monotonic() > self._answered_s + STEADY_GAP_S:
            self._asking_since_s = monotonic()
        path = f"/v1/jobs/{query}" + "?steady" * (monotonic() > self._asking_since_s + STEADY_S)
        post, passes = self._asker(path, job, check), count()
        root = self._root + max(0, next(self._jobs) - JOBS_AT_ONE_ROOT)

        def ask(address: str, signal: Callable[[Sign], None]) -> T:
            reply = post(address, signal)
            self._answered_s = monotonic()
            return on_reply(reply)

        def roots(again: bool) -> list[str]:
            check()
            up = self.roots(fresh=again).addresses or self._addresses
            first = root + ROOTS_TRIED * next(passes)
            return [up[(first + n) % len(up)] for n in range(ROOTS_TRIED)]

        return Race("the question", ask, self._suspects).run(
            roots,
            silence_s=JOB_SILENCE_S,
            handshake_s=JOB_SILENCE_S / 2,
            late_s=late_s,
            patience_s=self._patience_s,
            local_errors=(NotFound, Corrupt, InvariantError),
        )

    def roots(self, *, fresh: bool = False) -> api.Roots:
        with self._roots_lock:
            if self._roots is None:
                self._roots = self.call(api.GetRoots())
            elif fresh:  # The client file's own nodes may be the ones that have failed.
                with suppress(Unavailable):
                    self._roots = self.call(
                        api.GetRoots(), patience_s=ROSTER_PATIENCE_S, via=self._roots.addresses
                    )
            return self._roots

    def connect_early(self) -> None:
        """Begin to open a question's two links, which are slow if they have been idle."""

        def connect() -> None:
            with suppress(HypersumError):  # The question will meet the same fault, and say so.
                self._roots = roots = self.call(api.GetRoots(), patience_s=ROSTER_PATIENCE_S)
                for address in roots.addresses[self._root % (len(roots.addresses) or 1) :][:1]:
                    self._transport.give_back(address, self._transport.take(address, JOB_SILENCE_S))

        request_threads.start(connect)

    def live_teams(self) -> list[dict[str, int]]:
        """Return the cores of each team's nodes that are up, and that do bulk work."""
        layout, down, quiet = self._get_map(True)
        return layout.working_teams(down | quiet) or layout.working_teams(down)

    def whole_blob(self, ref: Ref, checked: Callable[[bytes], bytes]) -> bytes:
        """Return a day's blob and its checksum, from the first holder whose copy passes `checked`."""
        fetch = self._asker(f"/v1/whole-blobs/{ref.blob}", None)
        return self._read(ref, lambda *attempt: checked(fetch(*attempt)), SLOW_SILENCE_S)

    def put_blob(self, blob: str, data: bytes, place: int) -> Ref:
        """Have a node store a blob in all its copies. Equal numbers for `place` choose the same node."""

        def nodes(again: bool) -> list[str]:
            layout, down, _ = self._get_map(again)
            up = [member.address for member in layout.ring if member.id not in down] or self._addresses
            return up[place % len(up) :] + up[: place % len(up)]

        race = Race(blob, self._asker(f"/v1/whole-blobs/{blob}", data), self._suspects)
        reply = race.run(nodes, silence_s=PATIENCE_S, handshake_s=SLOW_SILENCE_S, patience_s=4 * PATIENCE_S)
        return _decode(reply, Ref)

    def node_of(self, holder: str) -> str:
        member = self._get_map(False).layout.member(holder)
        return member.id if member else holder

    def metrics(self, address: str) -> bytes:
        return b"".join(self._transport.stream(address, "/v1/metrics", None, CALL_SILENCE_S, lambda: None))

    def receipts(self, day: str) -> list[Receipt]:
        return self._more_receipts(day, [])

    def _more_receipts(self, day: str, receipts: list[Receipt], life: int | None = None) -> list[Receipt]:
        """Add the later ones to those of a life of the day. If it has been deleted since, start again."""
        while True:
            try:
                page = self.call(api.ListReceipts(day, after=len(receipts), life=life))
            except Stale:
                receipts, life = [], None
                continue
            if not page:
                return receipts
            known, life = len(receipts), page[0].life
            for listed in page:
                # Appends of the pages before may have been compacted into it since.
                for at in range((listed.record.compacts_from or known + 1) - 1, known):
                    if receipts[at] is not VOID and receipts[at].segment.head == listed.record.segment.head:
                        receipts[at] = VOID
                receipts += [*[VOID] * (listed.number - 1 - len(receipts)), listed.record]

    def capture(self, receipt: Receipt) -> BinaryIO:
        stored = _stored(receipt)
        return io.BufferedReader(Download(partial(self._capture_from, stored), stored.size))

    def _capture_from(self, stored: Stored, offset: int) -> Iterator[bytes]:
        """Yield a capture's bytes from `offset` on, each shard's from its own node if that answers."""
        for stripe, index, start, size in stored.spans(offset, stored.size):
            path = f"/v1/captures?offset={sum(stripe.sizes[:index]) + start}&size={size}"
            begin = partial(self._begin, path, _encode(Stored((stripe,))))
            yield from self._read(stripe.ref(index), begin, SLOW_SILENCE_S, any_node=True)

    def _begin(self, path: str, body: bytes, address: str, signal: Callable[[Sign], None]) -> Iterator[bytes]:
        chunks = self._transport.stream(address, path, body, self._patience_s, lambda: signal("connected"))
        return chain([next(chunks, b"")], chunks)

    def upload(
        self,
        tap: str,
        name: str,
        body: Body | FileSource | Path | bytes | Callable[[], Iterable[bytes]],
        *,
        timeout_s: float = UPLOAD_PATIENCE_S,
        on_sent: Callable[[int], None] = lambda _: None,
        on_retry: Callable[[HypersumError], None] = lambda _: None,
        parent: Parent | None = None,
        separate: bool = False,
        before_ending: Callable[[], object] = lambda: None,
    ) -> Ack:
        """Send a capture until it is acknowledged, or has got no further for `timeout_s`.

        One that shares packets with another is refused, unless it is said to be a `separate` observation.
        """
        options = timeout_s, on_sent, on_retry, separate, before_ending
        upload = Upload(self._transport, self.call, self._usual, self._patience_s, *options)
        if isinstance(body, Path):
            with body.open("rb") as file:
                return upload.run(tap, name, FileSource(file), parent)
        if isinstance(body, bytes):
            return upload.run(tap, name, InMemory(body), parent)
        return upload.run(tap, name, Body(body) if callable(body) else body, parent)

    def limit_uploads(self, mbit_per_s: float) -> None:
        """Keep all of this process's uploads together below a rate."""
        self._transport.link.max_bytes_per_s = mbit_per_s * 1e6 / 8

    def upload_tiny(
        self, tap: str, files: Sequence[tuple[str, bytes]], timeout_s: float = UPLOAD_PATIENCE_S
    ) -> list[Ack | None]:
        """Try once to send named files of up to `TINY_BYTES` together. `upload` those that get None."""
        quiet = (lambda _: None,) * 2
        upload = Upload(self._transport, self.call, self._usual, self._patience_s, timeout_s, *quiet)
        return send_bundle(upload, tap, files)

    def sign_off(self, call: api.SignOff, timeout_s: float) -> None:
        """The node that has just acknowledged a file is connected, and knows who coordinates."""
        via = list(filter(None, [self._transport.link.ended_at]))
        self.call(call, busy_s=timeout_s, via=via, final_errors=() if timeout_s else (Busy,))

    def publish(self, day: str, timeout_s: float = PUBLISH_PATIENCE_S) -> api.DayStatus:
        """Return once a publication that covers every capture acknowledged so far is readable."""
        return self._reach(api.Publish(day), timeout_s)

    def rebuild(self, day: str, timeout_s: float = PUBLISH_PATIENCE_S) -> api.DayStatus:
        """Return once a version counted again from the stored captures is readable."""
        return self._reach(api.Rebuild(day), timeout_s)

    def _reach(self, request: api.Publish | api.Rebuild, timeout_s: float) -> api.DayStatus:
        give_up_s = monotonic() + timeout_s
        goal = self.call(request, patience_s=min(self._patience_s, timeout_s), busy_s=timeout_s)
        cause = "it is still being added up"
        while (left_s := give_up_s - monotonic()) > 0:
            try:
                status = self.call(api.GetDay(request.day, goal), patience_s=left_s)
            except Unavailable as error:
                # The last call is always cut off by the deadline, which says nothing new.
                cause = str(error) if left_s > api.CALL_S else cause
                break
            if goal.is_reached(status):
                return status
            if obstacle := goal.obstacle(status):
                raise HypersumError(obstacle)
            cause = status.waiting_for or f"{status.included} of {goal.cutoff} captures are added up"
        raise Unavailable(
            f"{request.day} is not published after {timeout_s:g} s: {cause}. "
            f"The request stands: follow it with `hypersum status {request.day}`"
        )

    def _asker(self, path: str, body: bytes | None, check: Callable[[], None] = lambda: None) -> Ask[bytes]:
        def ask(address: str, signal: Callable[[Sign], None]) -> bytes:
            chunks, told_s = [], 0.0
            for chunk in self._transport.stream(
                address, path, body, self._patience_s, lambda: signal("connected")
            ):
                check()
                chunks.append(chunk)
                if monotonic() > told_s + READ_SILENCE_S / 4:
                    told_s = monotonic()
                    signal("receiving" if chunk.lstrip(PAD) else "working")
            return b"".join(chunks)

        return ask

    def _read(
        self,
        ref: Ref,
        ask: Ask[T],
        silence_s: float = READ_SILENCE_S,
        any_node: bool = False,
        patience_s: float | None = None,
        only_up: bool = False,
    ) -> T:
        return Race(ref.blob, ask, self._suspects).run(
            self._near(ref, any_node, only_up),
            silence_s=silence_s,
            patience_s=patience_s or self._patience_s,
            local_errors=(NotFound, Corrupt, InvariantError),
        )

    def _near(self, ref: Ref, any_node: bool, only_up: bool = False) -> Callable[[bool], list[str]]:
        def find(again: bool) -> list[str]:
            layout, down, quiet = self._get_map(again or only_up)
            members = sorted(layout.candidates(ref, quiet), key=lambda member: member.id in down)
            if only_up and all(member.id in down for member in members):
                raise Unavailable(f"{ref.blob}: the node that has it is down: ask again")
            holders = [member.address for member in members]
            return holders + self._addresses if any_node else holders

        return find

    def _get_map(self, fresh: bool) -> _Map:
        if self._map and not fresh:
            return self._map
        with self._map_lock:
            if self._map is None:
                self._map = _Map.of(self.call(api.GetRoster()))
            elif fresh and monotonic() > self._map_asked_s + ROSTER_AGE_S:
                # Reads need no coordinator, so they go on with the old roster while there is none.
                with suppress(Unavailable):
                    self._map = _Map.of(self.call(api.GetRoster(), patience_s=ROSTER_PATIENCE_S))
                self._map_asked_s = monotonic()
            return self._map


_encode = msgspec.json.encode


def _is_sum(tile: Ref) -> bool:
    """Whether a reader had this tile added up, and so would rather do that again than wait for its node."""
    return tile.blob.startswith(f"{SCRATCH}/")


def _decode(reply: bytes, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(reply, type=kind)
    except msgspec.DecodeError as error:
        raise HypersumError(f"the cluster's reply is not understood ({error}): upgrade hypersum") from error


def _blob_path(ref: Ref) -> str:
    return f"/v1/blobs/{quote(ref.blob)}?offset={ref.offset}&size={ref.size}"


def _stored(receipt: Receipt) -> Stored:
    if receipt.stored is None:
        raise NotFound(f"{receipt.tap}/{receipt.name}: the capture is no longer kept")
    return receipt.stored
