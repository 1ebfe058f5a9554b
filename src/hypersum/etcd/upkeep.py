"""Looking after a running member's database: finding damage, and making room when it is full."""

import contextlib
import logging

from msgspec import Struct

from hypersum.errors import Corrupt, Unavailable
from hypersum.etcd.members import WRITE_S, Members, Status
from hypersum.store.etcd import BARRIER, EtcdCatalog, EtcdReply, Json

log = logging.getLogger(__name__)

ROOMY_SHARE = 0.9  # Of the quota. With less room than this leaves, the alarm would be back at once.
REWRITE_S = 600.0  # To compact or rewrite a database of the full quota.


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
        await catalog.read("")
    finally:
        await catalog.close()


def is_over_quota(status: Status) -> bool:
    return any("NOSPACE" in error for error in status.errors)


async def make_room(members: Members, status: Status) -> None:
    """Drop old revisions, shrink the file, and end the alarm, which etcd keeps even through a restart."""
    own, roomy = members.own_address, ROOMY_SHARE * members.config.etcd_quota_bytes
    if status.db_size > roomy:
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
