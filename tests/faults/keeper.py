"""Records which blobs the receipts name, and when a node deletes the last copy of one, for `judge_upkeep`.

A repair would hide such a deletion from `Disks`, which looks only after each episode.
"""

import threading
from contextlib import contextmanager, suppress

from tests.faults.history import Failed
from tests.faults.wire import as_failure

SURVEY_S, LIST_S = 0.1, 1


class Keeper:
    def __init__(self, machines, load):
        self.machines, self.load, self.record = machines, load, load.record
        self._named, self._held, self._wipes = {}, set(), None

    def list_receipts(self):
        for day in sorted((self.load.acknowledged | self.load.inherited) - self.load.deleted):
            with suppress(Failed), self.record.request("named", of=day) as event:
                published = self.load.wire.call("get-day", day=day)["published"]
                with as_failure():
                    receipts = self.load.client.receipts(day)
                changed = []
                for number, receipt in enumerate(receipts, 1):
                    stripes = receipt.stored.stripes if receipt.stored else ()
                    blobs = sorted({s.shard(at) for s in stripes for at in range(len(s.holders))})
                    if self._named.get((day, number), []) != blobs:
                        self._named[day, number] = blobs
                        changed.append((number, receipt.id, blobs))
                event["reply"] = {"published": published, "changed": changed}

    def _blobs(self):
        return {name for machine in self.machines.all for name in machine.blobs("captures")}

    def survey(self):
        """What goes while a fault takes a disk is not blamed on the nodes."""
        before, held = [machine.wipes for machine in self.machines.all], self._blobs()
        if gone := self._held - held:
            held |= self._blobs()  # A copy may have moved between the reads of two disks.
            gone -= held
        wipes = [machine.wipes for machine in self.machines.all]
        if gone and wipes == self._wipes and not any(count % 2 for count in wipes):
            self.record.note("vanished", blobs=sorted(gone))
        self._held, self._wipes = held, before

    @contextmanager
    def watching(self):
        self.record.note("keeping", keep_s=self.machines.settings["keep_captures_s"])
        done = threading.Event()

        def repeat(step, gap_s):
            with self.load.noting_crashes(step):
                while not done.wait(gap_s):
                    step()

        jobs = (self.survey, SURVEY_S), (self.list_receipts, LIST_S)
        threads = [threading.Thread(target=repeat, args=job) for job in jobs]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            done.set()
            for thread in threads:
                thread.join()
