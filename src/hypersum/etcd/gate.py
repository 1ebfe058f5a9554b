"""Who may start etcd when no member has a leader. Pure decisions over the members' adverts.

Raft assumes that a member remembers what it acknowledged, and an old or empty disk doesn't. So only
a bare majority starts, the members that are furthest on. Each of them must vote, so the best log
wins. The others then join behind the leader. If a bare majority runs and can't elect one, as over a bad link,
the member that is least far on gives its place to one that waits.

If some members stay away, a majority goes on without them, but no disk that is empty or known to be
old counts towards it. An old disk that only absent members and onlookers (`onlooker.py`) could have exposed
may then lose commits. The nodes notice that, and halt the cluster until it is restored. To make that rare,
a majority that could answer nobody without workers waits for those too.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import compress, zip_longest
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from hypersum.protocol.config import Control

ABSENT_S = 15.0  # How long a majority waits for the rest, whose disks may hold more.
STUCK_S = 60.0  # After this, the members that started first evidently can't elect a leader alone.


class Progress(Struct, frozen=True):
    """What a folder of etcd's is known to hold. Revisions can be compared only within one founding."""

    founding: str = ""  # The token with which this etcd cluster was first started. Empty: no folder.
    revision: int = 0  # At least this is on the disk. 0: it has never served.
    seen: tuple[int, ...] = ()  # The highest revision that each member has advertised to this one.
    partial_starts: int = 0  # How often a majority has gone on without the rest.
    version: tuple[int, ...] = ()  # Of the etcd that last ran on it, if that is known.
    voters: int = 0  # Up to the last in etcd's own list, if known. During a grow, its settings name fewer.
    needs_workers: bool = False  # There are some, and a majority's catalog isn't believed without them.
    peer_urls: tuple[str, ...] = ()  # By etcd's own list. After a replacement, its settings may be behind.
    listed_at: int = 0  # That list is no older than this revision.
    # A name for each of the partial starts, as etcd's log has it. Rival histories may count alike.
    branches: tuple[str, ...] = ()
    partners: tuple[int, ...] = ()  # The members with which this one began the last partial start.


class Advert(Struct, frozen=True):
    """What a member's supervisor tells the others."""

    state: Literal["busy", "waiting", "running"] = "busy"
    nonce: str = ""  # New for each wait.
    progress: Progress = Progress()
    failed: bool = False  # etcd couldn't run on this folder, or has just given way.
    invites: tuple[str, ...] = ()  # From a founder: the nonces of the waits that found with it.
    named: int = 0  # While it runs: how many members its settings name.
    has_workers: bool = False  # One has called since its wait began.
    peer_url: str = ""  # Its own.
    rewriting: bool = False  # Its etcd is shrinking its file, or is about to.
    in_its_way: int | None = None  # As in `Wait`.


class Reminder(Struct, frozen=True):
    """What the caller brings when it asks for an advert."""

    memory: Progress | None = None  # An onlooker's.
    members: tuple[Control, ...] = ()  # Those that another member's settings name.


class Start(Struct, frozen=True):
    founding: str = ""  # The token of a new etcd cluster, if there is none to continue.
    invites: tuple[str, ...] = ()
    # As in `Progress`, for the history that starts. A folder's record may be a moment behind the others'.
    partial_starts: int = 0
    partners: tuple[int, ...] = ()
    branches: tuple[str, ...] = ()


class Wait(Struct, frozen=True):
    reason: str
    # The running member that is least far on. If it finds no new leader, it gives this one its place.
    in_its_way: int | None = None


def majority(members: int) -> int:
    return members // 2 + 1


def cold_start(me: int, adverts: Sequence[Advert | None], waited_s: float) -> Start | Wait:
    """Decide for the waiting member `me`, from adverts fetched since its wait began (None: no answer).

    `waited_s` is how long a majority has been present without a leader, and hasn't awaited workers.
    """
    if me in (gone := replaced(adverts)):
        return Wait("another machine has taken its place, so it can only join members that have a leader")
    adverts = [None if i in gone else advert for i, advert in enumerate(adverts)]
    present, needed = present_in(adverts), majority(len(adverts))
    mine, everyone = present[me], len(present) == len(adverts)
    for advert in present.values():
        if mine.nonce in advert.invites:
            return Start(advert.progress.founding)
    if needs_founding(adverts):
        if me == 0 and all(advert.state == "waiting" for advert in present.values()):
            return Start(mine.nonce, tuple(advert.nonce for advert in present.values()))
        return Wait("the first control node is about to start a new catalog")
    founded = _holders(present, needed)
    holders = _without_rivals(founded)
    if everyone and len(holders) < needed:
        return Wait(
            "most control nodes have lost their etcd folders, and the rest may be behind;"
            " bring a folder back, or delete the remaining ones too and run `hypersum cluster restore`"
        )
    if len(holders) < needed <= len(founded):
        return Wait(
            "the etcd folders have not been through the same restarts, so one may hold lost commits;"
            " start the absent control nodes, or if they are gone for good, replace them, delete every etcd"
            " folder and run `hypersum cluster restore`"
        )
    sound = {i for i in holders if not _is_old(i, founded)}
    if not everyone:
        if len(sound) < needed:
            return Wait(
                f"it needs {needed} control nodes whose etcd folders are neither old nor empty, or all"
                f" {len(adverts)}; start the absent ones, or replace those that are gone for good."
                " If one has been replaced at a new address, give this node the new cluster.toml"
            )
        if awaits_workers(me, adverts):
            return Wait(
                "only the workers or the absent control nodes could show that a folder is old;"
                " start the workers, or any node with a new folder if they are gone for good"
            )
        if waited_s < ABSENT_S:
            return Wait(f"it gives the absent control nodes {ABSENT_S:g} s")
    if me not in (holders if everyone else sound):
        return Wait("its folder is old or empty, so it catches up once the others have a leader")

    def rank(i: int) -> tuple[bool, bool, bool, int, int]:
        advert = holders[i]
        return advert.state == "running", i in sound, not advert.failed, advert.progress.revision, -i

    if sum(rank(i) > rank(me) for i in holders) < needed or (me in sound and waited_s > STUCK_S):
        line = [advert.progress for advert in holders.values()]
        names = max((one.branches for one in line), key=len)
        if everyone:
            last = taking_part(me, mine.progress, line)
            return Start(partial_starts=last.partial_starts, partners=last.partners, branches=names)
        before = max(advert.progress.partial_starts for advert in founded.values())
        return Start(partial_starts=before + 1, partners=tuple(sorted(sound)), branches=names)
    running = [i for i in holders if holders[i].state == "running"]
    may_relieve = everyone and me in sound and not mine.failed and len(running) >= needed
    least = min(running, key=rank) if may_relieve else None
    return Wait("the control nodes that are further on start first", least)


def taking_part(me: int, own: Progress, others: Iterable[Progress]) -> Progress:
    """Count the latest partial start that another member has begun with this one as a partner."""
    last = max([own, *(one for one in others if me in one.partners)], key=lambda one: one.partial_starts)
    return replace(own, partial_starts=last.partial_starts, partners=last.partners)


def awaits_partners(own: Progress, adverts: Sequence[Advert | None]) -> bool:
    """Whether a partner whose etcd runs already would vote in a partial start that it hasn't recorded."""
    return any(
        i in own.partners
        and advert.state == "running"
        and advert.progress.partial_starts < own.partial_starts
        for i, advert in present_in(adverts).items()
    )


def present_in(adverts: Sequence[Advert | None]) -> dict[int, Advert]:
    return {i: advert for i, advert in enumerate(adverts) if advert and advert.state != "busy"}


def replaced(adverts: Sequence[Advert | None]) -> set[int]:
    """Return the members whose addresses etcd's list has lacked since their folders last served.

    Their replacements have voted in their name, so their disks are old ones.
    """
    present = present_in(adverts)
    return {
        i
        for i, advert in present.items()
        for other in present.values()
        if advert.peer_url
        and other.progress.founding == advert.progress.founding
        and other.progress.listed_at > advert.progress.revision > 0
        and advert.peer_url not in other.progress.peer_urls
    }


def is_outvoted(own: Progress, adverts: Sequence[Advert | None], members: int) -> bool:
    """Whether a majority has gone on without this member, which was cut off and never came to the gate."""
    running = [a.progress for a in adverts if a and a.state == "running"]
    foundings = Counter(one.founding for one in running if one.revision and one.founding != own.founding)
    if any(count >= majority(members) for count in foundings.values()):
        return True
    lines = Counter(one.branches for one in running if one.founding == own.founding)
    return any(
        count >= majority(members)
        and names != own.branches[: len(names)]
        and (own.partial_starts < len(names) or not _begins(names, own.branches))
        for names, count in lines.items()
    )


def voters(me: int, adverts: Sequence[Advert | None]) -> int:
    """Return how many members count: those that the settings name, or more if the newest folder has more."""
    return max(len(adverts), _newest(me, adverts).voters)


def awaits_workers(me: int, adverts: Sequence[Advert | None]) -> bool:
    """Whether to go on without some members would be of no use yet, and onlookers may still come."""
    has_workers = any(advert.has_workers for advert in present_in(adverts).values())
    return _newest(me, adverts).needs_workers and not has_workers


def _newest(me: int, adverts: Sequence[Advert | None]) -> Progress:
    present = present_in(adverts)
    ours = (
        a.progress for a in present.values() if present[me].progress.founding in ("", a.progress.founding)
    )
    return max(ours, key=lambda one: one.revision)


def needs_founding(adverts: Sequence[Advert | None]) -> bool:
    """Whether all members are present, and have no catalog to continue.

    A folder that has served may be the one sound disk beside bare mount points, so it is never given up.
    """
    present = present_in(adverts)
    served = any(advert.progress.revision for advert in present.values())
    return len(present) == len(adverts) and not _holders(present, majority(len(adverts))) and not served


def remembered(memory: Progress, adverts: Sequence[Advert | None]) -> Progress:
    """Return what an onlooker knows after these. It forgets the revisions that may be used again."""
    served = [a.progress if a and a.state == "running" else Progress() for a in adverts]
    for one in (one for one in served if one.revision):
        if one.founding != memory.founding or one.partial_starts > memory.partial_starts:
            memory = Progress(one.founding, partial_starts=one.partial_starts)
    eras = [(one.founding, one.partial_starts) for one in served if one.revision]
    era = memory.founding, memory.partial_starts
    for other in eras:
        if other != era and eras.count(other) >= majority(len(served)):  # Their images are from before it.
            memory, era = Progress(other[0], partial_starts=other[1]), other
    seen = tuple(one.revision * ((one.founding, one.partial_starts) == era) for one in served)
    last = max(compress(served, seen), key=lambda one: one.listed_at, default=memory)
    latest = replace(memory, seen=seen, peer_urls=last.peer_urls, listed_at=last.listed_at)
    if sum(map(bool, seen)) >= majority(len(seen)):  # They are the catalog now, even if it has gone back.
        kept = zip_longest(seen, memory.seen, fillvalue=0)
        seen = tuple(now or min(before, max(seen)) for now, before in kept)
        return replace(latest, seen=seen, branches=last.branches)
    return reminded(memory, latest)


def reminded(progress: Progress, memory: Progress) -> Progress:
    """Add what an onlooker has seen, unless that is of another founding, or from before a partial start."""
    if memory.founding != progress.founding or memory.partial_starts < progress.partial_starts:
        return progress
    if memory.listed_at > progress.listed_at:
        progress = replace(progress, peer_urls=memory.peer_urls, listed_at=memory.listed_at)
    if _are_rivals(progress, memory):
        return progress
    return replace(progress, seen=tuple(map(max, zip_longest(progress.seen, memory.seen, fillvalue=0))))


def with_newest_list(progress: Progress, adverts: Sequence[Advert | None]) -> Progress:
    """Take etcd's list from another member, which may know of a replacement that this one has missed."""
    for advert in present_in(adverts).values():
        progress = reminded(progress, replace(advert.progress, seen=()))
    return progress


def _holders(present: dict[int, Advert], needed: int) -> dict[int, Advert]:
    """Return the members whose folders are of the founding that a majority has, if one has."""
    foundings = [advert.progress.founding for advert in present.values()]
    return {
        i: advert
        for i, advert in present.items()
        if advert.progress.founding and foundings.count(advert.progress.founding) >= needed
    }


def _without_rivals(holders: dict[int, Advert]) -> dict[int, Advert]:
    """Return the most members that are of one history. Raft takes rivals' logs for alike, by their terms."""

    def line(tip: int) -> dict[int, Advert]:
        return {i: a for i, a in holders.items() if _may_start_with(i, a.progress, holders[tip].progress)}

    def rank(tip: int) -> tuple[int, bool, int, int]:
        return len(line(tip)), holders[tip].state == "running", holders[tip].progress.revision, -tip

    return line(max(holders, key=rank)) if holders else {}


def _may_start_with(member: int, own: Progress, other: Progress) -> bool:
    """Whether the member took part in the other's partial starts. If not, it may hold lost commits.

    Members begin a partial start one by one. Until it has its name, the first vouches for its partners.
    """
    is_partner = member in other.partners and len(other.branches) < other.partial_starts
    took_part = own.partial_starts == other.partial_starts or (
        is_partner and own.partial_starts < other.partial_starts
    )
    return took_part and _begins(other.branches, own.branches)


def _begins(names: tuple[str, ...], first: tuple[str, ...]) -> bool:
    return names[: len(first)] == first


def _are_rivals(one: Progress, other: Progress) -> bool:
    """Whether each has been through a partial start that the other hasn't."""
    return not (_begins(one.branches, other.branches) or _begins(other.branches, one.branches))


def passes_for_old(me: int, adverts: Sequence[Advert | None]) -> bool:
    """By its record, which a power cut can have left behind its log just as it caught up."""
    founded = _holders(present_in(adverts), majority(len(adverts)))
    return me in founded and _is_old(me, founded)


def _is_old(member: int, holders: dict[int, Advert]) -> bool:
    """Whether a member remembers, or has been reminded, that this one was further on than its disk is.

    What was seen before a partial start in which it took part says nothing of its disk since.
    A rival has missed such a start, however many it has made of its own.
    """
    own = holders[member].progress
    since = (a.progress for a in holders.values() if a.progress.partial_starts >= len(own.branches))
    others = (one for one in since if not _are_rivals(own, one))
    return max((seen for one in others for seen in one.seen[member : member + 1]), default=0) > own.revision
