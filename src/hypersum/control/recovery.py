"""Recover a lost or old catalog from the nodes' disks.

Captures are counted and admitted again by the ordinary rules, so none can count twice. Days whose
captures have expired come back from their archived receipts and their newest sound manifest.
Whatever is older than a day's last deletion is ignored, wherever it is found.
"""

import logging
import time
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from hypersum.control.archive import ARCHIVE, write_archive
from hypersum.control.audit import can_rebuild
from hypersum.control.deletion import MARKER
from hypersum.control.heartbeat import Heartbeat
from hypersum.control.state import MEMBERS, TAPS, TOKENS, State
from hypersum.errors import Busy, Corrupt, InvariantError, NotFound
from hypersum.node.relay import ask_each
from hypersum.plan import records, snapshot
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.ledger import merge_lists
from hypersum.plan.manifest import Manifest, Page, Part
from hypersum.plan.receipt import Receipt, Ref, Stored
from hypersum.protocol import api
from hypersum.protocol.bulletin import Grant
from hypersum.protocol.horizon import Horizon
from hypersum.protocol.messages import CountInService, Inventory, ListFolders, Read, Readmit
from hypersum.protocol.placement import COPIES, stripe_names
from hypersum.protocol.witness import Lineage
from hypersum.store import layout
from hypersum.store.blobs import TRAILER_BYTES, epoch_of, owner_of

log = logging.getLogger(__name__)

COMMIT_MARGIN = 10**6  # Past any commit that only an absent node saw.
DIGEST_BYTES = 16


def _saved(name: str, backup: Mapping[str, bytes]) -> Day:
    return records.decode(data, Day) if (data := backup.get(layout.day_key(name))) else Day(name)


class Recovery:
    def __init__(self, state: State, heartbeat: Heartbeat) -> None:
        self._state, self._heartbeat = state, heartbeat
        self._blobs: dict[str, dict[str, Ref]] = {}  # By day and name, with the nodes that have each now.
        self._absent: frozenset[str] = frozenset()  # Those that the inventory lacks altogether.
        self._skips: dict[bytes, int] = {}  # By digest. A capture must skip the same in all its days.
        self._expected = self._lacking = self._without = 0  # Numbers of nodes, known to the catalog or not.
        self.readmitting = False

    async def run(self, backup: Mapping[str, bytes], without: int) -> None:
        state, self._without = self._state, without
        self._adopt_settings(backup)
        while True:  # Nodes may still be joining.
            members = len(state.members)
            await self._heartbeat.fresh()
            try:
                await self._take_inventory()
            except Busy:
                if len(state.members) == members:
                    raise
            if len(state.members) == members:
                break
        self._widen_heirs()
        newest = max(
            [epoch_of(owner_of(blob)) for blobs in self._blobs.values() for blob in blobs], default=0
        )
        forgotten = max(newest, state.witness.commit, *self._heartbeat.ahead.values(), 0) + COMMIT_MARGIN
        state.commits.jump_past(forgotten)
        await self._heartbeat.fresh()

        before = dict(state.books.days)
        for day in sorted(self._blobs.keys() | state.books.days.keys()):
            await self._adopt_receipts(await self._last_deletion(day, backup), backup)
        wanted = {
            name
            for name, day in before.items()
            if (day.requested or day.publication) and day.deleted == state.books.day(name).deleted
        }
        await self._share_expiries()
        await self._readmit()
        await self._heartbeat.fresh()
        self._require_enough_disks()  # Counting may have found damage.
        for day in sorted(state.books.days):
            await self._adopt_publication(day, day in wanted)
        # Every id from before is aborted at once, now that all that can be named again has been.
        state.put_horizon(Horizon(floor=forgotten))
        self._heartbeat.ahead.clear()
        self._adopt_tokens(backup)
        state.put_halted("", Lineage(forgotten=forgotten))
        state.disturbances += 1
        await self._heartbeat.fresh()

    def _adopt_settings(self, backup: Mapping[str, bytes]) -> None:
        """Listed taps and absent nodes are on no node's disk. What the catalog has wins."""
        state = self._state
        for key, data in sorted(backup.items()):
            if key.startswith(TAPS) and (tap := records.decode(data, api.Tap)).name not in state.taps:
                state.put_tap(tap)
            elif (
                key.startswith(MEMBERS)
                and (member := records.decode(data, api.Member)).id not in state.members
            ):
                state.put_member(member)
                state.down.add(member.id)

    def _adopt_tokens(self, backup: Mapping[str, bytes]) -> None:
        """Take just the backup's, since an old or empty catalog may have one that was revoked.

        It comes last, because the operator may be restoring with such a token.
        """
        grants = [records.decode(data, Grant) for key, data in backup.items() if key.startswith(TOKENS)]
        if saved := {grant.token.name: grant for grant in grants}:
            for name in sorted(saved.keys() | self._state.grants.keys()):
                self._state.put_grant(name, saved.get(name))

    def _require_enough_disks(self) -> None:
        """What isn't seen now is garbage from then on, so too many absent nodes would lose data."""
        state, absent = self._state, self._lacking
        # A disk that didn't notice the catalog's loss is empty or old, and no better than an absent one.
        spoiled = sum(
            node in self._heartbeat.unaware or bool(report.damaged)
            for node, report in state.reports.items()
            if node not in state.down
        )
        if absent > self._without and absent + spoiled >= COPIES:
            others = f", and {spoiled} more have new, old or damaged disks" if absent < COPIES else ""
            raise Busy(
                f"{absent} of the cluster's {self._expected} nodes are absent{others}: start them, "
                f"or give up for good whatever only they hold with --without {absent}"
            )

    async def _take_inventory(self) -> None:
        state = self._state
        counts = await ask_each(state.follower, dict.fromkeys(state.members, CountInService()))
        self._expected, self._lacking, self._blobs = max(counts.values(), default=0), 0, {}

        async def ask_all(call: api.Call[api.R]) -> dict[str, api.R]:
            replies = await ask_each(state.follower, dict.fromkeys(state.members, call))
            if silent := state.members.keys() - replies.keys() - state.down:
                raise Busy(f"node {min(silent)} didn't answer: run the restore again")
            # A drained node that is still on has joined the lost catalog anew, but stands in for nobody.
            serving = sum(bool(counts.get(node)) for node in replies)
            self._lacking = max(self._lacking, self._expected - serving)
            self._require_enough_disks()
            return replies

        folders = await ask_all(ListFolders())
        self._absent = frozenset(state.members.keys() - folders.keys())
        for day in {day for days in folders.values() for day in days}:
            blobs = self._blobs[day] = {}
            for node, inventory in (await ask_all(Inventory(day))).items():
                for blob, size in inventory.items():
                    holders = blobs[blob].holders if blob in blobs else ()
                    blobs[blob] = Ref(blob, (*holders, node), 0, size - TRAILER_BYTES)

    def _widen_heirs(self) -> None:
        """Nodes that an old catalog has in service may have been drained since, to any other."""
        state = self._state
        absent = [
            member for member in state.members.values() if member.state == "in" and member.id in state.down
        ]
        present, before = [node for node in state.members if node not in state.down], state.layout
        for member in absent if len(absent) >= COPIES else ():  # Fewer leave a copy of everything.
            heirs = dict.fromkeys((*before.heirs(member, state.down), *present))
            state.put_member(replace(member, heirs=tuple(heirs)))

    def with_best_copies(self, receipt: Receipt) -> Receipt:
        """Of a file's uploads, keep the most complete: the others may be half deleted."""
        blobs = self._blobs.get(receipt.days[0], {})

        def merit(stored: Stored) -> tuple[bool, int, int]:
            whole, stripes = stored.whole.blob, stripe_names(stored)
            lacking = max(0, len(stored.whole.holders) - len(blobs[whole].holders if whole in blobs else ()))
            lacking += sum(stripe not in blobs for stripe in stripes)
            return can_rebuild(whole, stripes, blobs), -lacking, epoch_of(owner_of(whole))

        uploads = filter(None, (receipt.stored, *self._state.books.kept(receipt).values()))
        return replace(receipt, stored=max(uploads, key=merit))

    def _newest_first(self, day: Day, kind: str) -> list[Ref]:
        """Return a day's blobs of one kind, from since it was deleted."""
        refs = [ref for blob, ref in self._blobs.get(day.day, {}).items() if f".{kind}" in blob]
        epochs = {ref: epoch_of(owner_of(ref.blob)) for ref in refs}
        return sorted((ref for ref in refs if epochs[ref] >= day.deleted), key=lambda ref: -epochs[ref])

    async def _read(self, ref: Ref) -> tuple[Part, bytes]:
        state = self._state
        for node in ref.holders:
            with suppress(NotFound, Corrupt):
                data = await state.follower.peers.call(state.members[node].address, Read(ref, verified=True))
                return Part(ref, records.digest(data)), data
        await self._heartbeat.fresh()
        self._require_enough_disks()
        raise Corrupt(f"every copy of {ref.blob} is damaged")

    async def _read_part(self, day: str, part: Part) -> bytes:
        """Ask only the nodes that have it, so that a silent one can't pass for its loss."""
        holders = self._blobs[day][part.ref.blob].holders
        return records.checked(part, (await self._read(replace(part.ref, holders=holders)))[1])

    async def _last_deletion(self, name: str, backup: Mapping[str, bytes]) -> Day:
        """Return the day with nothing in it but what outlives a deletion."""
        known = [replace(day, marker=None) for day in (self._state.books.day(name), _saved(name, backup))]
        for ref in self._newest_first(Day(name), MARKER):
            with suppress(Corrupt):
                marker, data = await self._read(ref)
                known.append(replace(records.decode(data, Day), marker=marker))
        last = max(known, key=lambda day: (day.deleted, len(day.marker.ref.holders) if day.marker else 0))
        last_version = max(day.last_version for day in known)
        return Day(name, last_version=last_version, deleted=last.deleted, marker=last.marker)

    async def _adopt_receipts(self, empty: Day, backup: Mapping[str, bytes]) -> None:
        """Start the day again from the receipts that are left. The newest archive has the last word."""
        state, name = self._state, empty.day
        archives: dict[str, list[Receipt]] = {}
        for ref in self._newest_first(empty, ARCHIVE):
            with suppress(Corrupt):
                archives[ref.blob] = records.decode((await self._read(ref))[1], list[Receipt])
        lists = list(archives.values())
        self._skips |= {r.census.digest: r.census.skipped for newest in lists[:1] for r in newest}
        prefix, signed_off = layout.receipts_prefix(name), tuple[str, ...]()
        catalog = await state.commits.catalog.read(prefix)
        for day, entries in (state.books.day(name), catalog), (_saved(name, backup), backup):
            if day.deleted == empty.deleted:
                later = [records.decode(v, Receipt) for key, v in entries.items() if key.startswith(prefix)]
                lists.append(archives.get(day.archive.ref.blob if day.archive else "", []) + later)
                signed_off = signed_off or day.signed_off
        # One whose capture is on no disk stays too: if it isn't published, the day must wait for it.
        await self._rewrite(replace(empty, signed_off=signed_off), merge_lists(lists, self._skips))

    async def _rewrite(self, day: Day, receipts: list[Receipt]) -> None:
        state = self._state
        if not receipts:
            if day.deleted or day.day in state.books.days:
                state.books.rewrite(day)
            return
        with state.owner() as owner:
            archive = await write_archive(state, day.day, owner, receipts)
        state.books.rewrite(
            replace(
                day,
                receipts=len(receipts),
                packets=sum(receipt.packets for receipt in receipts),
                first_received_s=min((receipt.received_s for receipt in receipts), default=0),
                last_received_s=max((receipt.received_s for receipt in receipts), default=0),
                archive=archive,
                archived=len(receipts),
                expired=sum(receipt.stored is None for receipt in receipts),
            )
        )

    async def _share_expiries(self) -> None:
        """Only a capture's first day says whether it is kept: another day's archive may be older."""
        books = self._state.books
        await books.load(list(books.days))
        for name in list(books.days):
            for receipt in books.ledgers[name].receipts:
                if (first := receipt.days[0]) != name and first in books.days:
                    keeper = books.ledgers[first].find(receipt.census.digest)
                    if (keeper and not keeper.stored) or (not keeper and books.day(first).deleted):
                        books.expire_copy(name, receipt.census.digest)

    def _packs(self, day: str, receipt: Receipt) -> tuple[Ref, ...] | None:
        """Return where a day's copy of a receipt has its leaves, which a re-send may have changed since."""
        own = self._state.books.ledgers[day].find(receipt.census.digest)
        return own.packs if own else None

    async def _readmit(self) -> None:
        state = self._state
        shares: dict[str, list[str]] = defaultdict(list)
        for name, blobs in self._blobs.items():
            ledger = await state.books.ledger(name)
            await state.books.load({day for receipt in ledger.receipts for day in receipt.days})
            known = {
                pack.blob
                for receipt in ledger.receipts
                if all(self._packs(day, receipt) == receipt.packs for day in receipt.days)
                for pack in receipt.packs
            }
            for ref in self._newest_first(state.books.day(name), "noted"):
                if ref.blob not in known:
                    whole = blobs.get(f"{name}/{owner_of(ref.blob)}.capture")
                    shares[min(ref.holders, key=lambda node: not whole or node not in whole.holders)].append(
                        ref.blob
                    )
        self.readmitting = True
        replies = await ask_each(
            state.follower, {node: Readmit(tuple(notes), self._absent) for node, notes in shares.items()}
        )
        self.readmitting = False
        if replies.keys() != shares.keys() or any(replies.values()):
            raise Busy(
                "some captures can't be read yet, and the nodes' logs name them: run the restore again"
            )

    async def _adopt_publication(self, name: str, wanted: bool) -> None:
        """Point the day at its newest manifest that adds up to its receipts, or have it made again."""
        state = self._state
        manifests: list[tuple[Part, Manifest]] = []
        for ref in self._newest_first(state.books.day(name), "manifest"):
            with suppress(Corrupt, msgspec.DecodeError):
                root, data = await self._read(ref)
                manifests.append((root, records.decode_manifest(data)))
        # The sort is stable, so of two with one number the later wins: the earlier never committed.
        published = sorted((pair for pair in manifests if pair[1].version), key=lambda pair: -pair[1].version)
        last_version = max(
            [state.books.day(name).last_version, *(manifest.version for _, manifest in published)]
        )
        day = replace(state.books.day(name), last_version=last_version)
        receipts = {receipt.census.digest: receipt for receipt in (await state.books.ledger(name)).receipts}
        for root, manifest in published:
            try:
                coverage = await self._read_part(name, manifest.coverage)
                digests = [coverage[at : at + DIGEST_BYTES] for at in range(0, len(coverage), DIGEST_BYTES)]
                included = [receipts[digest] for digest in digests]
                pages = {
                    number: records.decode(await self._read_part(name, period.page), Page)
                    for number, period in manifest.periods.items()
                }
                snapshot.check(name, pages, included)
            except (KeyError, Corrupt, InvariantError) as error:
                log.warning("%s version %d can't be adopted: %r", name, manifest.version, error)
                continue
            packets = sum(receipt.packets for receipt in included)
            pointer = Snapshot(root, manifest.version, manifest.cutoff, packets, time.time())
            covered = set(digests)
            ordered = included + [receipt for digest, receipt in receipts.items() if digest not in covered]
            await self._rewrite(replace(day, snapshots=(pointer,)).request(time.time()), ordered)
            return
        # The archive then has every receipt, so a later recovery can't mix them with older ones
        # that split a growing file's packets another way.
        again = day.receipts and (wanted or published)
        await self._rewrite(day.request(time.time()) if again else day, list(receipts.values()))
