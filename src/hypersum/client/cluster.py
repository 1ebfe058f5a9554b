"""A cluster as a `Source`: a `Reader` with its receipts, captures, uploads and publication. Thread-safe."""

import io
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain
from pathlib import Path
from time import monotonic
from typing import TYPE_CHECKING, BinaryIO

import msgspec

from hypersum.client.net.download import Download
from hypersum.client.net.hedged_call import Race, Sign
from hypersum.client.reader import Reader
from hypersum.client.requester import PATIENCE_S, SLOW_SILENCE_S, decode_reply, stored_capture
from hypersum.client.status import read_status
from hypersum.errors import Busy, HypersumError, NotFound, Stale, Unavailable
from hypersum.periods import parse_day
from hypersum.plan.manifest import Manifest
from hypersum.plan.receipt import VOID, Ack, Parent, Receipt
from hypersum.plan.stored import Ref, Stored
from hypersum.protocol import api

if TYPE_CHECKING:  # The code of uploads is imported at the first one, so that no question waits for it.
    from hypersum.client.upload.bodies import Body, FileSource
    from hypersum.client.upload.driver import Standing, Upload
    from hypersum.protocol.uploads import Bundled

UPLOAD_PATIENCE_S = 600.0  # For a cluster that answers, but is busy: five times a whole day's backlog.
PUBLISH_PATIENCE_S = 600.0


class Cluster(Reader):
    """It is no subclass of `Source`, so that a sender doesn't load that. It states the same members."""

    is_cluster, perform = True, None

    def __init__(
        self, client_file: Path | str, *, token: str | None = None, patience_s: float = PATIENCE_S
    ) -> None:
        super().__init__(client_file, token=token, patience_s=patience_s)
        self._usual: dict[str, Standing] = {}

    @property
    def all_taps(self) -> "Cluster":
        return self

    def narrowed(self, manifest: Manifest) -> Manifest:
        return manifest

    def days_in(self, text: str, busy_s: float) -> list[str]:
        """Return a day, or those of the range `FIRST..LAST` that have captures, published or not."""
        first, dots, last = text.partition("..")
        if not dots:
            return [parse_day(text)]
        first, last = parse_day(first), parse_day(last)
        call = api.GetStatus(in_halt="none", first=first, last=last, tap_names="none")
        if not (days := [day.day for day in read_status(self, call, busy_s=busy_s).days if day.receipts]):
            raise NotFound(f"no day from {first} to {last} has captures: see `hypersum status`")
        return days

    def whole_blob(self, ref: Ref, checked: Callable[[bytes], bytes]) -> bytes:
        """Return a day's blob and its checksum, as a view, from the first holder whose copy is `checked`."""
        from hypersum.client.net.bulk import read_whole  # It brings NumPy, which a sender needn't wait for.

        def fetch(address: str, signal: Callable[[Sign], None]) -> bytes:
            path, connected, told_s = api.WHOLE_BLOBS + ref.blob, partial(signal, "connected"), monotonic()
            for data in self._transport.stream(address, path, None, self._patience_s, connected, read_whole):
                body = data
                if monotonic() > told_s + 1:
                    told_s = monotonic()
                    signal("receiving")
            return checked(body)

        return self._read(ref, fetch, SLOW_SILENCE_S)

    def put_blob(self, blob: str, data: bytes, place: int) -> Ref:
        """Have a node store a blob in all its copies. Equal numbers for `place` choose the same node."""
        race = Race(blob, self._asker(f"{api.WHOLE_BLOBS}{blob}?place={place}", data), self._suspects)
        reply = race.run(
            lambda _: self._addresses,  # As for every admin call, since it carries the whole token.
            silence_s=PATIENCE_S,
            handshake_s=SLOW_SILENCE_S,
            patience_s=4 * PATIENCE_S,
        )
        return decode_reply(reply, Ref)

    def metrics(self, address: str) -> bytes:
        return b"".join(self._transport.stream(address, "/v1/metrics", None, self._patience_s, lambda: None))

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
                    if receipts[at] is not VOID and receipts[at].segment.chain == listed.record.segment.chain:
                        receipts[at] = VOID
                receipts += [*[VOID] * (listed.number - 1 - len(receipts)), listed.record]

    def capture(self, receipt: Receipt) -> BinaryIO:
        stored = stored_capture(receipt)
        return io.BufferedReader(Download(partial(self._capture_from, stored), stored.size))

    def _capture_from(self, stored: Stored, offset: int) -> Iterator[bytes]:
        """Yield a capture's bytes from `offset` on, each shard's from its own node if that answers."""
        for stripe, index, start, size in stored.spans(offset, stored.size):
            path = f"/v1/captures?offset={sum(stripe.sizes[:index]) + start}&size={size}"
            begin = partial(self._begin, path, msgspec.json.encode(Stored((stripe,))))
            yield from self._read(stripe.ref(index), begin, SLOW_SILENCE_S, any_node=True)

    def _begin(self, path: str, body: bytes, address: str, signal: Callable[[Sign], None]) -> Iterator[bytes]:
        chunks = self._transport.stream(address, path, body, self._patience_s, lambda: signal("connected"))
        return chain([next(chunks, b"")], chunks)

    def upload(
        self,
        tap: str,
        name: str,
        body: "Body | FileSource | Path | bytes | Callable[[], Iterable[bytes]]",
        *,
        timeout_s: float = UPLOAD_PATIENCE_S,
        on_sent: Callable[[int], None] = lambda _: None,
        on_retry: Callable[[HypersumError], None] = lambda _: None,
        parent: Parent | None = None,
        separate: bool = False,
        growing: bool = False,
        before_ending: Callable[[], object] = lambda: None,
    ) -> Ack:
        """Send a capture until it is acknowledged, or has got no further for `timeout_s`.

        A copy or a merge of counted files is refused, unless it is said to be a `separate` observation.
        So is a part of a file that is still `growing`, for as long as that may become one.
        """
        from hypersum.client.upload.bodies import Body, FileSource, InMemory
        from hypersum.client.upload.driver import Upload

        options = timeout_s, on_sent, on_retry, separate, before_ending, growing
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
        from hypersum.client.upload.bundles import send_bundle
        from hypersum.protocol.uploads import Bundled

        return send_bundle(self._quiet_upload(timeout_s), tap, [Bundled(*file) for file in files])

    def upload_appends(
        self, tap: str, appends: "Sequence[Bundled]", timeout_s: float, *, separate: bool = False
    ) -> list[Ack | None]:
        """The same for the small appends of several followed files, which must fit in one bundle."""
        from hypersum.client.upload.bundles import send_appends

        return send_appends(self._quiet_upload(timeout_s, separate=separate), tap, appends)

    def _quiet_upload(self, timeout_s: float, *, separate: bool = False) -> "Upload":
        from hypersum.client.upload.driver import Upload

        options = timeout_s, lambda _: None, lambda _: None, separate
        return Upload(self._transport, self.call, self._usual, self._patience_s, *options)

    def sign_off(self, call: api.SignOff, timeout_s: float) -> list[str] | None:
        """The node that has just acknowledged a file is connected, and knows who coordinates."""
        via = list(filter(None, [self._transport.link.ended_at]))
        call = msgspec.structs.replace(call, sender=self._transport.link.marks.sign_off(call.tap))
        return self.call(call, busy_s=timeout_s, via=via, final_errors=() if timeout_s else (Busy,))

    def publish(self, day: str, timeout_s: float = PUBLISH_PATIENCE_S) -> api.DayStatus:
        """Return once a publication that covers every capture acknowledged so far is readable."""
        return self.reach(api.Publish(day), timeout_s)

    def rebuild(self, day: str, timeout_s: float = PUBLISH_PATIENCE_S) -> api.DayStatus:
        """Return once a version counted again from the stored captures is readable."""
        return self.reach(api.Rebuild(day), timeout_s)

    def reach(self, request: api.MatrixChange[api.Goal], timeout_s: float) -> api.DayStatus:
        """Make a request, and return once its goal is reached."""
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
            cause = status.waiting_for or (
                f"{status.included} of {goal.cutoff} receipts are added up"
                if status.included < goal.cutoff
                else "it is still being added up"
            )
        raise Unavailable(
            f"{request.day} is not published after {timeout_s:g} s: {cause}. "
            f"The request stands: follow it with `hypersum status {request.day}`"
        )
