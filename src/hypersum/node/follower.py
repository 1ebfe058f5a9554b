"""What one node knows of the cluster, from the coordinator's pulses, and how it reaches the coordinator."""

import asyncio
import hashlib
import logging
import os
import random
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from time import monotonic
from typing import TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from hypersum.errors import Busy, Denied, HypersumError, Unavailable
from hypersum.node.joining import ASKS_A_SECOND, ask_in_turn, crowd_in, pause_s
from hypersum.node.transport import Peers, first_answer
from hypersum.plan.records import Versioned
from hypersum.protocol import api
from hypersum.protocol.bulletin import Bulletin
from hypersum.protocol.config import ClusterConfig
from hypersum.protocol.messages import CountInService, Echo, GetBulletin, Join, Pulse, PulseTeam
from hypersum.protocol.placement import Layout
from hypersum.protocol.witness import Witness
from hypersum.store import durable
from hypersum.store.blobs import Blobs
from hypersum.store.folder import CATALOG_FILE
from hypersum.work.site import all_of

T = TypeVar("T")
log = logging.getLogger(__name__)

DISK_FORMAT = 1
ECHO_S = 1.0  # How long a relay waits for each node.
REJOIN_S = 3.0
WARN_S = 10.0
TRUST_BULLETIN_S = 60.0  # A node cut off for longer may have missed a revocation.
SAVE_WITNESS_S = 5.0


class Disk(Struct, frozen=True):
    """The label of a node's folder."""

    cluster: str
    incarnation: str
    witness: Witness = Witness("", 0)
    in_service: int = 0  # How many nodes then were, which tells a restore how many to wait for.
    format: int = DISK_FORMAT


def token_digest(secret: str) -> bytes:
    return hashlib.sha256(secret.encode(errors="replace")).digest()


def _read_disk(path: Path, cluster: str) -> Disk:
    try:
        # The format is read first, since a newer label may have other fields and would pass for damaged.
        label = path.read_bytes()
        if (found := msgspec.json.decode(label, type=Versioned).format) > DISK_FORMAT:
            raise HypersumError(f"{path.parent} has format {found}, from a newer hypersum: upgrade this one")
        disk = msgspec.json.decode(label, type=Disk)
    except (FileNotFoundError, ValueError, msgspec.DecodeError):
        if path.with_name(CATALOG_FILE).exists() and Blobs(path.parent).days():
            raise HypersumError(
                f"{path.parent} was made by `build`, and a node would delete its matrices: "
                "give this node another folder"
            ) from None
        # New, or damaged: its blobs are checked one by one.
        return Disk(cluster, os.urandom(8).hex())
    if disk.cluster != cluster:
        raise HypersumError(f"{path.parent} belongs to cluster {disk.cluster}: give this node another folder")
    return disk


class Follower:
    def __init__(
        self,
        config: ClusterConfig,
        me: api.Member,
        folder: Path,
        peers: Peers,
        report: Callable[[], api.NodeReport],
    ) -> None:
        self.me, self.peers = me, peers
        self.control_count = len(config.control)
        self.layout = Layout([me])
        self.down: frozenset[str] = frozenset()
        self.quiet: frozenset[str] = frozenset()  # Worth asking only when no other node will do.
        self.bulletin: Bulletin | None = None
        self.pulse: Pulse | None = None
        self._config, self._report, self._path = config, report, folder / "disk.json"
        self.disk = self._saved = _read_disk(self._path, config.name)
        self._grants: dict[bytes, api.Token] = {}
        self._fetched: Bulletin | None = None
        self._pulsed_s = self._saved_s = -TRUST_BULLETIN_S
        self._saving = asyncio.Lock()
        self._joined_s: float | None = None
        self._warn_s = 0.0
        self._crowds: dict[str, int] = {}  # How many nodes each control node last said were asking.
        self._stagger = random.uniform(1, 2)  # All nodes lose the pulses at the same moment.

    def require_bulletin(self) -> Bulletin:
        if self.bulletin is None or monotonic() - self._pulsed_s > TRUST_BULLETIN_S:
            raise Unavailable(f"node {self.me.id} hasn't heard from a coordinator: try another node")
        return self.bulletin

    def epoch(self) -> int:
        """Return a recent commit's number, for the id of an upload."""
        self.require_bulletin()
        return self.pulse.witness.commit if self.pulse else 0

    def token(self, secret: str, role: api.Role = "read") -> api.Token:
        self.require_bulletin()
        if token := self._grants.get(token_digest(secret)):
            return token
        if self.pulse and self.pulse.halted:
            # A tap that is denied stops for good, and a restore may bring its token back.
            raise (Unavailable if role == "tap" else Denied)(
                "the token is revoked, or was lost with the catalog, which is halted: "
                "an operator must run `hypersum cluster restore` with the cluster's first client.toml"
            )
        raise Denied("the token is unknown or revoked: ask an admin for one (`hypersum token create`)")

    async def on_pulse(self, pulse: Pulse) -> Echo:
        bulletin = known = self._fetched
        if bulletin is None or bulletin.id != pulse.bulletin:
            news = await self.peers.call(pulse.via, GetBulletin(known.id if known else ""))
            bulletin = self._fetched = news.completed(known) if known and news.partial else news
        if not bulletin.id.startswith(pulse.witness.reign):
            raise Unavailable(f"{pulse.via} follows another coordinator")
        seen = self.disk.witness
        # A deposed coordinator looks the same as a catalog that has gone backwards. It finds out
        # which it is when it tries to commit the halt.
        ahead = not bulletin.lineage.includes(seen, pulse.witness.reign)
        if not ahead and (pulse.witness.reign != seen.reign or pulse.witness.commit > seen.commit):
            self.disk = replace(self.disk, witness=pulse.witness)
        if not ahead or pulse.halted:
            self._follow(pulse, bulletin, ahead=ahead)
        return Echo(self._report(), ahead=seen.commit if ahead else 0)

    def _follow(self, pulse: Pulse, bulletin: Bulletin, *, ahead: bool) -> None:
        if bulletin is not self.bulletin:
            if not ahead:
                holders = {m.id for m in bulletin.members if m.state != "out" and not m.drained}
                self.disk = replace(self.disk, in_service=len(holders) if self.me.id in holders else 0)
            self.bulletin, self.layout = bulletin, Layout(bulletin.members)
            self._grants = {grant.digest: grant.token for grant in bulletin.grants}
        members = self.layout.members
        # The roster is right, and the echo's `boot` tells of the restart. A join that came a long pause
        # later would cost the coordinator a connection, and undo a drain that had begun in between.
        if (
            self._joined_s is None
            and self.me.id in members
            and replace(members[self.me.id], heirs=()) == self.me
        ):
            self._joined_s = monotonic()
        self.pulse, self.down, self._pulsed_s = pulse, pulse.down - {self.me.id}, monotonic()
        self.quiet = pulse.quiet - {self.me.id}
        self.peers.down, self.peers.quiet = (
            frozenset(members[node].address for node in nodes if node in members)
            for nodes in (self.down, self.quiet)
        )

    async def on_pulse_team(self, call: PulseTeam) -> dict[str, Echo]:
        echoes = {self.me.id: await self.on_pulse(call.pulse)}
        pulse = replace(call.pulse, via=self.me.address)

        async def pass_on(node: str, address: str) -> None:
            with suppress(HypersumError, TimeoutError):
                async with asyncio.timeout(ECHO_S):
                    echoes[node] = await self.peers.call(address, pulse)

        await asyncio.gather(*(pass_on(*pair) for pair in call.team.items() if pair[0] != self.me.id))
        return echoes

    def offer_bulletin(self, bulletin: Bulletin) -> None:
        """Take the bulletin of the coordinator on this node, for others to fetch."""
        self._fetched = bulletin

    async def on_get_bulletin(self, call: GetBulletin) -> Bulletin:
        if self._fetched is None:
            raise Unavailable(f"node {self.me.id} has no bulletin yet")
        return self._fetched.since(call.known)

    async def on_count_in_service(self, _: CountInService) -> int:
        return self.disk.in_service

    async def remember(self, witness: Witness) -> None:
        """Make a commit that is about to be acknowledged part of this disk's memory."""
        if witness.commit > self.disk.witness.commit:
            self.disk = replace(self.disk, witness=witness)
        await self.save()

    async def save(self) -> None:
        def write(disk: Disk) -> None:
            with durable.writing(self._path) as file:
                file.write(msgspec.json.encode(disk))

        wanted = self.disk.witness.commit
        async with self._saving:
            if self._saved.witness.commit < wanted or self._saved_s < 0:
                disk = self.disk
                # A full disk costs one witness of many, and mustn't cost an acknowledgement.
                with suppress(OSError):
                    await asyncio.to_thread(write, disk)
                self._saved, self._saved_s = disk, monotonic()

    async def run(self) -> None:
        try:
            await all_of([self._stay_joined(), self._keep_saving()])
        finally:
            await self.save()

    async def _keep_saving(self) -> None:
        while True:
            await self.save()
            await asyncio.sleep(SAVE_WITNESS_S)

    async def _stay_joined(self) -> None:
        """Join, and join again whenever the pulses stop."""
        while True:
            if self._is_adrift():
                self._warn_s = monotonic() + WARN_S
                await first_answer(
                    (partial(self._join, c.address) for c in self._config.control), patience_s=0
                )
            await asyncio.sleep(1.0)

    def _cluster_size(self) -> int:
        """Return the most nodes that this one has heard of, or 0."""
        known = len(self.bulletin.members) if self.bulletin else self.disk.in_service
        return max([known, *self._crowds.values()])

    def _is_adrift(self) -> bool:
        # A change of coordinator mustn't bring a large cluster's every node to the control nodes.
        patience_s = REJOIN_S + self._stagger * self._cluster_size() / ASKS_A_SECOND
        # Nor must a first pulse that is late because many are joining.
        return self._joined_s is None or monotonic() > max(self._pulsed_s, self._joined_s) + patience_s

    async def _join(self, address: str) -> None:
        """Ask one control node until it agrees, or there is no more need."""
        while self._is_adrift():
            call = Join(self.me, restarted=self._joined_s is None)
            try:
                await ask_in_turn(self.peers, address, call, self._cluster_size())
                self._joined_s = monotonic()
            except Unavailable as error:
                if monotonic() > self._warn_s:
                    log.warning("can't join the cluster: %s", error)
                    self._warn_s = monotonic() + WARN_S
                self._crowds[address] = crowd_in(error) or self._crowds.get(address, 0)
                await asyncio.sleep(pause_s(self._cluster_size()))

    async def ask(self, call: api.Call[T], patience_s: float) -> T:
        """Return the coordinator's answer, waiting up to `patience_s` for a new one to take over."""
        give_up_s = monotonic() + patience_s
        while True:
            try:
                if self.pulse is None:
                    raise Unavailable("the cluster has no coordinator yet")
                return await self.peers.call(self.pulse.coordinator, call)
            except Unavailable as error:
                if isinstance(error, Busy) or monotonic() > give_up_s:
                    raise
            await asyncio.sleep(0.1)
