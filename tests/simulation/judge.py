"""Watches every write, deletion and commit, and notes each broken promise at the moment it breaks.

It remembers all that was ever written, so a disk that a fault takes is never blamed on the system.
"""

import asyncio
import re
from collections import Counter, defaultdict
from itertools import combinations

import xxhash

from hypersum.matrix.keys import FIRST, LAST
from hypersum.periods import WHOLE_DAY
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.pages import read_tiles
from hypersum.protocol.watermark import Watermark
from hypersum.store import layout
from tests.matrix.oracle import summed
from tests.simulation.captures import SHARED_START, truth, wire_bytes
from tests.simulation.copies import Copies, Thing

BY_SOURCE = 2  # Keys with a higher first byte are the same cells by destination.


def now_s():
    return asyncio.get_running_loop().time()


def names(receipts):
    return [receipt.name for receipt in receipts]


class Judge:
    def __init__(self, stored, files):
        self.broken, self.tally, self.trace = [], Counter(), xxhash.xxh3_64()
        self.acknowledged, self.copies = [], Copies()
        self.sent = defaultdict(set)  # By name, the bytes of each form in which a file was sent.
        self.unkept = set()  # The files that were ever let go, or lost by more faults than are tolerated.
        self.days, self.ledgers = {}, {}
        self._stored, self._files = stored, {file.name: file for file in files}
        self._measured = {}  # The blobs of each pair of manifests of bytes and services.
        self._deleted, self._snapshots, self._versions, self._named = set(), {}, {}, {}
        self._taken, self._names = {}, defaultdict(set)  # By id: each receipt that there has been.
        self._reports = defaultdict(lambda: {(0, 0)})
        stored.on_commit = self._committed

    def require(self, holds, promise, what):
        if not holds:
            self.broken.append(f"{promise} at {now_s():.3f} s: {what}")

    def written(self, node, name, data, synced):
        self.trace.update(f"{now_s()} {node} {name}".encode())
        self.require(self.copies.data.setdefault(name, data) == data, "P3", f"{name} was changed")
        if synced:
            self.copies.spared[name].add(node)

    def deleted(self, node, name):
        self.tally["deletions"] += 1
        self._deleted.add(name)
        self.copies.spared[name].discard(node)
        for thing, promise in self._named.items():
            if name in thing.blobs:
                self.tally["deletions of a surplus copy"] += 1
                self._check_deleted(thing, promise, self.copies.as_surveyed(name))

    def _check_deleted(self, thing, promise, nodes_of):
        if (lost := self.copies.fatal_loss(thing, nodes_of)) is not None:
            what = f"{thing.blobs[0]} is deleted though the catalog names it, and wouldn't survive {lost}"
            self.require(False, promise, what)

    def day(self, name):
        return self.days.get(name) or Day(name)

    def receipts(self, name):
        return self.ledgers.get(name, [])

    def kept(self, name):
        return self.receipts(name)[self.day(name).expired :]

    def covered(self, name):
        newest = self.day(name).newest
        return self._snapshots[newest.manifest][0] if newest else []

    def blobs_of(self, snapshot):
        return self._snapshots[snapshot.manifest][1] | self._measured.get(snapshot.roots[1:], set())

    def lists_of(self, snapshot):
        return [
            run.part.ref
            for run in records.decode_manifest(self._read(snapshot.manifest.ref), snapshot.manifest.ref).lists
        ]

    def _read(self, ref):
        return self.copies.data[ref.blob][ref.offset : ref.offset + ref.size]

    def _read_ledger(self, day):
        prefixes = layout.receipts_prefix(day.day), layout.resent_prefix(day.day)
        keys = (key.decode() for prefix in prefixes for key, _ in self._stored.under(prefix))
        lists = list(map(self._read, self.lists_of(day.newest))) if day.archived else []
        return list(layout.each_receipt(day, lists, {key: self._stored.get(key) for key in keys}))

    def _committed(self, puts):
        # The watermark holds a set, whose order is in its bytes and means nothing.
        traced = dict(puts)
        if "state/watermark" in puts:
            mark = records.decode(puts["state/watermark"], Watermark)
            traced["state/watermark"] = mark.floor, sorted(mark.spared)
        self.trace.update(repr((now_s(), traced)).encode())
        changed = {name: self.day(name) for name in self.days if _has_key(puts, layout.resent_prefix(name))}
        shelves = {k.decode(): self._stored.get(k.decode()) for k, _ in self._stored.under(layout.SHELVES)}
        for name, day in (changed := changed | layout.days(puts | shelves)).items():
            before, had = self.day(name), self.receipts(name)
            # New dictionaries, so that a client can keep the ones from the start of its call.
            self.days, self.ledgers = self.days | {name: day}, self.ledgers | {name: self._read_ledger(day)}
            for receipt in filter(lambda receipt: receipt.name, self.receipts(name)):
                self._taken[receipt.id] = receipt
                self._names[receipt.id].add(receipt.name)
            self._check_parts(name, len(had) * (day.deleted == before.deleted))
            for snapshot in day.snapshots:
                if snapshot.manifest not in self._snapshots:
                    self._check_snapshot(name, snapshot)
                if snapshot.roots[1:] not in self._measured:
                    self._check_measures(name, snapshot)
            self.require(day.expired <= day.published, "P1", f"{name} has let go of unpublished captures")
            self.unkept.update(names(self.receipts(name)[: day.expired]))
            self._check_change(before, had, day)
        if changed:
            self._check_named()

    def _check_parts(self, name, first_new):
        """No new receipt is a copy of a kept file, or a merge."""
        receipts = [(at, one) for at, one in enumerate(self.receipts(name)) if one.name in self._files]
        for (_, old), (at, new) in combinations(receipts, 2):
            ours, theirs = self._files[new.name], self._files[old.name]
            if at < first_new:
                continue
            is_compared = new.tap == old.tap or min(len(ours.packets), len(theirs.packets)) >= SHARED_START
            is_repeat = theirs.is_part_of(ours) or (ours.is_part_of(theirs) and old.name not in self.unkept)
            self.require(
                not (is_compared and is_repeat), "P2", f"{new.name} repeats {old.name}, and both count"
            )

    def _check_change(self, before, had, day):
        self.require(day.deleted == before.deleted, "P1", f"{day.day} was deleted, though nobody asked")
        if day.expired > before.expired:
            settled = day.newest.is_measured or day.newest.measured.lacks
            self.require(settled, "P1", f"{day.day} has let go of captures whose bytes are not counted")
        self._check_onward(before, had, day)

    def _check_onward(self, before, had, day):
        """Versions and tombstones never go back. Between deletions, nor do receipts or coverage."""
        name = day.day
        self.require(day.last_version >= before.last_version, "P3", f"{name} has gone back a version")
        self.require(day.deleted >= before.deleted, "deletion", f"the deleted {name} is back")
        if day.deleted == before.deleted:
            self._check_receipts(name, had)
            self.require(day.published >= before.published, "P3", f"{name} has lost its publication")
            if before.newest and not self._may_lose_coverage(before):
                covered = self._snapshots[before.newest.manifest][0]
                self.require(not self.lacking(name, covered), "P3", f"{name} lost coverage")

    def _check_receipts(self, name, had):
        same = names(self.receipts(name))[: len(had)] == names(had)
        self.require(same, "P1", f"{name} has lost or renumbered receipts")

    def _check_listed(self, name, listed, cutoff):
        same = names(listed) == names(self.receipts(name)[:cutoff])
        self.require(same, "P4", f"{name} doesn't cover the receipts that it says")

    def files_of(self, receipts):
        return [self._files[receipt.name] for receipt in receipts]

    def lacking(self, name, files):
        """Return those that a day's newest snapshot doesn't cover."""
        return [file for file in files if file.name not in names(self.covered(name))]

    def _may_lose_coverage(self, before):
        return False

    def _check_snapshot(self, name, snapshot):
        self.tally["publications" if snapshot.version else "snapshots"] += 1
        manifest, lists = (
            records.decode_manifest(self._read(snapshot.manifest.ref), snapshot.manifest.ref),
            self.lists_of(snapshot),
        )
        listed = [receipt for ref in lists for receipt in records.each_listed(self._read(ref))]
        self._check_listed(name, listed, snapshot.cutoff)
        self.require(not (snapshot.version and manifest.left_out), "P5", f"{name} is published with a gap")
        files = self.files_of(r for n, r in enumerate(listed, 1) if n not in manifest.left_out)
        matrices = truth(files, name)
        packets = sum(count for key, count in matrices.get(WHOLE_DAY, {}).items() if key[0] <= BY_SOURCE)
        stated = manifest.periods[WHOLE_DAY].packets if manifest.periods else 0
        self.require(packets == stated == snapshot.packets, "P2", f"{name}: {stated} packets, not {packets}")

        found, refs = {}, [snapshot.manifest.ref, *lists]
        for period, entry in manifest.periods.items():
            tiles = read_tiles(lambda part: self._read(part.ref), entry)
            refs += [*(part.ref for part in entry.parts()), *(ref for tile in tiles for ref in tile.refs)]
            whole = [FIRST, *(tile.hi for tile in tiles)] == [*(tile.lo for tile in tiles), LAST]
            self.require(whole, "P5", f"{name} period {period} has a gap or an overlap")
            found[period] = [cell for tile in tiles for cell in summed(map(self._read, tile.refs))]
            self.tally["tiles with additions"] += sum(bool(tile.additions) for tile in tiles)
        expected = {period: sorted(cells.items()) for period, cells in matrices.items()}
        self.require(found == expected, "P2", f"{name}: the cells are not those of its coverage")
        for ref in refs:
            durable = self.copies.spared[ref.blob] or ref.blob in self._deleted
            self.require(durable, "P3", f"{ref.blob} is named before it is durable")
        if snapshot.version:
            same = self._versions.setdefault((name, snapshot.version), snapshot.manifest) == snapshot.manifest
            self.require(same, "P3", f"{name} has two matrices as version {snapshot.version}")
        self._snapshots[snapshot.manifest] = files, {ref.blob for ref in refs}
        self._reports[name].add((snapshot.cutoff, packets))

    def _check_measures(self, name, snapshot):
        """A link's cells of services must add up to its packets and its bytes."""
        files, refs = self._snapshots[snapshot.manifest][0], []
        for of_services, root in enumerate(snapshot.roots[1:]):
            manifest, found = records.decode_manifest(self._read(root.ref), root.ref), defaultdict(Counter)
            refs += [root.ref, *(part.ref for part in manifest.parts())]
            for period, entry in manifest.periods.items():
                for tile in read_tiles(lambda part: self._read(part.ref), entry):
                    refs += tile.refs
                    for key, count in summed(map(self._read, tile.refs)):
                        found[period][bytes([key[0] - 4]) + key[1:-8] if key[0] > 4 else key] += count
            if snapshot.is_measured:
                self.tally["matrices of bytes and services"] += 1
                expected = truth(files, name, lambda packet: wire_bytes(packet) + of_services)  # noqa: B023
                expected = {n: cells for n, cells in expected.items() if n == WHOLE_DAY or not of_services}
                self.require(found == expected, "P2", f"{name}: the bytes are not those of its coverage")
        self._measured[snapshot.roots[1:]] = {ref.blob for ref in refs}

    def _check_named(self):
        """Nor may the catalog come to name what has been deleted."""
        before, self._named = self._named, {}
        for name, day in self.days.items():
            for snapshot in day.snapshots:
                self._named |= {Thing((blob,)): "P3" for blob in self.blobs_of(snapshot)}
            for receipt in filter(lambda receipt: receipt.stored, self.kept(name)):
                self._named |= dict.fromkeys(Thing.of_capture(receipt.stored), "P1")
        for thing in sorted(self._named.keys() - before.keys()):
            if not self._deleted.isdisjoint(thing.blobs):
                self._check_deleted(thing, self._named[thing], self.copies.spared.__getitem__)

    def at_risk(self):
        """Return what the disks, as they are now, would lose with two machines or a zone."""
        things = [
            Thing((b,)) for day in self.days.values() if day.newest for b in sorted(self.blobs_of(day.newest))
        ]
        things += (
            t for name in self.days for r in self.kept(name) if r.hours for t in Thing.of_capture(r.stored)
        )
        return [
            thing for thing in things if self.copies.fatal_loss(thing, self.copies.on_disks()) is not None
        ]

    def on_ack(self, file, ack, began_s, days):
        """The capture must survive any two machines, and any one zone. `days` are as when it was sent."""
        self.tally["acknowledgements"] += 1
        self.acknowledged.append(file)
        right = (ack.packets, list(ack.days)) == (len(file.packets), file.days)
        self.require(right, "P4", f"{file.name} is acknowledged as {ack}")
        for name in file.days:
            if self.day(name).deleted != days.get(name, Day(name)).deleted:
                continue
            count = names(self.receipts(name)).count(file.name)
            self.require(count == 1, "P1", f"{file.name} is acknowledged with {count} receipts in {name}")
            for stored in (r.stored for r in self.kept(name) if r.name == file.name and r.stored):
                same = self.copies.readings(stored) <= self.sent[file.name]
                self.require(same, "P1", f"the shards of {file.name} don't give what was sent")
                for thing in Thing.of_capture(stored):
                    self.tally["stripes acknowledged"] += thing.needed > 1
                    lost = self.copies.fatal_loss(thing, self.copies.on_disks(began_s))
                    self.require(lost is None, "P1", f"{thing.blobs[0]} wouldn't survive {lost}")
                self.tally["files of several stripes"] += len(stored.stripes) > 1

    def on_refusal(self, file, error):
        """A refusal names a receipt that a day has had, and what it says of that one must be true."""
        self.tally["refusals"] += 1
        text, named = str(error), re.search(r"\(receipt (\w+)\)", str(error))
        if not named or named[1] not in self._taken:
            return self.require(False, "P1", error)
        (other,) = self.files_of([self._taken[named[1]]])
        is_gone = "no longer kept" in text and not self.unkept.isdisjoint(self._names[named[1]])
        if "starts like" in text:
            is_due = is_gone and other.packets[0] == file.packets[0]
        elif "is a copy" in text:
            is_due = file.is_part_of(other)
        else:
            is_due = "every packet of" in text and other.is_part_of(file)
        self.require(is_due, "P1", error)

    def on_published(self, name, acknowledged):
        """A publication has been reported, which was asked for after these files were acknowledged."""
        self.require(self.day(name).publication, "P5", f"{name} is called published, but isn't")
        lacking = names(self.lacking(name, [file for file in acknowledged if name in file.days]))
        self.require(not lacking, "P5", f"{name} is published without {lacking}")

    def on_status(self, status):
        known = (status.included, status.included_packets) in self._reports[status.day]
        committed = status.included <= self.day(status.day).included
        self.require(known and committed, "P4", f"no snapshot is as reported: {status}")


def _has_key(puts, prefix):
    return any(key.startswith(prefix) for key in puts)
