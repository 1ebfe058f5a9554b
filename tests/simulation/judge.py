"""Watches every write, deletion and commit, and notes each broken promise at the moment it breaks.

It remembers all that was ever written, so a disk that a fault takes is never blamed on the system.
"""

import asyncio
import re
from collections import Counter, defaultdict
from itertools import combinations
from operator import le

import xxhash

from hypersum.matrix.keys import FIRST, LAST
from hypersum.periods import WHOLE_DAY
from hypersum.plan import records, thinning
from hypersum.plan.day import Day
from hypersum.plan.pages import read_tiles
from hypersum.protocol.watermark import Watermark
from hypersum.store import layout
from tests.faults.captures import FILE_HEADER
from tests.matrix.oracle import summed
from tests.simulation.captures import SHARED_START, distinct, truth
from tests.simulation.copies import Copies, Thing
from tests.support.capture import columns
from tests.support.rounds.stored_table import busy_only, table_in

BY_SOURCE = 2  # Keys with a higher first byte are the same cells by destination.


def now_s():
    return asyncio.get_running_loop().time()


def names(receipts):
    return [receipt.name for receipt in receipts]


def _is_less(part, whole):
    """Whether one minute's sums can be those of only some of another's packets."""
    return part.packets < whole.packets and part.bytes < whole.bytes and all(map(le, part, whole))


class Judge:
    def __init__(self, stored, files):
        self.broken, self.tally, self.trace = [], Counter(), xxhash.xxh3_64()
        self.acknowledged, self.copies = [], Copies()
        self.sent = defaultdict(set)  # By name, the bytes of each form in which a file was sent.
        self.unkept = set()  # The files that were ever let go, or lost by more faults than are tolerated.
        self.days, self.ledgers = {}, {}
        self._stored, self._files = stored, {file.name: file for file in files}
        self._tables = {}  # The blobs that each snapshot has beside its links, by their manifests.
        self._deleted, self._snapshots, self._versions, self._named = set(), {}, {}, {}
        self._taken, self._names = {}, defaultdict(set)  # By id: each receipt that there has been.
        self._refills = set()  # Each is a day and an upload. A restore brings them back as they were judged.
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
        return self._snapshots[snapshot.manifest][1] | self._tables.get(snapshot.roots[1:], set())

    def _runs_of(self, snapshot):
        return records.decode_manifest(self._read(snapshot.manifest.ref), snapshot.manifest.ref).lists

    def lists_of(self, snapshot):
        return [part.ref for run in self._runs_of(snapshot) for part in run.parts]

    def _read_lists(self, snapshot):
        return [
            records.list_from(self._read(part.ref) for part in run.parts) for run in self._runs_of(snapshot)
        ]

    def _read(self, ref):
        return self.copies.data[ref.blob][ref.offset : ref.offset + ref.size]

    def _read_ledger(self, day):
        prefixes = layout.receipts_prefix(day.day), layout.resent_prefix(day.day)
        keys = (key.decode() for prefix in prefixes for key, _ in self._stored.under(prefix))
        lists = self._read_lists(day.newest) if day.archived else []
        return list(layout.each_receipt(day, lists, {key: self._stored.get(key) for key in keys}))

    def _committed(self, puts):
        # The watermark holds a set, whose order is in its bytes and means nothing.
        traced = dict(puts)
        if "state/watermark" in puts:
            mark = records.decode(puts["state/watermark"], Watermark)
            traced["state/watermark"] = mark.floor, sorted(mark.spared)
        self.trace.update(repr((now_s(), traced)).encode())
        changed = {name: self.day(name) for name in self.days if _has_key(puts, layout.resent_prefix(name))}
        ledgers = self.ledgers
        shelves = {k.decode(): self._stored.get(k.decode()) for k, _ in self._stored.under(layout.SHELVES)}
        for name, day in (changed := changed | layout.days(puts | shelves)).items():
            before, had = self.day(name), self.receipts(name)
            # New dictionaries, so that a client can keep the ones from the start of its call.
            self.days, self.ledgers = self.days | {name: day}, self.ledgers | {name: self._read_ledger(day)}
            for receipt in filter(lambda receipt: receipt.name, self.receipts(name)):
                self._taken[receipt.id] = receipt
                self._names[receipt.id].add(receipt.name)
            self._check_parts(name, len(had) * (day.deleted == before.deleted), ledgers)
            for snapshot in day.snapshots:
                if snapshot.manifest not in self._snapshots:
                    self._check_snapshot(name, snapshot)
                if snapshot.roots[1:] not in self._tables:
                    self._check_table(name, snapshot)
            self.require(day.expired <= day.published, "P1", f"{name} has let go of unpublished captures")
            self.unkept.update(names(self.receipts(name)[: day.expired]))
            self._check_change(before, had, day)
        if changed:
            self._check_named()

    def _check_parts(self, name, first_new, before):
        """No new receipt is a copy of a kept file, or a merge."""
        receipts = [(at, one) for at, one in enumerate(self.receipts(name)) if one.name in self._files]
        for (_, old), (at, new) in combinations(receipts, 2):
            ours, theirs = self._files[new.name], self._files[old.name]
            if at < first_new:
                continue
            # A short file meets only its own tap's, and another may have sent the source to one of its days.
            taps = {one.tap for day in ours.days for one in self.receipts(day) if one.name == old.name}
            is_compared = taps == {new.tap} or min(len(ours.packets), len(theirs.packets)) >= SHARED_START
            # A file that counts in another day was judged when it came there, and only fills this one again.
            if any(new.name in names(own) for day, own in before.items() if day != name):
                self._refills.add((name, new.segment.upload))
            is_refill = (name, new.segment.upload) in self._refills
            is_copy = ours.is_part_of(theirs) and old.name not in self.unkept and not is_refill
            is_repeat = theirs.is_part_of(ours) or is_copy
            self.require(
                not (is_compared and is_repeat), "P2", f"{new.name} repeats {old.name}, and both count"
            )

    def _check_change(self, before, had, day):
        self.require(day.deleted == before.deleted, "P1", f"{day.day} was deleted, though nobody asked")
        if day.expired > before.expired:
            settled = day.newest.is_whole or day.newest.table.lacks
            self.require(settled, "P1", f"{day.day} has let go of captures that its table lacks")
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
        listed = [receipt for data in self._read_lists(snapshot) for receipt in records.each_listed(data)]
        self.tally["amended lists"] += sum(bool(run.amendment) for run in manifest.lists)
        self.tally["snapshots with batches"] += any(receipt.segment.batch for receipt in listed)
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

    def _check_table(self, name, snapshot):
        """Note its blobs. If it is whole, each row and minute must have the four sums of its packets."""
        refs = []
        for root in snapshot.roots[1:]:
            manifest = records.decode_manifest(self._read(root.ref), root.ref)
            refs += [root.ref, *(part.ref for part in manifest.parts())]
            for period in manifest.periods.values():
                refs += (
                    r for tile in read_tiles(lambda part: self._read(part.ref), period) for r in tile.refs
                )
        self._tables[snapshot.roots[1:]] = {ref.blob for ref in refs}
        if (table := snapshot.table) and snapshot.is_whole:
            self.tally["tables"] += 1
            files = self._snapshots[snapshot.manifest][0]
            found = table_in(table.root, self._read) if table.root else ({}, {})
            self.require(snapshot.measured or not table.after, "P2", f"{name}: the table omits receipts")
            had = set(distinct(files[: table.after], name))
            packets = [packet for key, packet in distinct(files, name).items() if key not in had]
            seen = {None: columns.seen_in(FILE_HEADER + b"".join(packet.record for packet in packets))}
            for own, count in zip(found, (columns.rows, columns.minutes), strict=True):
                own = columns.summed((key._replace(tap=None), values) for key, values in own.items())
                right = count(seen)
                if count is columns.minutes and table.without:  # Later files may have added to quiet ones.
                    quiet = right.keys() - busy_only(right, thinning.BUSY_PACKETS).keys()
                    parts = {key: own.get(key, columns.Values()) for key in quiet}
                    right |= {key: part for key, part in parts.items() if _is_less(part, right[key])}
                    right = {key: values for key, values in right.items() if values.packets}
                self.require(own == right, "P2", f"{name}: the table is not that of its coverage")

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
        elif lost := re.search("is a copy outside (.*?):", text):
            rest = {packet for packet in file.packets if packet.day not in lost[1]}
            were_deleted = all(self.day(name).deleted for name in lost[1].split(", "))
            is_due = were_deleted and rest and rest <= {*other.packets}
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
