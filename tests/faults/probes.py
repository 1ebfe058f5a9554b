"""Asks what the cluster needs, and reads what its disks hold, in a process of its own.

Among the load's threads each system call would wait its turn, and one probe would outlast a recovery's limit.
"""

import base64
import contextlib
import os
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import cache, lru_cache, partial
from multiprocessing import get_context
from pathlib import Path

import msgspec
import xxhash

from hypersum.client.cluster import Cluster
from hypersum.plan.columns import Columns
from hypersum.plan.manifest import Part
from hypersum.plan.records import decode_manifest, unpack
from hypersum.protocol.api import FindManifest
from tests.faults.history import Failed
from tests.faults.wire import Wire, as_failure

TRAILER = 24  # A blob ends with its payload's XXH3-128, then eight bytes of magic.
JOURNAL_KEYS = "state/journal-blob/"
DAYS_AT_ONCE = 8


@cache
def _process():
    # Linux shares the cores among sessions, and each node has its own.
    return ProcessPoolExecutor(1, get_context("spawn"), initializer=os.setsid)


def apart(probe, *arguments):
    return _process().submit(probe, *arguments).result()


def whole(blob):
    return ((blob, None),), 1


@lru_cache(1)
def _clients(client_file):
    return Wire(client_file), Cluster(client_file)


def _call(client_file, addresses, route, **fields):
    wire, _ = _clients(client_file)
    wire.addresses = addresses  # Other nodes may be paused.
    return wire.call(route, **fields)


def journal(client_file, addresses):
    """Return the size of each blob that a restore would read."""
    backup = _call(client_file, addresses, "backup")
    values = (value for key, value in backup.items() if key.startswith(JOURNAL_KEYS))
    return {blob: size for blob, _, _, size in map(msgspec.msgpack.decode, map(base64.b64decode, values))}


def needed(client_file, addresses):
    """Return the kept captures, the newest snapshots and the journal.

    Each item has its shards' names and checksums, and how many of them give its bytes.
    """
    call, (_, client) = partial(_call, client_file, addresses), _clients(client_file)

    def needed_now(day):
        try:
            return _needed_by(client, day)
        except Failed:  # A day that has been deleted meanwhile needs nothing.
            if call("get-day", day=day["day"])["life"] == day["life"]:
                raise
            return set()

    items = set(map(whole, journal(client_file, addresses)))
    with ThreadPoolExecutor(DAYS_AT_ONCE) as pool:
        return items.union(*pool.map(needed_now, call("get-status")["days"]))


def _needed_by(client, day):
    items = set()
    with as_failure():
        for receipt in client.receipts(day["day"]):
            for stripe in receipt.stored.stripes if receipt.stored else ():
                shards = {(stripe.shard(index), sum) for index, sum in enumerate(stripe.checksums)}
                items.add((tuple(sorted(shards)), len(stripe.sizes)))
        if day["included"]:
            found = client.call(FindManifest(day["day"], so_far=True))
            for root in Part(found.ref, found.digest), *Columns(found.measured, found.table).roots:
                items |= _snapshot(client, root)
    return items


@lru_cache(256)
def _snapshot(client, found):
    """Return the blobs of a snapshot's links or table. To read them at each probe outlasts the limits."""
    manifest = decode_manifest(client.part(found), found.ref)
    blobs = {found.ref.blob, *(part.ref.blob for part in manifest.parts())}
    for part in manifest.tile_lists():
        for _, _, base, _, additions, *_ in unpack(client.part(part), dict)["tiles"]:
            blobs.update(ref[0] for ref in (base, *additions))
    return set(map(whole, blobs))


def survey(disks):
    """Return, for each blob, the checksum of each machine's sound copy. Also return the damaged files."""
    holders, damaged = defaultdict(dict), []
    for machine, disk in disks.items():
        for folder, _, names in os.walk(disk / "blobs"):
            for name in (f"{Path(folder).name}/{name}" for name in names):
                with contextlib.suppress(FileNotFoundError):
                    if sound := checksum(disk / "blobs" / name):
                        holders[name][machine] = sound
                    else:
                        damaged.append(f"{name} on {machine}")
    return holders, damaged


_sound = {}


def checksum(path):
    """Return a blob's checksum, or None if it is damaged."""
    status = path.stat()
    key = path, status.st_ino, status.st_ctime_ns
    if key not in _sound:
        data = path.read_bytes()
        if xxhash.xxh3_128_digest(data[:-TRAILER]) + b"hsblob01" != data[-TRAILER:]:
            return None
        _sound[key] = data[-TRAILER:-8]
    return _sound[key]
