"""What one node knows of the cluster, from heartbeats, and how it reaches the coordinator."""

import asyncio
import logging
import random
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import lru_cache, partial
from heapq import nsmallest
from pathlib import Path
from time import monotonic
from typing import TypeVar, cast

from msgspec.structs import replace

from hypersum.errors import Busy, Denied, HypersumError, Stale, Unavailable
from hypersum.node.disk_memory import DiskMemory
from hypersum.node.joining import ASKS_A_SECOND, ask_in_turn, pause_s
from hypersum.node.label import incarnation_of, remedies
from hypersum.node.reach import Links, Voice, Way
from hypersum.node.seat import lacks_mount_of, unmounted_text
from hypersum.node.signing import Signing, view_digest
from hypersum.node.team_heartbeats import TeamHeartbeats
from hypersum.node.tenure import is_elsewhere, since_s
from hypersum.node.transport import Peers, first_answer
from hypersum.periods import AGREE_S
from hypersum.protocol import api
from hypersum.protocol.config import DIGEST, ClusterConfig, host_of
from hypersum.protocol.messages import Echo, GetView, Heartbeat, HeartbeatTeam, Join, Refusal, TeamEchoes
from hypersum.protocol.placement import Layout
from hypersum.protocol.tls_names import key_host
from hypersum.protocol.tokens import token_digest
from hypersum.protocol.view import Grant, View, revocations_in
from hypersum.protocol.witness import NO_COMMIT, Proof, Witness
from hypersum.store.gaps import Gaps
from hypersum.work.site import all_of

T = TypeVar("T")
log = logging.getLogger(__name__)

REJOIN_S = 3.0
PROMPT_NODES = 8
WARN_S = 10.0
TRUST_VIEW_S = 60.0  # A node cut off for longer may have missed a revocation.
SURE_S = 4.0  # And after this long, a new token. The making of one waits that out: see `Heartbeats.tell_all`.


def running_s() -> float:
    """Unlike the monotonic clock, this one goes on while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def first_digest(admin_token: str) -> bytes:
    """Take `ClusterConfig.admin_token` in either form."""
    is_digest = admin_token.startswith(DIGEST)
    return bytes.fromhex(admin_token.removeprefix(DIGEST)) if is_digest else token_digest(admin_token)


@lru_cache(maxsize=1)
def _prompt_workers(layout: Layout) -> list[str]:
    """While heartbeats are late, every node asks each second."""
    workers = (member for member in layout.members.values() if member.state == "in" and not member.control)
    return nsmallest(PROMPT_NODES, (member.id for member in workers))


class Follower:
    def __init__(
        self,
        config: ClusterConfig,
        me: api.Member,
        folder: Path,
        peers: Peers,
        report: Callable[[], api.NodeReport],
    ) -> None:
        self._config, self._report = config, report
        place = me.tenure.place if me.tenure else ""
        self.memory = DiskMemory(folder, config.name, me.id, lambda *both: self.signing.proves(*both), place)
        self.me, self.peers = (
            replace(me, disk=self.memory.disk.label(me.id), tenure=self.memory.tenure),
            peers,
        )
        self._began_s = monotonic()
        self._refused_for_s = 0.0  # Since when the disk has served that its folder may not replace.
        peers.disk = self.me.disk
        self.is_hung: Callable[[], bool] = lambda: False  # Its disk.
        self.control_count, self.quorum = len(config.control), config.quorum
        self.cluster_name = config.name
        self.control_addresses = [control.address for control in config.control]
        self.voice, self.way = Voice(peers, self._audience), Way(peers, self._listeners)
        self.links = Links(peers)
        self.layout = Layout([self.me])
        self.down: frozenset[str] = frozenset()
        self.quiet: frozenset[str] = frozenset()  # Worth asking only when no other node will do.
        self.slow: frozenset[str] = frozenset()  # They count as quiet too, but for this node itself.
        self.asked_last: frozenset[str] = frozenset()  # All that are down, quiet or slow.
        self.full: frozenset[str] = frozenset()
        self.view: View | None = None
        self.heartbeat: Heartbeat | None = None
        self._grants: dict[bytes, api.Token] = {}
        self.signing = Signing()
        self.revoked_s = self._revocations(())  # By host. Its keys that were issued until then are refused.
        self._fetched: View | None = None
        self._vouched: View | None = None  # The last that matched a signed heartbeat.
        self._served: tuple[View, int, bytes] | None = None
        self.heard_s = -TRUST_VIEW_S
        self._current_s = running_s()  # Its view is at least as new as this.
        self._joined_s: float | None = None
        self._warn_s = self._warn_empty_s = 0.0
        self._mislisted = False
        self._team = TeamHeartbeats(peers)
        self._crowds: dict[str, int] = {}  # How many nodes each control node last said were asking.
        self._denied: set[str] = set()  # The control nodes that refuse its secret.
        self._gaps = Gaps(TRUST_VIEW_S)  # Between heartbeats.
        self._stagger = random.uniform(1, 2)  # All nodes lose the heartbeats at the same moment.

    def has_followed(self, within_s: float) -> bool:
        return self.view is not None and running_s() - self._current_s <= within_s

    @property
    def is_following(self) -> bool:
        return self.has_followed(TRUST_VIEW_S)

    def require_view(self) -> View:
        if self.view is None or not self.is_following:
            raise Unavailable(f"node {self.me.id} hasn't heard from a coordinator: try another node")
        return self.view

    def epoch(self) -> int:
        """Return a recent commit's number, for the id of an upload."""
        self.require_view()
        return self.heartbeat.witness.commit if self.heartbeat else 0

    @property
    def is_trusting(self) -> bool:
        """Whether the catalog that it follows is proven, and not known to be an old one."""
        return bool(self.heartbeat and self.heartbeat.trusted)

    @property
    def term_id(self) -> str:
        """Of the last heartbeat. A coordinator that loses power can't call off what it has asked for."""
        return self.heartbeat.witness.term_id if self.heartbeat else ""

    @property
    def stands_back(self) -> bool:
        """Whether work that can wait should, since a close may be under way. That never lasts long."""
        return bool(self.is_following and self.heartbeat and self.heartbeat.stands_back)

    @property
    def table_waits(self) -> bool:
        return bool(self.is_following and self.heartbeat and self.heartbeat.table_waits)

    @property
    def follows_lost_catalog(self) -> bool:
        return bool(self.is_following and self.heartbeat and self.heartbeat.halted and not self.is_trusting)

    def token(self, secret: str, digest: bytes | None = None) -> api.Token:
        """With a `digest`, return that one's token instead."""
        self.require_view()
        if token := self._grants.get(digest or token_digest(secret)):
            if token.has_expired(self._now_s()):
                raise Denied(f"the token {token.name!r} has expired: ask an admin for a new one")
            return token
        if not self.is_trusting:  # A tap that is denied stops for good, and its token may yet come back.
            raise Unavailable(
                "the token is revoked, or was lost with the catalog, which is halted or waits for its nodes: "
                "an operator must run `hypersum health` with the cluster's first client.toml"
            )
        if not self._knows_all_tokens():
            raise Unavailable(f"node {self.me.id} doesn't know the token, which may be new: try another node")
        raise Denied("the token is unknown or revoked: ask an admin for one (`hypersum token create`)")

    def _now_s(self) -> float:
        """Return the cluster's time. Its own clock is more exact if they agree, since a beat may be late."""
        own_s, beat = time.time(), self.heartbeat
        told_s = beat.clock_s + monotonic() - self.heard_s if beat and beat.clock_s else own_s
        return own_s if abs(own_s - told_s) <= AGREE_S else told_s

    def _knows_all_tokens(self) -> bool:
        return self.has_followed(SURE_S)

    def roster(self) -> api.Roster:
        view = self.require_view()
        welcome = (member for member in view.members if member.address not in self.peers.barred)
        members = tuple(m for m in welcome if not (m.drained and m.id in self.down))
        down = self.down & {m.id for m in members}
        return api.Roster(members, down, self.quiet | self.slow, view.groups, self.full)

    def some_workers(self, count: int) -> list[api.Member]:
        """Draw up to so many nodes that answer their heartbeats, and aren't control nodes."""
        drawn = random.choices(ring, k=4 * count) if (ring := self.layout.ring) else ()
        return [m for m in drawn if not (m.control or m.id in self.down or m.id in self.quiet)][:count]

    def _listeners(self) -> list[str]:
        """A node that can call only the coordinator is of no more use than one that can call nobody."""
        others = (m for m in self.layout.members.values() if m.id not in self.down and m.id not in self.quiet)
        apart = self.me.address, self.heartbeat and self.heartbeat.coordinator
        return [member.endpoint for member in others if member.state == "in" and member.address not in apart]

    def _audience(self) -> list[str]:
        """With only one listener either may be at fault, so then the coordinator settles it."""
        listeners, beat = self._listeners(), self.heartbeat
        if len(listeners) == 1 and beat and beat.coordinator != self.me.address:
            listeners.append(beat.coordinator)
        return listeners

    def is_retired(self, host: str) -> bool:
        """Whether there has been a control node on that host, and each one there is drained."""
        members = self.layout.members.values() if self.is_following and self.is_trusting else ()
        return {m.drained for m in members if m.control and host_of(m.address) == host} == {True}

    async def _fetch_view(self, heartbeat: Heartbeat) -> View:
        view, wanted = self._fetched, (heartbeat.witness.term_id, heartbeat.view)
        ask = self.way.call if heartbeat.via == heartbeat.coordinator else self.peers.call
        if view and (view.term_id, view.number) != wanted:
            view = View.decode(await ask(heartbeat.via, GetView(view.number))).completed(view)
        self._fetched = view = view or View.decode(await ask(heartbeat.via, GetView()))
        if (view.term_id, view.number) != wanted:
            raise Unavailable(f"{heartbeat.via} has had a later heartbeat, or follows another coordinator")
        if heartbeat.view_digest and view is not self._vouched:
            if view_digest(view) != heartbeat.view_digest:
                self._fetched = None
                raise Unavailable(f"{heartbeat.via} gave another view than the coordinator has signed")
            self._vouched = view
        return view

    async def on_heartbeat(self, heartbeat: Heartbeat) -> Echo:
        self.voice.on_heartbeat()
        self.way.on_heartbeat(heartbeat.coordinator)
        # A backlog delays calls on sound links too.
        self.links.on_heartbeat(
            lambda at: not (self.voice.is_mute or heartbeat.pause_s or at in self.peers.down)
        )
        view, witness = await self._fetch_view(heartbeat), heartbeat.witness
        # An older copy under the mount point has the disk's label, so it is sent the disk's heartbeats.
        if not self.view and any(m.id == self.me.id and lacks_mount_of(self.me, m) for m in view.members):
            raise Unavailable(unmounted_text(self.me, self.me.id))
        if not self.view and self.me.role == "disk" and self.me.volume and self._joined_s is None:
            raise Unavailable(f"node {self.me.id} has yet to be admitted on its file system")
        last = self.heartbeat.witness if self.heartbeat else witness
        if last.term_id == witness.term_id and last.commit > witness.commit:
            raise Unavailable(f"node {self.me.id} has had a later heartbeat")
        # A deposed coordinator looks the same as a catalog that has gone backwards. It finds out
        # which it is when it tries to commit the halt.
        ahead, disk = self.memory.is_ahead_of(view.lineage, witness.term_id), self.memory.disk
        if not ahead and view is not self.view and self._is_listed_elsewhere(view):
            raise Unavailable(f"node {self.me.id} has a copy of its disk, which has yet to be admitted")
        if not ahead or (heartbeat.halted and not heartbeat.trusted):
            is_news = view is not self.view
            self._follow(heartbeat, view)
            if is_news and not heartbeat.trusted:
                await self.memory.note_halt(heartbeat, view)
        if not (heartbeat.trusted or self.is_hung()):  # A restore may wait for it.
            self.take_word()
        echo = Echo(self._report(), 0, sent_s=running_s())
        if ahead:
            return self.memory.testimony(disk, echo)
        if not heartbeat.trusted:  # It tells nobody anything, and mustn't make an old disk a witness.
            return replace(echo, term_id=self.memory.noted_term)
        self.memory.note(heartbeat, view, self.down)
        if self.memory.has_dropped_an_admin and not self.is_hung():
            await self.memory.save()  # The revocation returns once all have answered.
        return replace(echo, of_halts=self.memory.disk.of_halts, keeps_proofs=bool(heartbeat.proof))

    def _is_listed_elsewhere(self, view: View) -> bool:
        return any(member.id == self.me.id and is_elsewhere(self.me, member) for member in view.members)

    async def answer(self, heartbeat: Heartbeat) -> Echo:
        return self.signing.sealed(await self.on_heartbeat(heartbeat), self.me.id, heartbeat)

    def _follow(self, heartbeat: Heartbeat, view: View) -> None:
        if view is not self.view:
            # A restore brings back what the node said of itself before, such as its old zone.
            own = next((member for member in view.members if member.id == self.me.id), self.me)
            self._mislisted = replace(own, state="in", drained=False, changed=0) != self.me
            if not self.view or view.checksum != self.view.checksum:  # Much is worked out once for each.
                self.layout = Layout(view.members, view.groups)
            self._grants = {grant.digest: grant.token for grant in view.grants}
            self._shut_out(view)
        if view is not self.view or not self.heartbeat or heartbeat.liveness != self.heartbeat.liveness:
            down, quiet, self.full, slow = view.unpack(heartbeat.liveness, 4)
            for node in slow - self.slow:  # Only now, since whoever calls it later has no other node to ask.
                self.peers.give_up_hasty_calls(self.layout.members[node].address)
            self.slow = slow
            self.down, self.quiet = down - {self.me.id}, (quiet | self.slow) - down - {self.me.id}
            self.asked_last = self.down | self.quiet | slow
            # A dead node's address may have gone to its replacement.
            quiet &= self.quiet
            others = view.members if self.down or quiet else ()
            up = {m.address for m in others if m.id not in self.down and m.id not in quiet}
            self.peers.down, self.peers.quiet = (
                frozenset(self.layout.members[node].address for node in nodes) - up
                for nodes in (self.down, quiet)
            )
        if self.term_id == heartbeat.witness.term_id:
            self._gaps.note(min(REJOIN_S, monotonic() - self.heard_s), monotonic())
        self.view, self.heartbeat, self.heard_s = view, heartbeat, monotonic()
        if heartbeat.follows_s <= running_s():  # Or it is from before the machine's last boot.
            self._current_s = max(self._current_s, heartbeat.follows_s)
        # The view is right, and the echo's `boot` tells of the restart. A join that came a long pause
        # later would cost the coordinator a connection, and undo a drain that had begun in between.
        listed = self.layout.members.get(self.me.id)
        if self._joined_s is None and listed and replace(listed, changed=0) == self.me:
            self._joined_s = monotonic()

    def _revocations(self, grants: Iterable[Grant]) -> dict[str, float]:
        """Those that the disk remembers count too, since a lost catalog has none."""
        known = revocations_in(grants) | self.memory.revocations
        return dict(sorted((str(grant.token.tap), grant.token.created_s) for grant in known))

    def _shut_out(self, view: View) -> None:
        self.revoked_s = self._revocations(view.grants)
        members = sorted(view.members if self.revoked_s else (), key=lambda member: member.enrolled_s)
        self.peers.barred = frozenset(
            address
            for address, enrolled_s in {member.address: member.enrolled_s for member in members}.items()
            if enrolled_s <= self.revoked_s.get(key_host(address), -1)
        )

    async def on_heartbeat_team(self, call: HeartbeatTeam) -> TeamEchoes:
        follows_s = dict(zip(call.team, call.follows_s, strict=True))
        own = await self.answer(replace(call.heartbeat, follows_s=follows_s.get(self.me.id, 0)))
        echoes, late = await self._team.pass_on(call, self.me)
        return call.reply_with({self.me.id: own} | echoes, late)

    def offer_view(self, view: View) -> None:
        """Take the view of the coordinator on this node, for others to fetch."""
        self._fetched = view

    async def on_get_view(self, call: GetView) -> bytes:
        if self._fetched is None:
            raise Unavailable(f"node {self.me.id} has no view yet")
        # A whole team asks for the same.
        if not self._served or self._served[0] is not self._fetched or self._served[1] != call.known:
            self._served = self._fetched, call.known, self._fetched.since(call.known).encode()
        return self._served[2]

    async def remember(
        self, witness: Witness, proof: Proof | None = None, written: Witness = NO_COMMIT
    ) -> None:
        """In a node of several processes, this goes to the one that writes the label."""
        await self.memory.remember(witness, proof, written)

    async def run(self) -> None:
        await self.memory.save()  # The label is on the disk before anyone is told of it.
        try:
            await all_of([self._stay_joined(), self.memory.keep_saving()])
        finally:
            await self.memory.save()

    async def _stay_joined(self) -> None:
        """Join, and join again whenever the heartbeats stop."""
        while True:
            if self._is_adrift():
                self._warn_s = monotonic() + WARN_S
                await first_answer(
                    (partial(self._join, c.address) for c in self._config.control), patience_s=0
                )
            await asyncio.sleep(1.0)

    def take_word(self) -> None:
        """An operator may give it while the node waits."""
        with suppress(OSError):
            self.memory.take_word(self._refused_for_s)
        if self.me.tenure != self.memory.tenure:
            self.me, self._mislisted = replace(self.me, tenure=self.memory.tenure), True

    def cluster_size(self) -> int:
        """Return the most nodes that this one has heard of, or 0."""
        known = len(self.view.members) if self.view else self.memory.disk.in_service
        return max([known, *self._crowds.values()])

    def _crowd(self) -> int:
        """A few workers never hold back, so that a catalog which has been emptied soon hears of its past."""
        size = self.cluster_size()
        if size <= PROMPT_NODES or (self.view and self.me.id in _prompt_workers(self.layout)):
            return min(size, PROMPT_NODES)
        # A coordinator whose heartbeats have been slow has time for as many times fewer joins.
        return round(size * max(1, self._gaps.patience_s(monotonic())))

    def _is_adrift(self) -> bool:
        return self._is_forgotten() and not self.is_hung()  # A join would put it back into service.

    def _is_forgotten(self) -> bool:
        # A change of coordinator mustn't bring a large cluster's every node to the control nodes.
        # Nor must a first heartbeat that is late because many are joining.
        if self._joined_s is None or self._mislisted:
            return True
        late_s = monotonic() - max(self.heard_s, self._joined_s) - REJOIN_S
        return late_s > 0 and late_s > self._stagger * self._crowd() / ASKS_A_SECOND

    async def _join(self, control: str) -> None:
        """Ask one control node, or an unlisted coordinator that it names, until there is no more need."""
        drain, address = None, control
        while self._is_adrift():
            self.take_word()
            call = Join(
                self.me, self._joined_s is None, drain, self.memory.title, monotonic() - self._began_s
            )
            try:
                refusal = await ask_in_turn(self.peers, address, call, self.cluster_size())
            except Unavailable as error:
                refusal = Refusal(str(error))
            except Denied as error:
                refusal = self._on_denied(address, error)
            if refusal is None:
                self._denied.clear()
                self._joined_s, self._mislisted = monotonic(), False
                return
            if refusal.drain not in (None, drain):
                drain = refusal.drain
                continue
            if refusal.rival:
                await self._give_way(refusal.rival, refusal.reason)
            if address == control and refusal.coordinator not in ("", *self.control_addresses):
                address = refusal.coordinator
                continue
            if refusal.unmounted:
                self.warn_of_folder(refusal.reason)
            elif refusal.displaced:
                self.wait_for_word(refusal.displaced)
            if refusal.unmounted or refusal.displaced:
                self._warn_s = monotonic() + WARN_S  # The standbys' refusals would only distract.
            elif monotonic() > self._warn_s:
                log.warning("can't join the cluster: %s", refusal.reason)
                self._warn_s = monotonic() + WARN_S
            self._crowds[address] = refusal.crowd or self._crowds.get(address, 0)
            address = control
            # Those that never hold back ask once a second, or eight of them would double the asking.
            await asyncio.sleep(pause_s(max(self._crowd(), min(self.cluster_size(), ASKS_A_SECOND))))

    def wait_for_word(self, displaced: api.Member) -> None:
        """Log, now and then, why this node waits."""
        self._refused_for_s = since_s(displaced)
        folder, has_served = self.memory.folder, self.memory.title.has_served
        what = "is a copy or an earlier disk" if has_served else "is empty"
        known = f"may be in the place of the disk of node {displaced.id}"
        self.warn_of_folder(f"{folder} {what}, and {known}: {remedies(folder, has_served=has_served)}")

    def warn_of_folder(self, reason: str) -> None:
        if monotonic() > self._warn_empty_s:
            self._warn_empty_s = monotonic() + WARN_S
            log.error(reason)

    def _on_denied(self, address: str, error: Denied) -> Refusal:
        """Stop this node if most others refuse its secret. One of them may have the wrong file itself."""
        self._denied.add(address)
        if 2 * len(self._denied) > len(set(self.control_addresses) - {self.me.address}):
            raise error
        return Refusal(str(error))

    async def _give_way(self, rival: api.Member, reason: str) -> None:
        """Stop this node."""
        if incarnation_of(rival.disk) != self.memory.disk.incarnation:
            raise HypersumError(reason)
        await self.memory.stop_as_copy()

    async def ask(self, call: api.Call[T], patience_s: float) -> T:
        """Return the coordinator's answer, waiting up to `patience_s` for a new one to take over."""
        give_up_s = monotonic() + patience_s
        if not isinstance(call, api.Change) or call.stamp:
            return await self._ask(call, give_up_s)
        while True:
            call = call.stamped(await self._ask(api.GetStamp(call.in_halt), give_up_s))
            try:
                return cast(T, await self._ask(call, give_up_s))
            except Stale as error:
                if monotonic() > give_up_s:
                    raise Unavailable(str(error)) from error

    async def _ask(self, call: api.Call[T], give_up_s: float) -> T:
        while True:
            try:
                if self.heartbeat is None:
                    raise Unavailable("the cluster has no coordinator yet")
                return await self.way.call(self.heartbeat.coordinator, call)
            except Unavailable as error:
                if isinstance(error, Busy) or monotonic() > give_up_s:
                    raise
            await asyncio.sleep(0.1)
