"""Episodes in which the whole catalog is lost, and the operator restores it."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from tests.faults.episodes import LONG_S, STEPS, Episodes, Unrecovered
from tests.faults.faults import MOMENT_S
from tests.faults.history import Failed
from tests.faults.load import wait_until_clear


class Restores(Episodes):
    def back_up(self):
        self.backup = self.load.scratch / "backup"
        self.load.insist(lambda: self.load.wire.command("cluster", "backup", self.backup))
        time.sleep(5)

    def list_receipts(self):
        for day in sorted((self.load.calendar.open | self.load.acknowledged) - self.load.deleted):
            self.load.insist(lambda day=day: self.load.reader.receipts(day))

    def await_halt(self):
        def unhalted():
            with suppress(Failed):
                if self.load.wire.call("get-status")["halted"]:
                    return ""
            return "the catalog went backwards, and the cluster hasn't halted"

        if text := wait_until_clear(unhalted):
            raise Unrecovered(text)

    def unrestored(self, *words):
        try:
            with self.record.request("restore", words=list(map(str, words))) as event:
                event["reply"] = self.load.wire.command("cluster", "restore", *words)
        except Failed as error:
            return str(error)
        return ""

    def restore(self, *words):
        """A machine may be killed meanwhile."""
        victim = (
            self.coordinator() if self.rng.random() < 0.7 else self.rng.choice(self.workers or self.machines)
        )
        term = self.load.insist(lambda: self.load.wire.call("get-status"))["term"]

        def unchanged():
            with suppress(Failed):
                return self.load.wire.call("get-status")["term"] == term

        with ThreadPoolExecutor(1) as pool:
            restoring = pool.submit(wait_until_clear, lambda: self.unrestored(*words))
            if self.rng.random() < 0.6:
                give_up_s = time.monotonic() + MOMENT_S
                while unchanged() and time.monotonic() < give_up_s:  # A new term writes the new catalog.
                    time.sleep(0.005)
                time.sleep(self.rng.uniform(0, 0.5) ** 3)
                self.inject("kill", [victim], recovering=True)()
            if text := restoring.result():
                raise Unrecovered(text)

    def catalog(self):
        """Every copy of the catalog is lost or old, and so is the backup. Nothing may go back."""
        self.back_up()
        self.list_receipts()
        self.inject("lose_catalog", self.controls, self.rng.choice(STEPS))()
        self.await_halt()
        self.restore(self.backup)

    def catalog_and_disks(self):
        """The same with two bad disks, and maybe with no backup."""
        self.back_up()
        ends = [self.inject("lose_catalog", self.controls, self.rng.choice(STEPS))]
        ends += [
            self.inject(self.rng.choice(("old_disk", "empty_disk")), [m])
            for m in self.rng.sample(self.workers, 2)
        ]
        for end in ends:
            end()
        self.await_halt()
        self.restore(*[self.backup] * self.rng.randrange(2))

    def lagging(self, workers_off=False):
        """One control node lags, one gets a disk from after that, and the only one that has all is off.

        That is one bad disk. The catalog may wait or halt, but nobody may be told less than before.
        """
        behind, old, holder = self.rng.sample(self.controls, 3)
        bring_back = self.inject("kill", [behind])
        self.await_publication()
        old.save_disk()
        self.await_publication()
        self.list_receipts()
        rest = self.inject("kill", [holder, *self.workers * workers_off], "publication")
        self.inject("old_disk", [old])()
        bring_back()
        time.sleep(LONG_S)
        rest()

        def absent():
            with suppress(Failed):
                return self.load.wire.call("get-status")["roster"]["down"]
            return "no status"

        wait_until_clear(absent)
        self.restore()  # It changes nothing unless the cluster is halted.

    def lagging_in_an_outage(self):
        """The same, while the workers take longer to start than the control nodes."""
        self.lagging(workers_off=True)

    def emptied(self):
        """All three control machines get new disks. A restore must refuse, or have everything.

        After a refusal the old disks are found again, or the operator overrides it and all is sent again.
        """
        self.back_up()
        self.list_receipts()
        self.inject("kill", self.controls, self.rng.choice(STEPS))
        lost_s = self.record.now()
        for machine in self.controls:
            machine.save_disk()
        self.inject("empty_disk", self.controls)()
        self.await_halt()
        said = []

        def unanswered():
            said.append(self.unrestored(self.backup))
            return "" if "--without" in said[-1] else said[-1]

        if text := wait_until_clear(unanswered):
            raise Unrecovered(text)
        if not said[-1]:
            return
        self.load.expect("P5", self.load.acknowledged_s < lost_s, "a halted cluster took an upload")
        if self.rng.random() < 0.5:
            self.inject("old_disk", self.controls)()
            self.restore(self.backup)  # It changes nothing unless the cluster is halted.
        else:
            self.override()

    def override(self):
        load, days = self.load, sorted(self.load.acknowledged)
        self.record.note("beyond")
        self.record.note("era-ends")
        self.restore(self.backup, "--without", len(self.controls))
        load.send_all_again()
        for day in days:
            load.insist(lambda day=day: load.publish(day))
        self.record.note("era-begins", days=days)
        # The restore has kept what it couldn't explain. The days must stay whole without that.
        load.insist(lambda: load.wire.command("discard"))


class Recoveries(Restores):
    """Restores among other faults, with a worker away. None flips bits, so only a node deletes a blob."""

    def __init__(self, machines, load, seed):
        super().__init__(machines, load, seed)
        self.kinds = {kind: weight for kind, weight in self.kinds.items() if "flip" not in kind}

    def catalog_without_a_worker(self):
        """It misses the loss, the restore and the first audits after that, and then returns."""
        away = self.rng.choice(self.workers)
        self.workers.remove(away)
        end = self.inject(self.rng.choice(("kill", "pause")), [away], "commit")
        self.catalog()
        self.await_publication()
        end()
        self.workers.append(away)

    def draw(self):
        self.play(self.two)
        time.sleep(5)
        self.play(self.rng.choice((self.catalog_and_disks, self.catalog_without_a_worker, self.lagging)))


class Small(Restores):
    """Three or four nodes, of which one at a time has a bad disk."""

    def __init__(self, machines, load, seed):
        super().__init__(machines, load, seed)
        self.kinds = {"old_disk": 2, "empty_disk": 1}

    def draw(self):
        self.play(self.one)
        self.play(self.rng.choice((self.lagging, self.lagging_in_an_outage)))
