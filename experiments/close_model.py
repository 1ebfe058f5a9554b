"""A close's uploads on 454 workers, as a model in which each machine's threads share its one core.

    python -m experiments.close_model [NAME=VALUE,NAME=VALUE ...]

The senders are the product's. The nodes and the plan are copies of its rules, and the costs are fitted to a
close on 459 machines. Each argument is one variant, which changes names of this module or of the sender's.
journal/upload-at-full-size.md has the results.
"""

import random
import sys
from ast import literal_eval
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from math import inf
from statistics import mean, median

from hypersum.client.net import link
from hypersum.client.upload import laggards, machine, node_choice, parity_choice
from hypersum.client.upload.machine import Put, Spreading
from hypersum.control.uploads.stripe_placement import ROOMY_NODES
from hypersum.protocol import cutting
from hypersum.protocol import uploads as calls

STEP_S, RUNS, SIZE, TAPS, NODES = 0.006, 8, 247_800_000, 40, 454
SPEEDS = 1.2, 0.9, 1.1, 0.6, 1, 0.8, 1
TAP_SPEEDS = (0.75, 0.85, 0.85, 0.9, *[1] * 6, 1.05, 1.1, 1.2, 1.2)
START_S, COMMIT_S, CALL_S, BACKGROUND = 0.36, 0.15, 0.0015, 0.06
# CPU ns a byte, at speed 1.
PIECE, PARITY, SEND, RECEIVE, FETCH = 6.3, 6.8, 4.5, 9.0, 11.0
PREPARE, DECODE, WALK, SORT, COPY = 3.0, 2.0, 2.2, 3.5, 0.5
MAKERS_GIVE_WAY, IDLE_MAKERS, PARITY_MOST = 0, False, 3
CARRY_BYTES, BUFFER_BYTES = 1.36e6, 3e6
TWO_CHAINS, SORTS_GIVE_WAY, AS_PLANNED, STEPS_APART, CHOICES, OWED = True, False, False, True, 8, 0
SHARDS_GIVE_WAY, PARITY_STEPS, PREPARES_EARLY = True, 0, True
HELPERS, PIECES_PLANNED, FIRST_MOST, PARITY_WORK = 2, False, 3, 1


class Machine:
    def __init__(self, name, speed, zone=""):
        self.name, self.speed, self.zone = name, speed, zone
        self.tasks, self.moving, self.asking, self.claimed_s = [], 0, [], 0
        self.receiving = self.walking = self.sorting = self.working = self.owed = self.busy_s = 0

    def run(self):
        """Threads share the core evenly. A tap's shards take it in their order."""
        left_s = whole_s = STEP_S * self.speed * (1 - BACKGROUND * bool(self.zone))
        ready = sorted((task for task in self.tasks if task.room() > 1e-9), key=lambda task: task.order())
        threads = sum(task.weight for task in ready)
        for task in ready:
            used_s = min(task.room(), left_s * task.weight / threads if self.zone else left_s)
            task.done_s, left_s, threads = task.done_s + used_s, left_s - used_s, threads - task.weight
        self.busy_s += STEP_S * (1 - left_s / whole_s)


class Task:
    def __init__(self, on, cpu_s, limit=lambda: 1, rank=(), weight=1):
        """`limit` gives the share of it that can be done so far."""
        self.on, self.cpu_s, self.limit, self.rank, self.weight, self.done_s = (
            on,
            cpu_s,
            limit,
            rank,
            weight,
            0,
        )

    def room(self):
        return min(1, self.limit()) * self.cpu_s - self.done_s

    def order(self):
        return self.rank, self.room()

    def share(self):
        return self.done_s / self.cpu_s

    def is_done(self):
        return self.share() > 1 - 1e-6


def until(condition):
    while not condition():
        yield


def doing(*tasks, unless=lambda: False, each=lambda: None):
    for task in tasks:
        task.on.tasks.append(task)
    try:
        while not (all(task.is_done() for task in tasks) or unless()):
            each()
            yield
    finally:
        for task in tasks:
            task.on.tasks.remove(task)


def counted(thing, name, steps, by=1):
    setattr(thing, name, getattr(thing, name) + by)
    try:
        return (yield from steps)
    finally:
        setattr(thing, name, getattr(thing, name) - by)


def transfer(source, target, size, out_ns, in_ns, limit=lambda: 1, rank=()):
    def unless_walking(node, task, share):
        return task.share() if node.walking and SHARDS_GIVE_WAY else share

    out = Task(source, size * out_ns / 1e9, rank=rank)
    taken = Task(target, size * in_ns / 1e9)
    out.limit = lambda: unless_walking(source, out, min(limit(), taken.share() + BUFFER_BYTES / size))
    taken.limit = lambda: unless_walking(target, taken, out.share())
    return out, taken


def unless_it_has_a_piece(task, limit):
    return task.share() if task.on.receiving or (task.on.working and MAKERS_GIVE_WAY > 1) else limit()


class World:
    def __init__(self, seed):
        self.rng, self.now_s, self.others = random.Random(seed), 0, []
        nodes = [Machine(f"n{n}", self.rng.choice(SPEEDS), "abc"[n % 3]) for n in range(NODES)]
        self.nodes, self.planned = {node.name: node for node in nodes}, defaultdict(Counter)
        self.factors = {node: self.rng.uniform(0.8, 1.25) / node.speed for node in nodes}
        zones = [
            [n for _ in range(12) for n in self.rng.sample(nodes[z::3], NODES // 9 * 3)] for z in range(3)
        ]
        self.groups = [[n for zone in zones for n in zone[at : at + 3]] for at in range(0, len(zones[0]), 3)]
        self.rng.shuffle(self.groups)
        self.taps = [Tap(self, Machine("", TAP_SPEEDS[n % len(TAP_SPEEDS)])) for n in range(TAPS)]

    def place(self, step):
        def rank(node):
            shares = ((step - 1, 0.5), (step, 1), (step + 1, 0.5)) if STEPS_APART else [(0, 1)]
            return (sum(self.planned[at][node] * share for at, share in shares) + 2.2) * self.factors[node]

        def best(group):
            zones = Counter()
            return [
                node for node in sorted(group, key=rank) if zones.update(node.zone) or zones[node.zone] <= 2
            ]

        self.groups = self.groups[CHOICES:] + self.groups[:CHOICES]
        group = min(self.groups[:CHOICES], key=lambda group: sum(map(rank, best(group))))
        for index, node in enumerate(chosen := best(group)):
            self.planned[(step + PARITY_STEPS * (index > 3)) * STEPS_APART][node] += (
                2.2 if index < 4 else PARITY_WORK
            )
        spares = sorted(set(group) - set(chosen), key=rank)
        chosen, spares = (
            tuple(calls.Target(*[n.name] * 3, n.zone) for n in some) for some in (chosen, spares)
        )
        return (calls.Placement(4, chosen, spares, 2),)

    def run(self):
        while not all(tap.ack_s for tap in self.taps) and self.now_s < 20:
            self.now_s += STEP_S
            for one in *self.nodes.values(), *(tap.machine for tap in self.taps):
                if one.tasks:
                    one.run()
            for tap in self.rng.sample(self.taps, TAPS):
                tap.step()
        acks, busy = [tap.ack_s for tap in self.taps], [node.busy_s for node in self.nodes.values()]
        last = max(self.taps, key=lambda tap: tap.ack_s)
        sent = mean(tap.sent for tap in self.taps) / SIZE
        fast_s = max(tap.ack_s for tap in self.taps if tap.machine.speed > 0.9)
        return (
            max(acks),
            fast_s,
            median(acks),
            median(busy),
            max(busy),
            sent,
            *(median(tap.ended_s[stage] for tap in self.taps) for stage in "pqc"),
            last.machine.speed,
        )


class Tap:
    def __init__(self, world, machine):
        self.world, self.machine, self.ack_s, self.sent = world, machine, 0, 0
        self.sender, self.running, self.due_s = (
            Spreading("tap", "", SIZE, arrived=SIZE),
            {},
            START_S / machine.speed,
        )
        self.stored, self.carries, self.ended_s = {}, set(), {}

    def step(self):
        now_s = self.world.now_s
        self.sender.writing_s += STEP_S * any(task.rank and task.room() > 1e-9 for task in self.machine.tasks)
        for job, steps in list(self.running.items()):
            try:
                if job in self.running:
                    next(steps)
            except StopIteration as stop:
                del self.running[job]
                self.sender.on_reply(job, stop.value, now_s)
                self.ack_s = self.ack_s or now_s * bool(self.sender.ack)
                self.look()
        if now_s >= self.due_s:
            self.look()

    def look(self):
        wanted = [] if self.ack_s else self.sender.jobs(self.world.now_s)
        for job in self.running.keys() - set(wanted):
            self.running.pop(job).close()
        self.running = {job: self.running.get(job) or self.perform(job) for job in wanted}
        self.due_s = self.world.now_s + 0.25

    def perform(self, job):
        world = self.world
        yield from doing(Task(self.machine, CALL_S))
        if isinstance(job, calls.OpenUpload):
            yield from self.sleep(0.04)
            step = int(world.now_s / 0.6)
            places = tuple(world.place(step + at) for at in range(len(job.runs)))
            return calls.Lease("u", places, frozenset(), b"t", is_roomy=NODES >= ROOMY_NODES * TAPS)
        yield from doing(Task(node := world.nodes[job.node], CALL_S))
        if isinstance(job, Put):
            return (yield from self.put(job, node))
        name = type(job.call).__name__.lower()
        return (yield from getattr(self, name)(job.call, node))

    def sleep(self, seconds):
        end_s = self.world.now_s + seconds
        return until(lambda: self.world.now_s >= end_s)

    def put(self, job, node):
        size = job.head.size
        costs = (PARITY, RECEIVE) if job.deferred else (PIECE, RECEIVE + PREPARE * PREPARES_EARLY)
        out, taken = transfer(self.machine, node, size, *costs, rank=job.rank)
        self.stored[job.head.first_piece, job.head.index] = taken.share

        def note():
            self.sender.moved[job] = int(out.share() * size)

        try:
            steps = counted(node, "receiving", doing(out, taken, each=note), not job.deferred)
            yield from counted(node, "moving", steps)
        finally:
            self.sent += out.share() * size
        self.ended_s["q" if job.deferred else "p"] = self.world.now_s
        return b"kept"

    def awaitready(self, call, node):
        began_s, world = self.world.now_s, self.world
        node.asking.append(me := (began_s + call.for_parity, id(call), id(self)))
        try:
            while not (AS_PLANNED or (PIECES_PLANNED and not call.for_parity)):
                load = node.moving + (node.owed if OWED else bool(node.working))
                most = 3 if world.now_s > began_s + 0.04 else 1 if call.wait else FIRST_MOST
                if not call.wait and FIRST_MOST > 1:
                    if load < (PARITY_MOST if call.for_parity else FIRST_MOST) and len(node.asking) == 1:
                        break
                elif min(node.asking) == me and world.now_s >= node.claimed_s and load < most:
                    break
                if not call.wait:
                    return "busy"
                yield
        finally:
            node.asking.remove(me)
        node.claimed_s = world.now_s + 0.04
        return "ready" if node.moving or node.working else "idle"

    def countpiece(self, call, node):
        return counted(node, "owed", self.count(call, node))

    def count(self, call, node):
        run = self.sender.progress.run_of(call.index)
        size, after = run.sizes[call.index - run.first_piece] / 1e9, self.world.nodes.get(call.next_node)

        def has(half):
            return lambda: not call.index or (node, call.index, half) in self.carries

        def walk(cpu_s):
            yield from until(lambda: not node.walking)
            yield from counted(node, "working", counted(node, "walking", doing(Task(node, cpu_s))))

        def pass_on(half, size):
            if after:
                yield from doing(Task(node, size * 10e-9 + CALL_S), Task(after, size * 17e-9 + CALL_S))
                self.carries.add((after, call.index + 1, half))

        def both(*steps):
            while steps := [one for one in steps if next(one, True) is None]:
                yield

        def giving_way(task):
            task.limit = lambda: task.share() if node.walking else 1
            return task

        def records():
            yield from until(has("rest"))
            yield from walk(size * WALK)
            yield from pass_on("rest", 0)

        yield from doing(
            recipes := giving_way(Task(node, size * PREPARE * (0.1 if PREPARES_EARLY else 1))),
            unless=has("decoder"),
        )
        yield from until(has("decoder"))
        decode_s = size * DECODE + recipes.cpu_s - recipes.done_s
        if TWO_CHAINS:
            yield from walk(decode_s + size * COPY)
            yield from both(pass_on("decoder", CARRY_BYTES), records())
        else:
            yield from walk(decode_s + size * WALK)
            yield from pass_on("decoder", CARRY_BYTES)
        yield from until(lambda: not node.sorting)
        sort = Task(node, size * SORT)
        sorting = counted(node, "sorting", doing(giving_way(sort) if SORTS_GIVE_WAY else sort))
        yield from counted(node, "working", sorting)
        self.ended_s["c"] = self.world.now_s
        return calls.PieceCount("done", b"counted")

    def protect(self, call, node):
        nodes, size = self.world.nodes, call.pieces[0][1]
        if IDLE_MAKERS and any(nodes[name].receiving or nodes[name].owed for name in call.nodes):
            return ()
        if HELPERS:
            return (yield from self.protect_together(call, size))
        fetches = [
            transfer(nodes[name], node, size, SEND, FETCH, self.stored.get((call.first_piece, at), lambda: 1))
            for at, (name, _) in enumerate(call.pieces)
        ]
        for _, taken in fetches:
            taken.weight = 0.5
        onward = transfer(
            node, nodes[call.nodes[1]], size, SEND, RECEIVE, lambda: min(f[1].share() for f in fetches)
        )
        yield from counted(node, "moving", doing(*(task for pair in (*fetches, onward) for task in pair)), 4)
        self.ended_s["q"] = self.world.now_s
        return b"kept", b"kept"

    def protect_together(self, call, size):
        """The helpers sum the pieces' blocks by turns, and the parity's nodes get those sums."""
        run, nodes, tasks = self.sender.progress.run_of(call.first_piece), self.world.nodes, []
        helpers = [nodes[name] for name in (*call.nodes, *(spare.node for spare in run.spares))]
        helpers = helpers[:HELPERS] if HELPERS > 0 else helpers[HELPERS:]
        for helper in helpers:
            fetches = []
            for at, (name, _) in enumerate(call.pieces):
                stored = self.stored.get((call.first_piece, at), lambda: 1)
                fetches.append(transfer(nodes[name], helper, size / len(helpers), SEND, FETCH, stored))
            for _, taken in fetches:
                taken.weight = 0.5
                if MAKERS_GIVE_WAY:
                    taken.limit = partial(unless_it_has_a_piece, taken, taken.limit)
            summed = partial(lambda fetches: min(taken.share() for _, taken in fetches), fetches)
            keepers = (nodes[name] for name in call.nodes if name != helper.name)
            onward = [
                transfer(helper, keeper, size / len(helpers), SEND, FETCH, summed) for keeper in keepers
            ]
            tasks += (task for pair in (*fetches, *onward) for task in pair)
        steps = doing(*tasks)
        for helper in helpers:
            steps = counted(helper, "moving", steps, 4)
        yield from steps
        self.ended_s["q"] = self.world.now_s
        return b"kept", b"kept"

    def endupload(self, call, node):
        yield from self.sleep(COMMIT_S)
        return calls.Ending("acknowledged")


def close(variant, seed):
    for name, value in (pair.split("=") for pair in variant.split(",") if pair):
        modules = sys.modules[__name__], laggards, machine, node_choice, parity_choice, link, cutting
        setattr(
            next(one for one in modules if hasattr(one, name)),
            name,
            inf if value == "inf" else literal_eval(value),
        )
    return World(seed).run()


if __name__ == "__main__":
    print("slowest, quick taps', median; a node's busy time, most; sent; the median's pieces, parity, counts")
    for variant in sys.argv[1:] or [""]:
        with ProcessPoolExecutor(4) as pool:
            rows = list(pool.map(close, [variant] * RUNS, range(RUNS)))
        print(
            *(f"{mean(column):.2f}" for column in zip(*rows, strict=True)),
            f"worst {max(rows)[0]:.2f}",
            variant,
            flush=True,
        )
