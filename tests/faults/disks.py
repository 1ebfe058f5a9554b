"""Checks redundancy on the disks themselves, whatever the cluster says of it."""

import base64
import contextlib
import itertools
from collections import defaultdict
from functools import lru_cache

import msgspec
import xxhash

from hypersum.plan.records import decode_manifest, unpack
from hypersum.protocol.api import FindManifest
from tests.faults.history import Failed
from tests.faults.wire import as_failure

TRAILER = 24  # A blob ends with its payload's XXH3-128, then eight bytes of magic.
JOURNAL_KEYS = "state/journal-blob/"
JOURNAL_BATCHES, JOURNAL_BYTES = 500, 4 << 20  # Past either, a checkpoint replaces the batches.


def _whole(blob):
    return ((blob, None),), 1


@lru_cache(256)
def _snapshot(client, found):
    """Return a snapshot's blobs. It never changes, and reading it at every probe would outlast the limits."""
    manifest = decode_manifest(client.part(found))
    blobs = {found.ref.blob, *(run.part.ref.blob for run in manifest.lists)}
    for period in manifest.periods.values():
        blobs.add(period.page.ref.blob)
        for _, _, base, _, additions, _ in unpack(client.part(period.page), dict)["tiles"]:
            blobs.update(ref[0] for ref in (base, *additions))
    return set(map(_whole, blobs))


class Disks:
    def __init__(self, machines, load):
        self.machines, self.load = machines, load
        self.checked = 0
        self._sound = {}
        zones = {machine.zone for machine in machines}
        self._tolerated = [set(pair) for pair in itertools.combinations((m.id for m in machines), 2)]
        if len(zones) > 2:  # With one zone gone already, a second is more than is tolerated.
            self._tolerated += [{m.id for m in machines if m.zone == zone} for zone in zones]

    def _call(self, route, **fields):
        address = self.load.wire.pick({machine.address for machine in self.machines})  # Others may be paused.
        return self.load.wire.call(route, address, **fields)

    def journal(self):
        """Return the size of each blob that a restore would read."""
        values = (value for key, value in self._call("backup").items() if key.startswith(JOURNAL_KEYS))
        return {blob: size for blob, _, _, size in map(msgspec.msgpack.decode, map(base64.b64decode, values))}

    def needed(self):
        """Return the kept captures, the newest snapshots and the journal.

        Each item has its shards' names and checksums, and how many of them give its bytes.
        """
        items = set(map(_whole, self.journal()))
        for day in self._call("get-status")["days"]:
            try:
                items |= self._needed_by(day)
            except Failed:  # A day that has been deleted meanwhile needs nothing.
                if self._call("get-day", day=day["day"])["life"] == day["life"]:
                    raise
        return items

    def _needed_by(self, day):
        client, items = self.load.client, set()
        with as_failure():
            for receipt in client.receipts(day["day"]):
                for stripe in receipt.stored.stripes if receipt.stored else ():
                    shards = {(stripe.shard(index), sum) for index, sum in enumerate(stripe.checksums)}
                    items.add((tuple(sorted(shards)), len(stripe.sizes)))
            if day["included"]:
                items |= _snapshot(client, client.call(FindManifest(day["day"], so_far=True)))
        return items

    def survey(self):
        """Return, for each blob, the checksum of each machine's sound copy. Also return the damaged files."""
        holders, damaged = defaultdict(dict), []
        for machine in self.machines:
            for name in machine.blobs():
                with contextlib.suppress(FileNotFoundError):
                    if checksum := self._checksum(machine.disk / "blobs" / name):
                        holders[name][machine.id] = checksum
                    else:
                        damaged.append(f"{name} on {machine.id}")
        return holders, damaged

    def _checksum(self, path):
        status = path.stat()
        key = path, status.st_ino, status.st_ctime_ns
        if key not in self._sound:
            data = path.read_bytes()
            if xxhash.xxh3_128_digest(data[:-TRAILER]) + b"hsblob01" != data[-TRAILER:]:
                return None
            self._sound[key] = data[-TRAILER:-8]
        return self._sound[key]

    def weakness(self, needed, holders):
        """Name something that the loss of two machines or one zone would destroy."""
        for shards, enough in sorted(needed):
            places = [{n for n, got in holders[name].items() if want in (None, got)} for name, want in shards]
            for lost in self._tolerated:
                if sum(bool(nodes - lost) for nodes in places) < enough:
                    again = [self._copies_now(name) for name, _ in shards]
                    return f"{shards[0][0]} is on {places}: losing {lost} would lose it. Now: {again}"
        self.checked += len(needed)
        return ""

    def _copies_now(self, name):
        """A survey reads one disk after another, so it can miss a copy that moves. This excuses nothing."""
        copies = {}
        for machine in self.machines:
            with contextlib.suppress(FileNotFoundError):
                copies[machine.id] = "sound" if self._checksum(machine.disk / "blobs" / name) else "damaged"
        return copies

    def shortfall(self):
        """Name a weakness, or any damage."""
        try:
            before = self.needed()
            holders, damaged = self.survey()
            # What was needed both before and after the survey can't have been deleted during it.
            needed = before & self.needed()
        except Failed as error:
            return f"the blobs can't be listed: {error}"
        return self.weakness(needed, holders) or (
            f"damage is still in place: {damaged[:3]}" if damaged else ""
        )

    def leftovers(self):
        """With every day deleted, only the journal may remain: bounded, and as safe as any blob."""
        try:
            (holders, left), journal = self.survey(), self.journal()
        except Failed as error:
            return f"the journal can't be listed: {error}"
        left += [f"{name} on {set(nodes)}" for name, nodes in holders.items() if name not in journal]
        left += [str(path) for machine in self.machines for path in machine.disk.glob("drafts/*")]
        if left:
            return f"{len(left)} files outlive every day, such as {left[:5]}"
        checkpoints = [size for name, size in journal.items() if ".checkpoint" in name]
        room = sum(checkpoints) + max([JOURNAL_BYTES, *checkpoints])
        if len(checkpoints) != 1 or len(journal) > JOURNAL_BATCHES or sum(journal.values()) > room:
            return f"the journal has {len(journal)} blobs, {sum(journal.values())} bytes, {checkpoints=}"
        return self.weakness(set(map(_whole, journal)), holders)
