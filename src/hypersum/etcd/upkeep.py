"""Looking after a running member: finding damage and stalls, and making room when it is full."""

import asyncio
import contextlib
import logging
import math
import secrets
from collections.abc import AsyncIterator, Callable
from time import monotonic

from msgspec import Struct

from hypersum.errors import Corrupt, Unavailable
from hypersum.etcd.gate import Advert
from hypersum.etcd.members import WRITE_S, Members, Status
from hypersum.store.etcd import BARRIER, PAGE_BYTES, EtcdCatalog, EtcdReply, Json, Pair, Range, Txn

log = logging.getLogger(__name__)

ROOMY_SHARE = 0.9  # Of the quota. With less room than this leaves, the alarm would be back at once.
REWRITE_S = 600.0  # To compact or rewrite a database of the full quota.
TURN_POLL_S = 0.1
PROBE_EVERY_S = 1.0
STALLED_S = 10.0  # Longer than one probe may take, so a pause of the supervisor alone shows nothing.
SPARED_S = 60.0  # A link that stalls commits may also hide that the others run.


class Alarms(Struct):
    alarms: tuple[Json, ...] = ()


async def audit(members: Members) -> None:
    """Raise Corrupt if our copy fails a checksum, or differs from two that agree."""
    others = list(await members.serving(members.other_addresses))[:2]
    if len(others) < 2:
        raise Unavailable("too few members serve to compare with")

    async def ask(path: str, body: Json) -> list[EtcdReply]:
        return [
            await members.post(at, path, body, EtcdReply, WRITE_S) for at in (*others, members.own_address)
        ]

    # A plain read can be stale after a pause, which would look like missed commits.
    *theirs, ours = (answer.header.revision for answer in await ask(*BARRIER))
    if ours < min(theirs):
        raise Corrupt("it has missed commits that two others have made")
    everything = {"key": b"\0", "range_end": b"\0", "count_only": True, "revision": min(theirs)}
    first, second, ours = (answer.count for answer in await ask("kv/range", everything))
    if first == second != ours:
        raise Corrupt(f"it has {ours} records where two others have {first}")
    catalog = EtcdCatalog([members.own_address], members.ssl_context)
    try:
        start = ""
        while page := await catalog.read_from(start, PAGE_BYTES):  # That checks every checksum.
            start = max(page) + "\0"
    finally:
        await catalog.close()


async def until_stalled(members: Members, can_be_spared: Callable[[], bool]) -> None:
    """Return once this member leads, but has long got nothing committed in time, and others could lead.

    etcd keeps a leader whose heartbeats arrive, even if its entries don't, as when large packets are lost.
    """
    failing_s, spared_at = 0.0, -math.inf
    while failing_s < STALLED_S or monotonic() - spared_at > SPARED_S:
        began_at = monotonic()
        await asyncio.sleep(PROBE_EVERY_S)
        if can_be_spared():
            spared_at = monotonic()
        if not (status := await members.status(members.own_address)):
            continue
        try:
            if status.leader == status.header.member_id:
                await members.post(members.own_address, *BARRIER, EtcdReply, WRITE_S)
            failing_s = 0
        except Unavailable:
            failing_s += min(monotonic() - began_at, PROBE_EVERY_S + WRITE_S)


async def hand_over(members: Members, status: Status, is_slow: Callable[[str], bool]) -> None:
    """Have another member lead, if this one does and is slow. `is_slow` takes a member's address.

    Each commit waits for the leader, but only for the quickest of the others.
    """
    if status.leader == status.header.member_id and is_slow(members.own_address):
        heirs = await members.serving([at for at in members.other_addresses if not is_slow(at)])
        for address, heir in list(heirs.items())[:1]:
            log.warning("this node is slow, so the member at %s is to lead etcd", address)
            request = {"targetID": heir.header.member_id}
            await members.post(members.own_address, "maintenance/transfer-leadership", request, Json, WRITE_S)


async def take_lead(members: Members, address: str) -> None:
    """Have this member lead, if the one at that address does. The request has to cross its link only once."""
    if status := await members.status(members.own_address):
        request = {"targetID": status.header.member_id}
        with contextlib.suppress(Unavailable):  # As when it doesn't lead.
            await members.post(address, "maintenance/transfer-leadership", request, Json, WRITE_S)
            log.warning("the member at %s is slow, so this one leads etcd", address)


async def branch_name(members: Members, number: int) -> str:
    """Return the name of that partial start. The first member to ask gives it one, outside the catalog."""
    key = {"key": b"branch/%d" % number}
    read = {"request_range": key}
    request = {
        "compare": [key | {"target": "CREATE", "create_revision": 0}],
        "success": [{"request_put": key | {"value": secrets.token_bytes(4)}}, read],
        "failure": [read],
    }
    reply = await members.post(members.own_address, "kv/txn", request, Txn, WRITE_S)
    [pair] = reply.responses[-1].response_range.kvs
    return _name(pair)


async def applied_branches(members: Members, known: tuple[str, ...]) -> tuple[str, ...]:
    """Add the names of the later partial starts that our own copy has."""
    request = {"key": b"branch/", "range_end": b"branch0", "serializable": True}
    reply = await members.post(members.own_address, "kv/range", request, Range)
    pairs = {pair.key: pair for pair in reply.kvs}
    while pair := pairs.get(b"branch/%d" % len(known)):
        known += (_name(pair),)
    return known


def _name(pair: Pair) -> str:
    return f"{pair.value.hex()}@{pair.create_revision}"


def is_over_quota(status: Status) -> bool:
    return any("NOSPACE" in error for error in status.errors)


@contextlib.asynccontextmanager
async def _turn_to_rewrite(members: Members, announce: Callable[[bool], None]) -> AsyncIterator[None]:
    """Wait until no other member is shrinking its file, since each answers no read meanwhile.

    A full etcd grants no lock. So each member announces itself before it looks at the others' adverts, and
    two can't miss each other. The later one in the settings then stands back.
    """
    is_announced = False
    try:
        while True:
            others = [bool(advert and advert.rewriting) for advert in await members.adverts(Advert())]
            if is_announced and not any(others):
                break
            announce(is_announced := not any(others[: members.me]))
            await asyncio.sleep(TURN_POLL_S)
        yield
    finally:
        announce(False)


async def make_room(members: Members, status: Status, announce: Callable[[bool], None]) -> None:
    """Drop old revisions, shrink the file, and end the alarm, which etcd keeps even through a restart."""
    own, roomy = members.own_address, ROOMY_SHARE * members.config.etcd_quota_bytes
    if status.db_size > roomy:
        async with _turn_to_rewrite(members, announce):
            status = await members.post(own, "maintenance/status", {}, Status)
            with contextlib.suppress(Unavailable):  # Another member may have asked first.
                compaction = {"revision": status.header.revision, "physical": True}
                await members.post(own, "kv/compaction", compaction, Json, REWRITE_S)
            await members.post(own, "maintenance/defragment", {}, Json, REWRITE_S)
        status = await members.post(own, "maintenance/status", {}, Status)
    if status.db_size > roomy:
        log.error(
            "the catalog takes no changes, since it holds %d bytes: raise etcd_quota_bytes in cluster.toml,"
            " and restart the control nodes",
            status.db_size,
        )
        return
    # A dead member can't end its own alarm. A live one that is still full raises it again.
    for alarm in (await members.post(own, "maintenance/alarm", {"action": "GET"}, Alarms, WRITE_S)).alarms:
        if alarm["alarm"] == "NOSPACE":
            await members.post(own, "maintenance/alarm", alarm | {"action": "DEACTIVATE"}, Json, WRITE_S)
    log.warning("etcd had reached its quota, and has room again")
