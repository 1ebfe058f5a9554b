"""Watches every write, deletion and commit, and notes each broken promise at the moment it breaks.

It remembers all that was ever written, so a disk that a fault takes is never blamed on the system.
"""

import asyncio
from collections import Counter, defaultdict
from itertools import combinations

import xxhash

from hypersum.matrix.keys import FIRST, LAST
from hypersum.periods import WHOLE_DAY
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.manifest import Page
from hypersum.protocol.placement import stripe_name
from hypersum.store import layout
from tests.matrix.oracle import summed
from tests.simulation.captures import longest, truth

BY_SOURCE = 2  # Keys with a higher first byte are the same cells by destination.


class Judge:
    def __init__(self, stored, files):
        self.broken, self.tally, self.trace = [], Counter(), xxhash.xxh3_64()
        self.acknowledged = []
        self._stored, self._files = stored, {file.digest: file for file in files}
        self._blobs, self._synced, self._deleted = {}, defaultdict(set), set()
        self._days, self._snapshots, self._versions, self._named = {}, {}, {}, None
        stored.on_commit = self._committed

    def require(self, holds, promise, what):
        if not holds:
            self.broken.append(f"{promise} at {asyncio.get_running_loop().time():.3f} s: {what}")

    def written(self, node, name, data, synced):
        self.trace.update(f"{asyncio.get_running_loop().time()} {node} {name}".encode())
        self.require(self._blobs.setdefault(name, data) == data, "P3", f"{name} was changed")
        if synced:
            self._synced[name].add(node)

    def deleted(self, node, name):
        self.tally["deletions"] += 1
        self._deleted.add(name)
        self._check_deletions()

    def day(self, name):
        return self._days.get(name) or Day(name)

    def receipts(self, name):
        day = self.day(name)
        keys = (key.decode() for key, _ in self._stored.under(layout.receipts_prefix(name)))
        entries = {key: self._stored.get(key) for key in keys}
        return layout.receipts(day, day.archive and self._read(day.archive.ref), entries)

    def covered(self, name):
        newest = self.day(name).newest
        return self._snapshots[newest.manifest][0] if newest else []

    def _read(self, ref):
        return self._blobs[ref.blob][ref.offset : ref.offset + ref.size]

    def _committed(self, puts):
        self.trace.update(repr((asyncio.get_running_loop().time(), puts)).encode())
        changed = layout.days({key: data for key, data in puts.items() if key.startswith(layout.DAYS)})
        for name, day in changed.items():
            before, self._days[name] = self.day(name), day
            for snapshot in day.snapshots:
                if snapshot.manifest not in self._snapshots:
                    self._check_snapshot(name, snapshot)
            self._check_change(before, day)
        if changed or any(key.startswith("receipt/") for key in puts):
            self._named = None
            self._check_deletions()

    def _check_change(self, before, day):
        covered = self._snapshots[before.newest.manifest][0] if before.newest else []
        self.require(set(covered) <= set(self.covered(day.day)), "P3", f"{day.day} lost coverage")

    def _truth(self, name, snapshot, files):
        return truth(files, name)

    def _check_snapshot(self, name, snapshot):
        self.tally["publications" if snapshot.version else "snapshots"] += 1
        manifest = records.decode_manifest(self._read(snapshot.manifest.ref))
        coverage = self._read(manifest.coverage.ref)
        files = [self._files[coverage[at : at + 16]] for at in range(0, len(coverage), 16)]
        first = [receipt.census.digest for receipt in self.receipts(name)[: snapshot.cutoff]]
        self.require(coverage == b"".join(first), "P4", f"{name} doesn't cover the receipts that it says")
        matrices = self._truth(name, snapshot, files)
        packets = sum(count for key, count in matrices.get(WHOLE_DAY, {}).items() if key[0] <= BY_SOURCE)
        stated = manifest.periods[WHOLE_DAY].packets if manifest.periods else 0
        self.require(packets == stated == snapshot.packets, "P2", f"{name}: {stated} packets, not {packets}")

        found, refs = {}, [snapshot.manifest.ref, manifest.coverage.ref]
        for period, entry in manifest.periods.items():
            tiles = records.decode(self._read(entry.page.ref), Page).tiles
            refs += [entry.page.ref, *(ref for tile in tiles for ref in tile.refs)]
            whole = [FIRST, *(tile.hi for tile in tiles)] == [*(tile.lo for tile in tiles), LAST]
            self.require(whole, "P5", f"{name} period {period} has a gap or an overlap")
            found[period] = [cell for tile in tiles for cell in summed(map(self._read, tile.refs))]
            self.tally["tiles with additions"] += sum(bool(tile.additions) for tile in tiles)
        expected = {period: sorted(cells.items()) for period, cells in matrices.items()}
        self.require(found == expected, "P2", f"{name}: the cells are not those of its coverage")
        for ref in refs:
            self.require(self._synced[ref.blob], "P3", f"{ref.blob} is named before it is durable")
        if snapshot.version:
            root = self._read(snapshot.manifest.ref)  # A restore may list other holders of the same bytes.
            same = self._versions.setdefault((name, snapshot.version), root) == root
            self.require(same, "P3", f"{name} has two matrices as version {snapshot.version}")
        self._snapshots[snapshot.manifest] = files, {ref.blob for ref in refs}

    def _check_deletions(self):
        """Nothing that the catalog names may have been deleted, before or after it was named."""
        if not self._deleted:
            return
        if self._named is None:
            self._named = {}
            for name, day in self._days.items():
                for snapshot in day.snapshots:
                    self._named |= dict.fromkeys(self._snapshots[snapshot.manifest][1], "P3")
                for number, receipt in enumerate(self.receipts(name), 1):
                    self.require(receipt.stored or number <= day.published, "P1", "let go unpublished")
                    self._named |= dict.fromkeys(capture_blobs(receipt.stored), "P1")
        for blob in sorted(self._deleted & self._named.keys()):
            self.require(False, self._named[blob], f"{blob} is deleted though the catalog names it")

    def on_ack(self, file, zones):
        """`zones` gives each node's. The capture must survive any two machines, and any one zone."""
        self.tally["acknowledgements"] += 1
        self.acknowledged.append(file)
        receipts = [r for r in self.receipts(file.days[0]) if r.census.digest == file.digest]
        self.require(receipts, "P1", "a file is acknowledged without a receipt")
        losses = [set(pair) for pair in combinations(zones, 2)]
        if len(set(zones.values())) > 1:
            losses += [{node for node in zones if zones[node] == zone} for zone in zones.values()]
        for stored in filter(None, (receipt.stored for receipt in receipts)):
            for lost in losses:
                whole, *stripes = (bool(self._synced[blob] - lost) for blob in capture_blobs(stored))
                survives = whole or (stripes and stripes.count(False) <= 1)
                self.require(survives, "P1", f"{stored.whole.blob} wouldn't survive {sorted(lost)}")

    def on_refusal(self, file, error):
        """A prefix of a longer file is refused once that has been published and let go."""
        self.require("no longer kept" in str(error), "P1", error)

    def on_published(self, name, acknowledged):
        """A publication has been reported, which was asked for after these files were acknowledged."""
        self.require(self.day(name).publication, "P5", f"{name} is called published, but isn't")
        covered = {file.stream: len(file.packets) for file in longest(self.covered(name))}
        for file in acknowledged:
            needed = max((n for n, (day, _, _) in enumerate(file.packets, 1) if day == name), default=0)
            have = covered.get(file.stream, 0)
            self.require(have >= needed, "P5", f"{name} is published without stream {file.stream}")

    def on_status(self, status):
        cutoffs = {(len(files), _packets(files, status.day)) for files, _ in self._snapshots.values()}
        known = (status.included, status.included_packets) in {(0, 0), *cutoffs}
        committed = status.included <= self.day(status.day).included
        self.require(known and committed, "P4", f"no snapshot is as reported: {status}")


def _packets(files, name):
    return sum(day == name for file in longest(files) for day, _, _ in file.packets)


def capture_blobs(stored):
    if not stored:
        return []
    whole = stored.whole.blob
    return [whole, *(stripe_name(whole, index) for index in range(len(stored.stripe_holders)))]
