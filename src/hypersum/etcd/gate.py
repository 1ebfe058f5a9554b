"""Who may start etcd when no leader exists. Pure decisions over the three members' adverts.

A disk can't show that it is old, so every disk is doubted at every start. It assumes that at most
one is old, empty or damaged. Each acknowledged write is on two disks, so the best of all three logs
holds it. Only the best two members start: both must vote, so the best log wins the election.

Logs can be compared only within one founding of etcd, so a folder from another counts as empty.
"""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from hypersum.etcd.log import EMPTY, Tail

# Members write their first entries by themselves, in this term. Every leader's term is higher.
FOUNDING_TERM = 1
# etcd repeats its start-up proposal only after 5 s and two election timeouts.
PATIENCE_S = 12.0


class Advert(Struct, frozen=True):
    """What a member's supervisor tells the other two."""

    # "waiting" promises that etcd is stopped, and stays so until the gate opens after this moment.
    state: Literal["busy", "waiting", "running"] = "busy"
    nonce: str = ""  # New for each wait.
    tail: Tail = EMPTY
    failed: bool = False  # etcd couldn't run on this disk.
    # A member that has started names its partner's nonce, since the partner can no longer see it wait.
    invites: str = ""
    founding: str = ""
    cluster_id: int = 0  # Of the founding that wrote the log.


class Start(Struct, frozen=True):
    founding: str = ""  # The token of a new etcd cluster, if there is none to continue.
    invites: str = ""


class Wait(Struct, frozen=True):
    reason: str


def cold_start(me: int, adverts: Sequence[Advert | None]) -> Start | Wait:
    """Decide for the waiting member `me`, from adverts fetched since its wait began (None: no answer)."""
    mine = adverts[me]
    for advert in adverts:
        if mine and advert and advert.invites == mine.nonce:
            return Start(advert.founding)
    waiting = [advert for advert in adverts if advert and advert.state == "waiting"]
    if len(waiting) < len(adverts):
        return Wait("it needs the other two control nodes, either with a leader or both waiting")
    logs = [advert.cluster_id for advert in waiting if advert.tail != EMPTY]
    shared = [advert.tail != EMPTY and logs.count(advert.cluster_id) > 1 for advert in waiting]
    led = [advert.tail[0] > FOUNDING_TERM for advert in waiting]
    if not any(shared) and sum(led) == 1:
        return Wait(
            "two of the three control nodes have lost their etcd folders, and the third may be behind;"
            " bring one back, or delete the third's too and run `hypersum cluster restore`"
        )
    # A failure may have another cause than the disk, so it counts only as the one bad disk.
    members = range(len(waiting))
    one_bad = sum(waiting[i].failed or not shared[i] for i in members) == 1
    _, *best_two = sorted(
        members, key=lambda i: (not (one_bad and waiting[i].failed), shared[i], waiting[i].tail)
    )
    if me not in best_two:
        return Wait("the other two control nodes start first")
    # With rival foundings and no two alike, nothing says which is the newest. The nodes' witnesses
    # halt the cluster when they see the new, empty catalog.
    continues = any(shared[i] and led[i] for i in members)
    founding = "" if continues else "".join(waiting[i].nonce for i in best_two)
    best_two.remove(me)
    return Start(founding, invites=waiting[best_two[0]].nonce)


def should_stop(mine: Advert, others: Sequence[Advert | None], leaderless_s: float) -> bool:
    """Whether a running member without a leader should stop, so that a cold start can follow."""
    reached = [advert for advert in others if advert]
    stuck = sum(advert.state == "waiting" and advert.nonce != mine.invites for advert in reached)
    return len(reached) == len(others) and (stuck == len(others) or (stuck > 0 and leaderless_s > PATIENCE_S))
