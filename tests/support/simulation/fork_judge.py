"""A judge that follows a cluster through two histories and their restore, and through retractions."""

from collections import defaultdict
from unittest.mock import patch

from hypersum.plan.receipt import VOID
from tests.simulation.judge import names
from tests.simulation.restores import RestoreJudge
from tests.support.simulation.side_histories import Fork


class RetractingJudge(RestoreJudge):
    """Only the files in `retracted` may leave a day. Every snapshot must be just its files' cells."""

    def __init__(self, stored, files):
        super().__init__(stored, files)
        self.retracted = set()  # By name.

    def files_of(self, receipts):
        return super().files_of(one for one in receipts if one is not VOID)

    def _check_receipts(self, name, had):
        pairs = zip(had, self.receipts(name), strict=False)
        is_same = all(
            old.name == new.name or (old.name in self.retracted and new is VOID) for old, new in pairs
        )
        self.require(is_same and len(had) <= len(self.receipts(name)), "P1", f"{name} has lost receipts")

    def lacking(self, name, files):
        return [file for file in super().lacking(name, files) if file.name not in self.retracted]


class ForkJudge(RetractingJudge):
    @property
    def uploads(self):
        """By name, all that have been a file's capture."""
        found = defaultdict(set)
        for _, ledgers in self._promises:
            for receipt in (one for ledger in ledgers.values() for one in ledger):
                found[receipt.name].add(receipt.segment.upload)
        return found

    def on_fork(self):
        """The catalog and some disks have gone back. That history must keep every promise by itself."""
        promises, self._promises = self._promises, []
        for node, disk in self.copies.disks.items():
            for blob in disk.blobs:
                self.copies.spared[blob].add(node)
        self.on_restored()
        self._promises = promises

    def on_restored(self):
        """Each history numbers its own receipts and versions, so only the files must outlast their union."""
        promises, self._promises, self._versions = self._promises, [], {}
        with patch.object(self, "_check_named"):
            super().on_restored()
        for name, had in (pair for _, ledgers in promises for pair in ledgers.items()):
            lost = {*names(had)} - {*names(self.receipts(name)), *self.retracted, VOID.name}
            self.require(self.day(name).off_site or not lost, "P1", f"{name} has lost {lost} in a restore")


class JudgedFork(Fork):
    async def true_history(self, *arguments):
        await super().true_history(*arguments)
        self._shared = len(self.cluster.owed)

    async def side_history(self):
        def go_back(put_back=self.go_back):
            put_back()
            self.cluster.judge.on_fork()

        self.go_back, owed = go_back, self.cluster.owed
        self.cluster.owed, self._forgotten = owed[: self._shared], owed[self._shared :]
        await super().side_history()

    async def halt(self):
        self.cluster.owed += self._forgotten
        self.cluster.judge.on_loss()
        await super().halt()
