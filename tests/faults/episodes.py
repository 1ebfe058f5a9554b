"""Seeded episodes: break something under load, mend it, and see the cluster recover by itself.

Tolerated means the disks of any two machines or of one zone, with at most one control node among
them. Faults that harm no disk may hit any number of machines, and then service may wait.
"""

import random
import time
from contextlib import contextmanager, suppress

from tests.faults.disks import Disks
from tests.faults.faults import Faults
from tests.faults.guards import Guards
from tests.faults.history import Failed
from tests.faults.load import wait_until_clear
from tests.faults.machines import Machines

STEPS = ("any", "upload", "commit", "merge", "publication", "deletion")
# Each fault's weight. The second group needs an isolated cluster, and so root and some tools.
PLAIN = {
    "kill": 5,
    "stop": 1,
    "pause": 5,
    "pause_node_only": 1,
    "empty_disk": 3,
    "old_disk": 3,
    "flip_bits": 2,
    "flip_bits_while_off": 1,
}
ISOLATED = {
    "partition": 3,
    "partial_partition": 2,
    "one_way_out": 2,
    "one_way_in": 2,
    "full_disk": 2,
    "slow_disk": 2,
    "failing_fsync": 1,
    "kill_in_call": 3,
    "skew_clock": 2,
}
OUTAGES = ("kill", "pause", "empty_disk", "partition")
LONG_S = 40  # Longer than every timeout, the client's 30 s of patience included.


class Unrecovered(Exception):
    """Another fault now would be more than is tolerated."""


class Episodes:
    MACHINES, CONTROLS, CATALOG, IMAGE = Machines, 3, "etcd", None  # The cluster that they need.
    last_draw_s = float("inf")

    def __init__(self, machines, load, seed):
        self.machines, self.load, self.record = machines.all, load, load.record
        self.rng = random.Random(f"{seed} episodes")
        # Its draws depend on what is on the disks, so they must not shift the episodes' own.
        self.faults = Faults(machines, load, random.Random(f"{seed} faults"))
        self.disks = Disks(self.nodes_of(machines.all), load)
        self.kinds = PLAIN | (ISOLATED if machines.isolated else {})
        self.controls = [machine for machine in self.machines if machine.control]
        self.workers = [machine for machine in self.machines if not machine.control]
        self.count = 0

    @staticmethod
    def prepare(machines):
        """Change the new cluster before it runs, and return the machines to start."""
        return machines.all

    @staticmethod
    def nodes_of(machines):
        return machines

    @contextmanager
    def under_load(self):
        self.recover()
        self.load.list_taps()
        guards = Guards(self.load)
        self.load.start()
        try:
            yield
        finally:
            self.load.stop()
        guards.check(self.load.publish_after_s)

    def draw_many(self, count):
        while self.count < count and self.record.now() < self.last_draw_s:
            self.draw()

    def draw(self):
        shapes = {self.one: 2, self.two: 12, self.zone: 2, self.everything: 1, self.quorum: 1, self.long: 1}
        shapes |= {self.crowded: 0.3, self.drain: 0.5}
        self.play(self.rng.choices(list(shapes), list(shapes.values()))[0])

    def play(self, episode, name=None):
        # Disks are copied some episodes before they come back as old ones.
        for machine in self.machines:
            if self.rng.random() < 0.15 or not machine.old_disk.exists():
                machine.save_disk()
        self.record.note("episode", shape=name or episode.__name__)
        episode()
        self.recover()

    def inject(self, kind, victims, step=None, **fields):
        came = step and self.faults.wait_for(step, victims[0])
        nodes, control = [machine.id for machine in victims], any(machine.control for machine in victims)
        self.record.note(
            "fault", fault=kind, nodes=nodes, control=control, step=step if came else "any", **fields
        )
        self.count += 1
        end = getattr(self.faults, kind)(victims)

        def mend():
            end()
            self.record.note("mended", fault=kind, nodes=nodes)

        return mend

    def kind(self):
        return self.rng.choices(list(self.kinds), list(self.kinds.values()))[0]

    def coordinator(self):
        name = self.load.insist(lambda: self.load.wire.call("get-status"))["coordinator"]
        return next(machine for machine in self.controls if machine.id == name)

    def control(self):
        return self.coordinator() if self.rng.random() < 0.6 else self.rng.choice(self.controls)

    def pair(self):
        first, second = self.rng.sample(self.workers, 2)
        pair = [self.control() if self.rng.random() < 0.65 else first, second]
        self.rng.shuffle(pair)
        return pair

    def a_zone(self):
        zone = self.control().zone
        return [machine for machine in self.machines if machine.zone == zone]

    def overlap(self, groups, steps=STEPS):
        """Give each group a fault of its own, all in force together. Then maybe strike during recovery."""
        ends = [self.inject(self.kind(), group, self.rng.choice(steps)) for group in groups]
        self.rng.shuffle(ends)
        time.sleep(self.rng.choice((0, 0.5, 2, 4, 9)))
        for end in ends:
            end()
            time.sleep(self.rng.uniform(0, 0.5))
        while self.rng.random() < 0.5:
            time.sleep(self.rng.uniform(0, 2.5))
            # The same machines may suffer anything again. Others must keep their disks.
            if self.rng.random() < 0.6:
                end = self.inject(self.kind(), self.rng.choice(groups), recovering=True)
            else:
                kind = self.rng.choice(("kill", "pause"))
                end = self.inject(kind, [self.rng.choice(self.machines)], recovering=True)
            time.sleep(self.rng.uniform(0, 2.5))
            end()

    def one(self):
        self.overlap([[self.control()]])

    def two(self):
        self.overlap([[machine] for machine in self.pair()])

    def zone(self):
        self.overlap([self.a_zone()])

    def quorum(self):
        """Most of the control nodes are away."""
        kinds = [kind for kind in ("kill", "pause", "partition") if kind in self.kinds]
        ends = [
            self.inject(self.rng.choice(kinds), [m], "publication")
            for m in self.rng.sample(self.controls, len(self.controls) // 2 + 1)
        ]
        time.sleep(self.rng.choice((1, 5, 12)))
        for end in ends:
            end()

    def everything(self):
        """All die at once. One control node and one worker may come back with bad disks."""
        ends = [self.inject("kill", self.machines, self.rng.choice(STEPS))]
        for machine in (self.rng.choice(self.controls), self.rng.choice(self.workers)):
            if self.rng.random() < 0.6:
                ends.append(self.inject(self.rng.choice(("old_disk", "empty_disk")), [machine]))
        for end in ends:
            end()

    def await_publication(self):
        since_s = self.record.now()
        text = wait_until_clear(lambda: self.load.published_s < since_s and "no publication")
        self.load.expect("service", not text, text)

    def serve_through(self, kind, victims):
        end = self.inject(kind, victims, self.rng.choice(STEPS), long=True)
        time.sleep(1)
        since_s = self.record.now()
        time.sleep(LONG_S / 2)
        # The load may have drawn only days that it leaves to their taps, and so not have asked.
        late = self.load.published_s <= since_s and self.why_unpublished(LONG_S / 2)
        time.sleep(max(0, since_s + LONG_S - self.record.now()))
        served = {"upload": self.load.acknowledged_s, "publication": 0 if late else self.load.published_s}
        for what, when in served.items():
            self.load.expect("service", when > since_s, f"no {what} in {LONG_S} s of a tolerated {kind}")
        return end

    def why_unpublished(self, limit_s):
        """Ask for the newest day with captures, and return why it wasn't published in time."""
        day = max(self.load.acknowledged & set(map(self.load.calendar.day, (-2, -1, 0))) or {self.load.first})

        def unpublished():
            try:
                self.load.publish(day)
            except Failed as error:
                return str(error)
            return ""

        with self.load.calendar.using([day]) as is_open:
            return is_open and wait_until_clear(unpublished, limit_s)

    def long(self, kinds=None):
        """An outage that outlasts every timeout, and that service must not wait for."""
        victims = self.a_zone() if self.rng.random() < 0.4 else self.pair()
        kind = self.rng.choice(kinds or [kind for kind in (*OUTAGES, "pause") if kind in self.kinds])
        end = self.serve_through(kind, victims)
        # The victims may never return, so the rest must have become redundant without them.
        rest = Disks(
            self.nodes_of([machine for machine in self.machines if machine not in victims]), self.load
        )
        problem = wait_until_clear(rest.shortfall, LONG_S)
        self.load.expect("redundancy", not problem, f"without {[m.id for m in victims]}: {problem}")
        end()

    def crowded(self):
        """Every disk is nearly full. Uploads must be refused, and what is there must still be published."""
        end = self.inject("nearly_full_disk", self.machines, self.rng.choice(STEPS))
        since_s = self.record.now()
        time.sleep(3)
        problem = self.why_unpublished(LONG_S)
        self.load.expect("full", not problem, f"full disks can't publish: {problem}")
        self.load.expect("full", self.load.acknowledged_s < since_s, "a full disk took an upload")
        end()

    def drain(self):
        """A drained machine is switched off and wiped. Nothing may be short of a copy without it."""
        machine = self.rng.choice(self.workers)
        self.record.note("fault", fault="drain")
        rest, needed = Disks([other for other in self.machines if other is not machine], self.load), []

        def unlisted():
            try:
                needed.append(rest.needed())
            except Failed as error:
                return f"the blobs can't be listed: {error}"
            return ""

        def undrained():
            with suppress(Failed):
                if self.load.wire.call("drain", node=machine.id):
                    return ""
            return f"node {machine.id} is still draining"

        if text := wait_until_clear(unlisted) or wait_until_clear(undrained):
            raise Unrecovered(text)
        unlisted()  # If this fails, what was needed before the drain is judged.
        before, (holders, _) = needed[-1], rest.survey()
        problem = wait_until_clear(unlisted, LONG_S) or rest.weakness(before & needed[-1], holders)
        self.load.expect("drain", not problem, problem)
        self.inject("empty_disk", [machine])()

    def beyond(self):
        """Every worker loses its disk. Nothing wrong may be published, and re-sending must heal it."""
        self.record.note("beyond")
        self.inject("empty_disk", self.workers, self.rng.choice(STEPS))()
        load, days = self.load, sorted(self.load.acknowledged)

        def unnamed():
            """A rebuild needs every capture, so it must wait for the lost ones, and say so."""
            with suppress(Failed):
                load.publish(days[-1], "rebuild", timeout_s=2)
                return ""
            with suppress(Failed):
                waiting = load.reader.status(days[-1])["waiting_for"]
                if any(tap.name in waiting for tap in (*load.taps, *load.relays)):
                    return ""
            return f"{days[-1]} is neither rebuilt nor naming the captures that it waits for"

        problem = wait_until_clear(unnamed, 60)
        load.expect("P5", not problem, problem)
        load.send_all_again()

    def recover(self):
        start_s, owed = self.record.now(), {}

        def problem():
            for machine in self.machines:
                if not machine.running:
                    self.load.expect(
                        "service", False, f"node {machine.id} stopped by itself: see {machine.log}"
                    )
                    machine.start()
            if text := self.load.unsettled(owed) or self.disks.shortfall():
                self.record.note("recovering", text=text[:300])  # So that a slow recovery can be explained.
            return text

        text = wait_until_clear(problem)
        if not self.load.expect("redundancy", not text, text):
            raise Unrecovered(text)
        self.record.note("calm", after_s=self.record.now() - start_s, blobs_checked=self.disks.checked)
