"""Makes a request of whichever nodes can answer it: a call of any node, and a read of a blob's holders.

No one node matters to any request, and every request ends: with an answer, or with one error
after a bounded wait.
"""

import random
import threading
from collections.abc import Callable, Sequence
from math import inf
from pathlib import Path
from time import monotonic, sleep
from typing import TYPE_CHECKING, NamedTuple, Self, TypeVar, cast

import msgspec
from msgspec.structs import replace

from hypersum.client.net.hedged_call import HANDSHAKE_SILENCE_S, Ask, Race, Sign, Suspects
from hypersum.client.net.link import MAX_STRETCH
from hypersum.client.net.transport import Failure, Transport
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
from hypersum.paths import is_dir
from hypersum.plan.archived import is_archived
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import Ref, Stored
from hypersum.protocol import api
from hypersum.protocol.config import ClientConfig, load
from hypersum.protocol.uploads import PAD, OpenUpload

if TYPE_CHECKING:
    from hypersum.protocol.placement import Layout

T = TypeVar("T")

PATIENCE_S = 30.0  # Several times what replacing the coordinator takes.
# How long a connected node may be silent before another is asked too.
READ_SILENCE_S = 0.5
CALL_SILENCE_S = 1.25  # GetDay may wait a second for its goal.
SLOW_SILENCE_S = api.CALL_S + 1
ROSTER_AGE_S = 0.5  # Threads that want a newer roster within this time share one.
ROSTER_PATIENCE_S = 2.0


class _Map(NamedTuple):
    layout: "Layout"
    down: frozenset[str]
    quiet: frozenset[str]  # These are asked last.
    asked_s: float  # -inf once a newer roster has been asked for in vain.

    @classmethod
    def of(cls, asked_s: float, roster: api.Roster) -> "_Map":
        from hypersum.protocol.placement import Layout  # It brings NumPy, which a sender needn't wait for.

        return cls(Layout(roster.members, roster.groups), roster.down, roster.quiet, asked_s)


class Requester:
    def __init__(
        self, client_file: Path | str, *, token: str | None = None, patience_s: float = PATIENCE_S
    ) -> None:
        """Read a client file, without connecting yet. A `token` replaces the file's."""
        path = Path(client_file)
        if is_dir(path) or str(path).startswith("s3:/"):
            raise HypersumError(f"{path} is a folder: this needs a cluster's client file, client.toml")
        self.config = load(path, ClientConfig)
        if token is not None:
            self.config = replace(self.config, token=token)
        try:
            self._transport = Transport(self.config)
        except ValueError as error:
            raise HypersumError(f"{path}: {error}") from error
        self._addresses = random.sample(self.config.addresses, len(self.config.addresses))
        self._patience_s = patience_s
        self._suspects = Suspects()
        self._map: _Map | None = None
        self._map_asked_s = 0.0
        per_process(self, type(self)._make_locks)

    def _make_locks(self) -> None:
        self._map_lock = threading.Lock()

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
            # A new stamp doesn't begin the wait for a busy cluster again, but it does get its answer.
            if (late_s := monotonic() - began_s - max(patience_s, busy_s)) > 0:
                final_errors = (*final_errors, Busy)
            stamp = stamp or self._race(api.GetStamp(call.in_halt), patience_s, left_s, via, call.route())
            call, stamp = call.stamped(stamp), None
            try:
                return cast(T, self._race(call, patience_s, left_s, via, final_errors=final_errors))
            except Stale as error:
                if late_s > api.STAMP_S:
                    raise Unavailable(
                        f"gave up after {monotonic() - began_s:.0f} s, since each try was held up, or was "
                        "overtaken by another call or a new coordinator: see `hypersum health`"
                    ) from error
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
        post = self._asker(route, msgspec.json.encode(call))

        def ask(address: str, signal: Callable[[Sign], None]) -> bytes:
            reply = post(address, signal)
            if reply.lstrip().startswith(b'{"error":'):  # It had waited in a queue, behind its status.
                raise from_status((failure := decode_reply(reply, Failure)).status, failure.error)
            return reply

        name = (what or route).rpartition("/")[2]
        reply = Race(name, ask if isinstance(call, OpenUpload) else post, self._suspects).run(
            lambda _: [*via, *self._addresses],
            silence_s=SLOW_SILENCE_S if slow else CALL_SILENCE_S * stretch,
            # All senders may start together, and each should then cost the control nodes one handshake.
            handshake_s=HANDSHAKE_SILENCE_S * (MAX_STRETCH if first_lease else stretch),
            patience_s=patience_s,
            busy_s=busy_s,
            # An upload that has begun doesn't wait with its parts on the disks, but asks for room.
            final_errors=(DiskFull,) if isinstance(call, OpenUpload) and call.ticket else final_errors,
        )
        return decode_reply(reply, call.reply())

    def _recount(self, call: api.Recount) -> None:
        post = self._asker(call.route(), msgspec.json.encode(call))

        def ask(address: str, signal: Callable[[Sign], None]) -> None:
            # The reply starts before the outcome is known, so a failure comes as its body.
            if failure := decode_reply(post(address, signal), Failure | None):  # type: ignore[arg-type]
                raise from_status(failure.status, failure.error)

        stripe = stored_capture(call.receipt.record).stripes[0]
        self._read(Ref(stripe.blob, stripe.holders, 0, 0), ask, SLOW_SILENCE_S, any_node=True)

    def live_teams(self) -> list[dict[str, int]]:
        """Return the cores of each team's nodes that are up, and that do bulk work."""
        layout, down, quiet, _ = self._get_map(True)
        return layout.working_teams(down | quiet) or layout.working_teams(down)

    def node_of(self, holder: str) -> str:
        member = self._get_map(False).layout.member(holder)
        return member.id if member else holder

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
        """A blob that its holders lack may have moved. Only a roster from after that shows that it hasn't."""
        if is_archived(ref):
            race = Race(ref.blob, ask, self._suspects)
            return race.run(lambda _: self._addresses, silence_s=SLOW_SILENCE_S, patience_s=self._patience_s)
        find, patience_s = self._near(ref, any_node, only_up), patience_s or self._patience_s
        missed_s = give_up_s = inf
        while True:
            race = Race(ref.blob, ask, self._suspects)
            try:
                local_errors = NotFound, Corrupt, InvariantError
                return race.run(find, silence_s=silence_s, patience_s=patience_s, local_errors=local_errors)
            except NotFound as error:
                missed_s = min(missed_s, race.first_refused_s)
                is_current = self._get_map(False).asked_s > missed_s - ROSTER_AGE_S
                if is_current and race.has_heard_from(find(False)):
                    raise
                if monotonic() > (give_up_s := min(give_up_s, monotonic() + patience_s)):
                    raise Unavailable(
                        f"{ref.blob} is not where it was, and no node says whether it has moved: "
                        "see `hypersum health`"
                    ) from error
            sleep(ROSTER_AGE_S)

    def _near(self, ref: Ref, any_node: bool, only_up: bool = False) -> Callable[[bool], list[str]]:
        def find(again: bool) -> list[str]:
            layout, down, quiet, _ = self._get_map(again or only_up)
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
                self._map = _Map.of(monotonic(), self.call(api.GetRoster()))
            elif fresh and monotonic() > self._map_asked_s + ROSTER_AGE_S:
                # Reads need no coordinator, so they go on with the old roster while there is none.
                try:
                    self._map = _Map.of(monotonic(), self.call(api.GetRoster(), patience_s=ROSTER_PATIENCE_S))
                except Unavailable:
                    self._map = self._map._replace(asked_s=-inf)
                self._map_asked_s = monotonic()
            return self._map


def decode_reply(reply: bytes, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(reply, type=kind)
    except msgspec.DecodeError as error:
        raise HypersumError(f"the cluster's reply is not understood ({error}): upgrade hypersum") from error


def stored_capture(receipt: Receipt) -> Stored:
    if receipt.stored is None:
        raise NotFound(f"{receipt.tap}/{receipt.name}: the capture is no longer kept")
    return receipt.stored
