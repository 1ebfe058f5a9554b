"""What a question needs of a cluster: a day's manifest, its tiles, and a root that runs the job."""

import random
import threading
from collections.abc import Callable
from concurrent.futures import wait
from contextlib import suppress
from functools import lru_cache, partial
from itertools import count
from math import inf
from pathlib import Path
from time import monotonic
from typing import TypeVar
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from hypersum.client.net.hedged_call import HANDSHAKE_SILENCE_S, Race, Sign
from hypersum.client.net.threads import meanwhile, request_threads
from hypersum.client.requester import PATIENCE_S, ROSTER_PATIENCE_S, Requester
from hypersum.errors import (
    Corrupt,
    HypersumError,
    InvariantError,
    NotFound,
    Unavailable,
)
from hypersum.plan import records
from hypersum.plan.archived import is_archived
from hypersum.plan.manifest import DayInfo, Manifest, Part
from hypersum.plan.stopped_taps import with_silent
from hypersum.plan.stored import Ref
from hypersum.protocol import api, asking
from hypersum.store.blob_names import SCRATCH

T = TypeVar("T")

JOB_SILENCE_S = 1.0  # A node that works on a job sends padding twice as often.
ANSWER_S = 660.0
MANIFESTS_KEPT = 32
STEADY_S, STEADY_GAP_S = 3.0, 1.0  # A reader is steady once it has sent jobs so long, with no such gap.
JOBS_AT_ONE_ROOT = 32  # A reader's later ones go round the roots, or one node's core would limit it.
ROOTS_TRIED = 3  # In one pass.


class Reader(Requester):
    def __init__(
        self, client_file: Path | str, *, token: str | None = None, patience_s: float = PATIENCE_S
    ) -> None:
        super().__init__(client_file, token=token, patience_s=patience_s)
        # By day, a list that holds its last manifest with the digest.
        self._last_of = lru_cache(MANIFESTS_KEPT)(lambda _: list[tuple[bytes, Manifest]]())
        self.at_hand: dict[bytes, bytes] = {}  # By digest, the summary that last came with a manifest.
        self._root = random.getrandbits(30)
        self._roots: api.Roots | None = None
        self._asking_since_s = self._answered_s = 0.0
        self._jobs = count()

    def _make_locks(self) -> None:
        super()._make_locks()
        self._roots_lock = threading.Lock()

    def days(self) -> list[DayInfo]:
        return self.call(api.ListDays())

    def manifest(self, day: str, *, version: int | None = None, so_far: bool = False) -> Manifest:
        return self._find(api.FindManifest(day, version, so_far))

    def next_measured(self, manifest: Manifest) -> Manifest:
        """Return the first snapshot from this one on that has its bytes, or after a moment the newest.

        It is of the day's same life, and a publication if this is one.
        """
        since = manifest.version, manifest.cutoff
        found = self._find(api.FindManifest(manifest.day, None, not manifest.version, since))
        if found.life != manifest.life:
            raise NotFound(f"{manifest.day} has been deleted since it was opened: ask again")
        return found

    def _find(self, call: api.FindManifest) -> Manifest:
        digest, manifest = next(iter(last := self._last_of(call.day)), (b"", None))
        found = self.call(replace(call, known=digest))
        self._roots = self._roots or found.roots
        if found.summary:
            self.at_hand = {records.digest(found.summary): found.summary}
        if not manifest or found.digest != digest:
            data = records.checked(found, found.manifest or self.part(found))
            last[:] = [(found.digest, manifest := records.decode_manifest(data, found.ref))]
        return replace(
            with_silent(manifest.without_sign_offs(found.withdrawn), found.silent),
            doubtful=found.doubtful,
            expired=found.expired,
            of_cluster=True,
            silences=found.silences,
            writers=found.writers,
            measured=found.measured,
            table=found.table,
            life=found.life,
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
            # A long wait for one answer, as during a close, counts only as long as a gap.
            silent_s = monotonic() - max(self._answered_s, self._asking_since_s)
            self._asking_since_s += max(0, silent_s - STEADY_GAP_S)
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

    def ask(self, question: dict[str, object]) -> bytes:
        """Have a node of the client file answer a question, and return its JSON. See `protocol.asking`."""
        body = msgspec.json.encode(question)

        def post(address: str, signal: Callable[[Sign], None]) -> bytes:
            """The node sends nothing while it works, so an open connection counts as a sign of life."""
            connected = threading.Event()
            chunks = self._transport.stream(address, asking.ROUTE, body, ANSWER_S, connected.set)
            reply = meanwhile(partial(b"".join, chunks))
            while not wait([reply], HANDSHAKE_SILENCE_S / 2).done:
                if connected.is_set():
                    signal("working")
            return reply.result()

        return Race("the question", post, self._suspects).run(
            lambda _: self._addresses, silence_s=ANSWER_S, patience_s=self._patience_s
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


def _is_sum(tile: Ref) -> bool:
    """Whether a reader had this tile added up, and so would rather do that again than wait for its node."""
    return tile.blob.startswith(f"{SCRATCH}/")


def _blob_path(ref: Ref) -> str:
    return f"/v1/blobs/{quote(ref.blob)}?offset={ref.offset}&size={ref.size}" + "&archived" * is_archived(ref)
