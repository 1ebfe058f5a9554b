"""Episodes for clusters of other kinds: machines that lose power, that half work, or that grow past 32."""

import shutil
import time

from tests.faults.disks import Disks
from tests.faults.episodes import STEPS, Episodes, Unrecovered
from tests.faults.history import Failed
from tests.faults.images import Image, TearingImage
from tests.faults.load import wait_until_clear


class Blackouts(Episodes):
    """Every disk is an `Image`. A power loss harms no disk, so it may hit any number of machines."""

    IMAGE = Image

    def __init__(self, machines, load, seed):
        super().__init__(machines, load, seed)
        self.kinds = {"power_loss": 10, "kill": 1, "pause": 1, "empty_disk": 2, "partition": 1}

    def draw(self):
        shapes = {self.one: 1, self.two: 2, self.zone: 2, self.all_off: 4, self.slow_then_off: 3}
        shapes |= {self.off_at_acknowledgement: 3, self.wiped_then_off: 1}
        time.sleep(self.rng.uniform(2, 6))  # So that there is something new to lose.
        self.play(self.rng.choices(list(shapes), list(shapes.values()))[0])

    def all_off(self):
        """Power fails everywhere, and maybe again while the nodes start or catch up."""
        self.inject("power_loss", self.everyone(), self.rng.choice(STEPS))()
        while self.rng.random() < 0.5:
            time.sleep(self.rng.uniform(0.5, 7))
            victims = self.rng.choice((self.machines, self.controls, self.rng.sample(self.machines, 3)))
            self.inject("power_loss", victims, recovering=True)()

    def everyone(self):
        """The step is awaited on the first."""
        return self.rng.sample(self.machines, len(self.machines))

    def slow_then_off(self):
        """Syncs take long, so an answer that didn't wait for them would come well before they end."""
        victims = self.rng.choice((self.workers, self.controls, self.rng.sample(self.machines, 5)))
        untrace = self.inject("slow_disk", victims)
        time.sleep(self.rng.uniform(2, 6))
        restart = self.inject("power_loss", self.machines)
        untrace()
        restart()

    def off_at_acknowledgement(self):
        """Power fails everywhere just as a client hears that its capture, or its publication, is safe."""
        name = self.rng.choice(("acknowledged_s", "published_s"))
        before, give_up_s = getattr(self.load, name), time.monotonic() + 10
        while getattr(self.load, name) == before and time.monotonic() < give_up_s:
            time.sleep(0.001)
        self.inject("power_loss", self.machines)()

    def wiped_then_off(self):
        """Power fails everywhere while two machines start on empty disks."""
        self.inject("empty_disk", self.pair())()
        time.sleep(self.rng.uniform(0.5, 7))
        self.inject("power_loss", self.machines, recovering=True)()


class Tearing(Blackouts):
    """The same, but unsynced writes are torn and out of order."""

    IMAGE = TearingImage


class SqliteBlackouts(Blackouts):
    """The catalog is a file on the first machine's disk, so power fails everywhere at once."""

    CATALOG = "sqlite"

    @staticmethod
    def prepare(machines):
        link, first = machines.client_file.with_name("catalog.sqlite"), machines.all[0]
        for path in sorted(link.parent.glob(f"{link.name}*")):
            shutil.move(path, first.disk)
        link.symlink_to(first.disk / link.name)
        first.image.sync()
        return machines.all

    def draw(self):
        time.sleep(self.rng.uniform(2, 6))
        self.play(self.rng.choice((self.slow_then_off, self.off_at_acknowledgement)))


class Lopsided(Episodes):
    """Links that work one way and disks that hang, also for longer than every timeout."""

    KINDS = ("one_way_in", "one_way_out", "hung_disk")

    def __init__(self, machines, load, seed):
        super().__init__(machines, load, seed)
        self.kinds = {"one_way_in": 4, "one_way_out": 4, "partial_partition": 2, "partition": 2, "pause": 2}
        self.turn = self.rng.randrange(len(self.KINDS))

    def draw(self):
        self.play(self.two)
        self.turn += 1
        self.play(lambda: self.long([self.KINDS[self.turn % len(self.KINDS)]]), "long")


class Flaky(Episodes):
    """Machines that are never quite up or down, among the usual faults."""

    KINDS = ("stutter", "lossy_links", "pause_one_process")

    def __init__(self, machines, load, seed):
        super().__init__(machines, load, seed)
        self.kinds |= dict.fromkeys(self.KINDS, 15) | {"kill_one_process": 10}

    def draw(self):
        self.play(self.rng.choice((self.two, self.two, self.zone, self.limp)))

    def limp(self):
        self.serve_through(self.rng.choice(self.KINDS), self.rng.choice((self.pair, self.a_zone))())()


class Storms(Episodes):
    """Two faults are always in force, and the cluster may recover only after many of them."""

    LENGTH = 16
    OF_DISKS = ("empty_disk", "old_disk", "flip_bits", "flip_bits_while_off", "full_disk", "failing_fsync")

    def draw(self):
        self.play(self.storm)

    def storm(self):
        unlucky, ends = self.pair(), {}  # The others must keep their disks.
        for turn in range(self.LENGTH):
            if len(ends) == 2:
                ends.pop(next(iter(ends)))()
            kind = self.kind()
            among = unlucky if kind in self.OF_DISKS else self.machines
            victim = self.rng.choice([machine for machine in among if machine not in ends])
            ends[victim] = self.inject(kind, [victim], recovering=bool(turn))
            time.sleep(self.rng.uniform(0.3, 3))
        for end in ends.values():
            end()


class FiveControls(Episodes):
    """Five control nodes tolerate the loss of any two machines."""

    CONTROLS = 5

    def pair(self):
        first = self.control()
        return [first, self.rng.choice([machine for machine in self.controls if machine is not first])]

    def draw(self):
        shapes = {self.two: 8, self.zone: 2, self.long: 2, self.everything: 1, self.quorum: 1}
        self.play(self.rng.choices(list(shapes), list(shapes.values()))[0])


class Striping(Episodes):
    """The usual faults, each just as a machine takes a shard of a large file."""

    def draw(self):
        groups = [self.a_zone()] if self.rng.random() < 0.2 else [[machine] for machine in self.pair()]
        self.play(lambda: self.overlap(groups, ["shard"]), "striping")


class Growth(Episodes):
    """The usual episodes, and between them new nodes that join while a fault is in force."""

    FIRST, LAST = 29, 44

    def draw(self):
        if len(self.machines) < self.LAST:
            self.play(self.join)
        super().draw()

    def join(self):
        victims = self.a_zone() if self.rng.random() < 0.3 else self.pair()
        count = min(self.rng.randint(1, 5), self.LAST - len(self.machines))
        newcomers = [self.faults.machines.add() for _ in range(count)]
        ends = [self.inject(self.kind(), victims, self.rng.choice(STEPS))]
        self.record.note("joined", nodes=[machine.id for machine in newcomers])
        for machine in newcomers:
            machine.start()
        time.sleep(self.rng.uniform(0.5, 6))
        if self.rng.random() < 0.5:
            ends.append(self.inject(self.rng.choice(("kill", "pause", "partition")), newcomers[:1]))
        time.sleep(self.rng.choice((0, 2, 9)))
        for end in ends:
            end()
        self.workers += newcomers
        self.load.wire.addresses += [machine.address for machine in newcomers]
        checked, self.disks = self.disks.checked, Disks(self.machines, self.load)
        self.disks.checked = checked

        def absent():
            try:
                members = {member["id"] for member in self.load.wire.call("get-roster")["members"]}
            except Failed as error:
                return str(error)
            missing = [machine.id for machine in newcomers if machine.id not in members]
            return f"nodes {missing} haven't joined" if missing else ""

        if text := wait_until_clear(absent):
            raise Unrecovered(text)
