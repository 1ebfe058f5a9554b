"""The supervisor of a control node's etcd member. etcd is never started any other way.

Plain etcd loses acknowledged writes when a member returns on an old or empty disk. Here a member starts
behind a leader (`joining`), or else when the `gate` allows. A folder on which etcd fails is kept
until the same program has caught up in a new one, which shows that the folder was the cause.
"""

import asyncio
import contextlib
import logging
import secrets
import subprocess
from collections.abc import Awaitable, Callable, Container
from pathlib import Path
from time import monotonic
from typing import NoReturn

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from hypersum.errors import Corrupt, HypersumError, Unavailable
from hypersum.etcd import folder as etcd_folder
from hypersum.etcd import gate, inspection, joining, onlooker, upkeep
from hypersum.etcd import process as etcd_process
from hypersum.etcd.gate import Advert, Progress, Reminder, Start
from hypersum.etcd.members import ASK_S, Members, Status
from hypersum.paths import exists
from hypersum.protocol.config import CONTROL_COUNTS, ClusterConfig, host_of
from hypersum.protocol.tls import Identity
from hypersum.store.catalog import Catalog
from hypersum.store.etcd import EtcdCatalog, EtcdReply, parse
from hypersum.store.sqlite import SqliteCatalog

log = logging.getLogger(__name__)

GATE_POLL_S = 0.1
RECORD_S = 0.1  # A folder's record of its progress is at most about this far behind.
WATCH_POLL_S = 0.5
CATCH_UP_S = 300.0  # For a member to serve once the others do, with a whole snapshot to fetch.
GIVE_WAY_S = 5.0
AUDIT_EVERY_S = 600.0
COUNT_EVERY_S = 2.0
AGAIN_S = 5.0  # Before an audit that too few answered, or another try at making room.
REPORT_EVERY_S = 10.0
MAX_BACKOFF_S = 30.0


class Behind(Struct, frozen=True):
    """The running cluster that a member may join."""

    founding: str
    partial_starts: int
    branches: tuple[str, ...]
    peer_urls: dict[str, str]

    def continues(self, progress: Progress) -> bool:
        """Whether the folder is known to have been through the same partial starts, and no others."""
        is_named = self.partial_starts == progress.partial_starts == len(self.branches)
        return is_named and self.branches == progress.branches


def _running(adverts: list[Advert | None], founding: str) -> list[Progress]:
    """A member that waits may be of a rival history."""
    return [a.progress for a in adverts if a and a.state == "running" and a.progress.founding == founding]


def open_catalog(
    config: ClusterConfig,
    config_dir: Path,
    identity: Identity,
    is_slow: Callable[[str], bool] = lambda _: False,
) -> Catalog:
    if config.catalog == "sqlite":
        return SqliteCatalog(config_dir / config.sqlite_path)
    addresses = [etcd_process.client_address(member) for member in config.etcd_members]
    return EtcdCatalog(addresses, identity.etcd_context, is_slow)


class EtcdMember:
    """Any node may make and run one. On a node that `config.etcd_members` omits, it only looks on."""

    def __init__(
        self, config: ClusterConfig, config_dir: Path, data_dir: Path, node_id: str, identity: Identity
    ) -> None:
        ids = [member.id for member in config.etcd_members]
        self._named = len(ids) if node_id in ids else 0
        self.count = self._named  # Or etcd's voters, if they are more, as during a grow.
        # Whether the control node on that host has been drained. The node sets this.
        self.is_retired: Callable[[str], bool] = lambda _: False
        self.waiting = bool(self._named)  # While it is, this member adds nothing to the catalog's safety.
        self.is_onlooker: Callable[[], bool | None] = lambda: None  # The node sets these too.
        self.needs_workers: Callable[[], bool | None] = lambda: None  # As in `Progress`, if it knows.
        self.slow_nodes: Callable[[], Container[str]] = tuple
        self.require_disk: Callable[[], None] = lambda: None  # Raises if another is now at its path.
        self.is_founded: Callable[[], Awaitable[bool]] | None = None  # The catalog that the others serve.
        self.is_displacing: Callable[[], Awaitable[bool]] | None = None  # By that, it lacks its disk.
        self._needs_workers: bool | None = None  # Its latest answer.
        self._has_workers = False
        self._advert = Advert()
        self._at_gate = Progress()  # Its folder's, with what onlookers have added during the last wait.
        self._config, self._identity, self._folder = config, identity, data_dir / "etcd"
        if not self._named:
            return
        self._me = ids.index(node_id)
        self._peer_url = etcd_process.peer_url(config.etcd_members[self._me])
        self._program = etcd_process.find_program(config, config_dir)
        etcd_process.command(self._program, etcd_process.flags(config, self._me, self._folder, identity))
        with contextlib.suppress(OSError):  # A node serves with a folder that can't be read, and says so.
            etcd_process.require_step(self._program, etcd_folder.read_progress(self._folder).version)
        self._members = Members(config, self._me, identity.etcd_context, identity.peer_context)
        self._adverts: list[Advert | None] = []  # The latest, since etcd was started.
        self._voters = 0  # By etcd's own list, once that has been read since it was started.
        self._peer_urls: tuple[str, ...] = ()  # The same.
        self._listed_at = 0  # The same.
        self._branches: tuple[str, ...] = ()  # Its folder's, and those that etcd has named since.
        self._failures = 0  # In a row.
        self._has_given_way = False  # To a member at the gate, since when etcd hasn't run.
        self._backoff_s = 0.0  # Grows with each failure, until etcd is found sound.

    def is_slow(self, address: str) -> bool:
        """Whether the member that serves at that address is on a slow node."""
        slow, members = self.slow_nodes(), self._config.etcd_members
        return any(m.id in slow and etcd_process.client_address(m) == address for m in members)

    async def take_lead_from(self, node: str) -> None:
        for member in self._config.etcd_members if self._named and not self.waiting else ():
            if member.id == node:
                await upkeep.take_lead(self._members, etcd_process.client_address(member))

    def advert(self, body: bytes = b"") -> bytes:
        reminder = parse(body or b"{}", Reminder)
        if reminder.memory:
            self.on_worker()
            self._at_gate = gate.reminded(self._at_gate, reminder.memory)
        if self._named and (added := reminder.members[self._named :]):
            self._members.added = added
        listed = self._at_gate.peer_urls  # So a replaced machine that returns isn't believed.
        for at, (own, told) in enumerate(zip(self._config.etcd_members, reminder.members, strict=False)):
            if etcd_process.peer_url(told) in listed and etcd_process.peer_url(own) not in listed:
                self._members.moved[at] = told
        return msgspec.json.encode(self._advert)

    def on_worker(self) -> None:
        self._has_workers = True

    async def run(self) -> NoReturn:
        if not self._named:
            if len(self._config.etcd_members) > 1:
                folder = self._folder.with_suffix(".seen")
                context = self._identity.peer_context
                await onlooker.look_on(self._config, folder, context, self.is_onlooker, self.require_disk)
            await asyncio.Future()
        lock_path = self._folder.with_suffix(".lock")
        async with contextlib.aclosing(self._members), etcd_process.locked(lock_path) as lock:
            while True:
                try:
                    failure = await self._run_once(lock)
                except (OSError, HypersumError) as error:
                    failure = f"can't run: {error}"
                self._advert, self.waiting = Advert(), True
                if failure:
                    log.error("etcd %s", failure)
                    self._failures += 1
                    self._backoff_s = min(2 * self._backoff_s + ASK_S, MAX_BACKOFF_S)
                    await asyncio.sleep(ASK_S)

    async def _run_once(self, lock: int) -> str:
        await asyncio.to_thread(etcd_folder.put_back, self._folder)
        await asyncio.to_thread(inspection.remove_copy, self._folder)
        progress = await asyncio.to_thread(etcd_folder.read_progress, self._folder)
        if self._named > 1:
            way = await self._pass_gate(progress, lock)
            progress = replace(progress, revision=self._at_gate.revision)
        else:
            way = Start("" if progress.founding else secrets.token_hex(8))
        has_served, self._has_given_way = self._has_given_way and isinstance(way, Start), False
        start, peer_urls = (way, None) if isinstance(way, Start) else (Start(), way.peer_urls)
        flags = etcd_process.flags(
            self._config, self._me, self._folder, self._identity, founding=start.founding, peer_urls=peer_urls
        )
        # The program may have been replaced since the node started.
        command = await asyncio.to_thread(etcd_process.command, self._program, flags)
        version = await asyncio.to_thread(etcd_process.require_step, self._program, progress.version)
        progress = await asyncio.to_thread(self._prepare_folder, progress, way)
        self._advert = Advert(
            "running",
            progress=progress,
            invites=start.invites,
            named=self._named,
            has_workers=self._has_workers,
            peer_url=self._peer_url,
        )
        self._adverts, self._voters, self._peer_urls, self._needs_workers = [], 0, (), None
        self._branches = progress.branches
        if start.partial_starts > len(start.branches):
            await self._await_partners()
        log.info("starting etcd, %s", "behind a leader" if peer_urls else "cold")
        async with etcd_process.running(command, lock) as process, asyncio.TaskGroup() as group:
            ended = asyncio.Event()
            group.create_task(self._keep_recording(ended, version))
            stalled = group.create_task(upkeep.until_stalled(self._members, self._can_be_spared))
            failure = await self._watch(process, stalled, joins=bool(peer_urls), has_served=has_served)
            stalled.cancel()
            ended.set()
        return failure

    def _prepare_folder(self, progress: Progress, way: Start | Behind) -> Progress:
        self.require_disk()
        if way.founding not in ("", progress.founding):
            etcd_folder.set_aside(self._folder)
            progress = Progress(way.founding)
        # If the others went on without this member, its log may hold commits whose numbers they have
        # used again, which Raft can't mend. After failures, the folder and a new one are tried in turn.
        elif isinstance(way, Behind) and (not way.continues(progress) or self._failures % 2):
            etcd_folder.suspect(self._folder)
            progress = Progress(way.founding)
        progress = replace(progress, branches=max(progress.branches, way.branches, key=len))
        if way.partial_starts > progress.partial_starts:
            partners = way.partners if isinstance(way, Start) else ()
            progress = replace(progress, partial_starts=way.partial_starts, partners=partners)
        self._record(progress)
        return progress

    def _record(self, progress: Progress) -> None:
        etcd_folder.write_progress(self._folder, progress, self.require_disk)

    async def _await_partners(self) -> None:
        """Let the running partners record our partial start. One that can't write only delays it."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(gate.ABSENT_S):
                while gate.awaits_partners(self._advert.progress, await self._members.adverts(self._advert)):
                    await asyncio.sleep(GATE_POLL_S)

    async def _pass_gate(self, progress: Progress, lock: int) -> Start | Behind:
        members, self._at_gate, self._has_workers = self._members, progress, False
        members.moved.clear()
        is_inspected = False
        is_last = self._failures > 0 or self._has_given_way
        waiting = Advert("waiting", secrets.token_hex(8), progress, is_last, peer_url=self._peer_url)
        # Each join moves the leadership, so a member that keeps failing would disturb the others.
        join_at = monotonic() + (self._backoff_s if self._failures else 0)
        excused_at, report_at = monotonic(), monotonic() + REPORT_EVERY_S
        while True:
            self._advert = waiting = replace(waiting, progress=self._at_gate, has_workers=self._has_workers)
            adverts = named = await members.adverts(waiting)
            if (voters := gate.voters(self._me, named)) > self._named:
                adverts = await members.adverts(waiting, voters)
            self._at_gate = gate.with_newest_list(self._at_gate, adverts)
            # Asked last, so that a cold start doesn't meet a leader that remembers a longer log of ours.
            serving = await members.serving(members.other_addresses)
            present = len(gate.present_in(adverts).keys() - gate.replaced(adverts))
            is_early = present < voters and gate.awaits_workers(self._me, adverts)
            if serving or present < gate.majority(voters) or is_early:
                excused_at = monotonic()
            reason, waiting = "it is about to join the other members", replace(waiting, in_its_way=None)
            if not serving:
                decision = gate.cold_start(self._me, adverts, monotonic() - excused_at)
                if isinstance(decision, Start):
                    return decision
                reason, waiting = decision.reason, replace(waiting, in_its_way=decision.in_its_way)
                if not is_inspected and present < voters and gate.passes_for_old(self._me, adverts):
                    is_inspected = True
                    await self._inspect(lock)
            elif monotonic() >= join_at:
                try:
                    return await self._join(serving, named)
                except Unavailable as error:
                    reason = f"it can't join the other members yet: {error}"
            if monotonic() > report_at:
                log.warning("etcd isn't started: %s", "; ".join([reason, *members.silent.values()]))
                report_at = monotonic() + REPORT_EVERY_S
            await asyncio.sleep(GATE_POLL_S)

    async def _inspect(self, lock: int) -> None:
        found = await inspection.revision_in(self._folder, self._program, self._members, self._identity, lock)
        log.info("etcd's folder has revision %d, and had recorded %d", found, self._at_gate.revision)
        if found > self._at_gate.revision:
            progress = replace(await asyncio.to_thread(etcd_folder.recorded, self._folder), revision=found)
            await asyncio.to_thread(self._record, progress)
            self._at_gate = replace(self._at_gate, revision=found)

    async def _join(self, serving: dict[str, Status], adverts: list[Advert | None]) -> Start | Behind:
        for member, advert in zip(self._config.etcd_members, adverts, strict=True):
            if (
                (via := etcd_process.client_address(member)) in serving
                and advert
                and advert.state == "running"
            ):
                await self._require_right_folder(founding := advert.progress.founding)
                self._advert = Advert()  # No cold start may count on this member's staying out.
                last = max(_running(adverts, founding), key=lambda p: (p.partial_starts, len(p.branches)))
                way = Behind(founding, last.partial_starts, last.branches, {})
                if (
                    self._has_given_way
                    and founding == self._at_gate.founding
                    and way.continues(self._at_gate)
                ):
                    return Start()  # It has forgotten nothing, and its link may allow no hand-over.
                return replace(way, peer_urls=await joining.prepare(self._members, via))
        raise Unavailable("their nodes don't answer")

    async def _require_right_folder(self, founding: str) -> None:
        """Bare mount points found a catalog too. A folder that has served isn't given up for that one.

        Nor does a bare one get a copy of the real catalog, which would vote as an old disk at a later boot.
        """
        if self.is_displacing and await self.is_displacing():
            raise Unavailable("its folder is not known to be its node's disk")
        is_other = self._at_gate.revision and founding != self._at_gate.founding
        if is_other and self.is_founded and not await self.is_founded():
            raise Unavailable(
                "they have another catalog than its own, which nobody has founded or restored; "
                "mount their disks, or if those are lost, run `hypersum cluster restore`"
            )

    async def _keep_recording(self, ended: asyncio.Event, version: tuple[int, ...]) -> None:
        """Note how far each member has come. Only what is on disk is advertised, or it would seem old."""
        while not ended.is_set():
            await asyncio.sleep(RECORD_S)
            progress = saved = self._advert.progress
            if status := await self._members.status(self._members.own_address):
                with contextlib.suppress(Unavailable):
                    progress = await self._progress_at(status.header.revision, version)
            # An etcd that has just started answers nothing until it has a majority, but it votes.
            progress = gate.taking_part(self._me, progress, _running(self._adverts, saved.founding))
            if progress != saved:
                try:
                    await asyncio.to_thread(self._record, progress)
                except OSError as error:
                    log.warning("etcd's progress can't be recorded: %s", error)
                    await asyncio.sleep(AGAIN_S)
                else:
                    self._advert = replace(self._advert, progress=progress)

    async def _progress_at(self, revision: int, version: tuple[int, ...]) -> Progress:
        saved = self._advert.progress
        if revision > saved.revision:  # Past a partial start that it doesn't count, it would seem a rival.
            self._branches = await upkeep.applied_branches(self._members, self._branches)
        seen = dict(enumerate(saved.seen))
        for i, advert in enumerate(self._adverts):
            if advert and advert.progress.founding == saved.founding:
                seen[i] = max(seen.get(i, 0), advert.progress.revision)
        partial_starts = max(len(self._branches), saved.partial_starts)
        return Progress(
            saved.founding,
            max(saved.revision, revision),
            tuple(seen.get(i, 0) for i in range(self._named)),
            partial_starts,
            version,
            self._voters or saved.voters,
            saved.needs_workers if self._needs_workers is None else self._needs_workers,
            self._peer_urls or saved.peer_urls,
            self._listed_at if self._peer_urls else saved.listed_at,
            self._branches,
            saved.partners if partial_starts == saved.partial_starts else (),
        )

    def _blocks_an_earlier_member(self) -> bool:
        """In a new folder, etcd waits with no limit for each listening peer's version, and tells none yet.

        So two that join together wait for each other until one of them ends.
        """
        new = any(a and a.state == "running" and not a.progress.revision for a in self._adverts[: self._me])
        return new and not exists(self._folder / "member" / "wal")

    async def _count_members(self, revision: int) -> None:
        """Remove a member that a grow added, once it is drained and off, and the grow has gone no further."""
        members, named = self._members, set(map(etcd_process.member_name, range(self._named)))
        listed = await members.listed(members.own_address)
        self._peer_urls, self._listed_at = tuple(sorted(member.peer_urls[0] for member in listed)), revision
        voters = [member.name for member in listed if not member.is_learner]
        # The gate asks the first so many, and a grow's second machine may get its vote before its first.
        places = (i + 1 for i in range(max(CONTROL_COUNTS)) if etcd_process.member_name(i) in voters)
        self._voters, self.count = max([len(voters), *places]), max(self._named, len(voters))
        if all(advert and advert.named == self._named for advert in self._adverts):
            for member in (member for member in listed if member.name and member.name not in named):
                host = host_of(member.peer_urls[0].removeprefix("https://"))
                if self.is_retired(host) and not await members.answers(member):
                    await members.remove(members.own_address, member)
                    log.warning("the etcd member on %s is removed, since its node is drained and off", host)

    def _announce_rewrite(self, rewriting: bool) -> None:
        self._advert = replace(self._advert, rewriting=rewriting)

    def _can_be_spared(self) -> bool:
        """Whether a majority runs without this member."""
        running = sum(bool(advert and advert.state == "running") for advert in self._adverts)
        return running > gate.majority(self._named)

    async def _watch(
        self, process: subprocess.Popen[bytes], stalled: asyncio.Task[None], *, joins: bool, has_served: bool
    ) -> str:
        """Return how etcd failed, or nothing if it should only be started again.

        Until it `has_served`, it may lack a leader only because it is slow to start.
        """
        members = self._members
        led_at = excused_at = audit_at = room_at = count_at = lead_at = monotonic()
        while process.poll() is None:
            await asyncio.sleep(WATCH_POLL_S)
            if stalled.done():
                log.warning("etcd leads but commits nothing, and gives way: check this machine's network")
                return ""
            adverts = await members.adverts(self._advert)
            if gate.is_outvoted(self._advert.progress, adverts, self.count):
                log.warning("the other members have gone on without this one, so etcd fetches a new copy")
                return ""
            self._adverts = adverts
            status = await members.status(members.own_address)
            if not (status and status.leader):
                self.waiting = True
                is_asked = any(advert and advert.in_its_way == self._me for advert in adverts)
                if is_asked and has_served and monotonic() - led_at > GIVE_WAY_S:
                    log.warning("etcd finds no leader, and gives way to a member that waits: check its links")
                    self._has_given_way = True
                    return ""
                if joins and monotonic() - led_at > GIVE_WAY_S and self._blocks_an_earlier_member():
                    log.info("etcd gives way to another member that is joining")
                    return ""
                if (
                    self._named > 1
                    and monotonic() - led_at > gate.ABSENT_S
                    and gate.needs_founding(self._adverts)
                ):
                    return ""
                if not await members.serving(members.other_addresses):
                    excused_at = monotonic()
                if monotonic() - excused_at > CATCH_UP_S:
                    return "doesn't serve, although other members do"
                continue
            led_at = excused_at = monotonic()
            has_served = True
            try:
                if status.is_learner:
                    await joining.promote(members)
                    continue
                with contextlib.suppress(Unavailable):  # As when it is over its quota.
                    while (named := len(self._branches)) < self._advert.progress.partial_starts:
                        self._branches += (await upkeep.branch_name(members, named),)
                if self.waiting:
                    # A member answers a read only once it has applied all that was committed before.
                    await members.post(members.own_address, "kv/range", {"key": b"unused"}, EtcdReply)
                    await asyncio.to_thread(etcd_folder.give_up_suspect, self._folder)
                    self.waiting, self._failures = False, 0
                if upkeep.is_over_quota(status) and led_at >= room_at:
                    await upkeep.make_room(members, status, self._announce_rewrite)
                    room_at = monotonic() + AGAIN_S
                if led_at >= lead_at:
                    lead_at = led_at + AGAIN_S  # If it fails. etcd commits nothing while it tries.
                    await upkeep.hand_over(members, status, self.is_slow)
                    lead_at = led_at
                if self._named > 1 and led_at >= count_at:
                    count_at, self._needs_workers = led_at + COUNT_EVERY_S, self.needs_workers()
                    await self._count_members(status.header.revision)
                if self._named > 1 and led_at >= audit_at:
                    audit_at = led_at + AGAIN_S
                    await upkeep.audit(members)
                    audit_at, self._backoff_s = monotonic() + AUDIT_EVERY_S, 0
            except Corrupt as error:
                return f"is damaged: {error}"
            except (Unavailable, OSError) as error:
                log.info("etcd's upkeep is put off: %s", error)
        if process.returncode in (-9, -15):  # A kill says nothing of the disk.
            log.warning("etcd was killed by signal %d", -process.returncode)
            return ""
        return f"exited with status {process.returncode}"
