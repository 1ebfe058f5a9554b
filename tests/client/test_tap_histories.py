"""Seeded histories of a tap, without a disk, a cluster or a thread: only its books and `decide` are real.

Two watchers with a folder each share a ledger. Writers rotate across midnight, files are compressed, renamed,
moved and dropped, early copies come, uploads fail, and watchers stop. No day may be signed off while a packet
of it that was ever seen is unacknowledged, and no file may be removed before it is safe.
"""

import os
import random
from collections import Counter
from dataclasses import dataclass
from itertools import count
from pathlib import Path

import pytest
from msgspec.structs import replace

from hypersum.periods import DAY_S, start_s
from hypersum.plan.receipt import Ack
from hypersum.tap import days, keeping
from hypersum.tap import decide as deciding
from hypersum.tap.book import Book
from hypersum.tap.decide import Append, Facts, Policy, Remove, Send, SignOff, decide
from hypersum.tap.disk.facts import IDLE_S, Opening, Sight, Stamp, day_at
from hypersum.tap.file import Appended, File, State

SEEDS = int(os.environ.get("HYPERSUM_TAP_SEEDS", 2000))
MONDAY = "2027-01-04"
MIDNIGHT_S, STEP_S = start_s(MONDAY) + DAY_S, 10  # A writer has a packet so often.
FOLDERS = Path("/one"), Path("/two")


@dataclass
class Inode:
    number: int
    first_s: int  # A capture is known by this.
    packets: int
    written_s: float
    changed: int
    codec: str = ""
    is_open: bool = False

    @property
    def stamp(self):
        return Stamp(
            self.number, self.packets * (3 if self.codec else 10), int(self.written_s * 1e9), self.changed
        )


class Process:
    """What the driver does for a watcher, with the ledger as a list of rows."""

    def __init__(self, world, folder):
        self.world, self.folder, self.book, self.serial = world, folder, Book("east"), 0
        self.began_s, self.uploads = world.now_s, []
        self.read()
        for file in list(self.book.files.values()):
            if file.folder == folder and file.state not in (State.LOST, State.REMOVED):
                self.book.leave(file)

    def read(self):
        for row in self.world.rows[self.serial :]:
            self.book.load(*row)
        self.serial = len(self.world.rows)

    def save(self):
        self.read()
        self.book.settle()
        self.world.rows += [
            (table, key, self.book.tables[table].get(key)) for table, key in self.book.changes
        ]
        self.book.changes.clear()
        self.serial = len(self.world.rows)

    def scan(self):
        world, book = self.world, self.book
        self.read()
        found = {
            path: world.look(path, self.folder.name) for path in world.disk if path.parent == self.folder
        }
        for path, file in list(book.here.items()):
            if path not in found or found[path].stamp != file.stamp:
                book.leave(file)
        turn = book.next_turn()
        for path, file in found.items():
            if path in book.here:
                book.update(replace(book.here[path], is_open=file.is_open))
            elif not book.recall(file):
                book.see(file, turn)
        book.miss(world.now_s)
        for file in list(book.away.values()):
            if file.state is not State.LOST and file.folder not in world.watchers:
                now = file.path in world.disk and world.look(file.path, file.watcher)
                book.abandon(file, now or None, world.now_s)
        self.save()

    def step(self):
        world, book = self.world, self.book
        self.scan()
        while (
            self.uploads and world.random.random() < world.haste
        ):  # The file may have changed or gone meanwhile.
            self.answer(self.uploads.pop())
        wanted = {path for path, file in book.here.items() if not world.has(world.elsewhere, file)}
        for effect in decide(
            book, Facts(wanted=wanted, active_s=self.began_s), Policy(world.removes), world.now_s
        ):
            if not world.is_up:
                break
            if isinstance(effect, SignOff):
                world.check_sign_off(effect.day)
                days.note_signed(book, effect.day)
            elif isinstance(effect, Remove):
                world.check_removal(effect.file.path)
                del world.disk[effect.file.path]
            elif isinstance(effect, Send) and not effect.file.is_open:
                self.uploads += [effect.file] * all(one.key != effect.file.key for one in self.uploads)
            elif isinstance(effect, Append) and effect.file.is_open:
                ack = self.count(file := effect.file)
                book.update(replace(file, appended=Appended(ack.days[0], ack.last_s, world.now_s, False)))
        self.save()

    def count(self, file):
        first_s, packets = content_of(file)
        self.world.counted[first_s] = max(packets, self.world.counted[first_s])
        last_s = first_s + STEP_S * (packets - 1)
        ack = Ack(
            "", "", packets, packets, 1, False, False, {}, (day_at(first_s), day_at(last_s)), last_s=last_s
        )
        days.note_days(self.book, file, ack, anew=ack.days, is_whole=True)
        return ack

    def answer(self, file):
        now = self.book.here.get(file.path)
        if (self.book.is_here(file) and now.state is not State.SEEN) or not self.world.is_up:
            return
        if self.world.is_refusing and not self.world.has(self.world.counted, file):
            self.world.refused.add(content_of(file)[0])
            return self.book.refuse(file)
        ack = self.count(file)
        self.book.acknowledge(file, ack=ack, span=file.span_with(ack), confirmed_s=self.world.now_s)


def content_of(file):
    return file.sight.first_us // 10**6, file.stamp.size // (3 if file.sight.codec else 10)


class World:
    def __init__(self, seed):
        self.random, self.numbers = random.Random(seed), count(1)
        self.now_s, self.rows, self.disk, self.watchers = (
            MIDNIGHT_S - self.random.randrange(3000) + 0.25,
            [],
            {},
            {},
        )
        self.removes, self.has_second_site = self.random.random() < 0.6, self.random.random() < 0.3
        self.is_up, self.is_refusing, self.signed, self.removed = True, False, [], 0
        # By capture, its most packets that were written, seen, and acknowledged here and by a second cluster.
        self.written, self.seen, self.counted, self.elsewhere = Counter(), Counter(), Counter(), Counter()
        self.writing, self.refused, self.is_disturbed, self.haste = {}, set(), False, 0.7
        for folder in FOLDERS[: self.random.randint(1, 2)]:
            self.rotate(folder)
            self.stop_or_start(folder)

    def look(self, path, watcher):
        node = self.disk[path]
        self.seen[node.first_s] = max(node.packets, self.seen[node.first_s])
        first_us, opening = node.first_s * 10**6, Opening(node.first_s, node.first_s, True, frozenset())
        sight = Sight(
            node.codec, first_us, f"{first_us:032}", first_us, opening=opening, length=10 * node.packets
        )
        return File(
            path, path.parent, node.stamp, sight, watcher=watcher, is_open=node.is_open, seen_s=self.now_s
        )

    def has(self, counts, file):
        first_s, packets = content_of(file)
        return counts[first_s] >= packets or (counts is self.elsewhere and not self.has_second_site)

    def check_sign_off(self, day):
        self.signed.append(day)
        for first_s, seen in self.seen.items():
            lacking = {day_at(first_s + STEP_S * at) for at in range(self.counted[first_s], seen)}
            # A shorter file with the same beginning is taken for a refused one's correction.
            assert day not in lacking or (first_s in self.refused and self.counted[first_s]), (
                "signed off short"
            )

    def check_removal(self, path):
        node, self.removed = self.disk[path], self.removed + 1
        assert not node.is_open and self.counted[node.first_s] >= node.packets, "removed unsent"
        assert not self.has_second_site or self.elsewhere[node.first_s] >= node.packets, "removed for another"
        # Times tell a writer's next file only where no other's files have been brought.
        assert self.is_disturbed or node.first_s != self.writing[path.parent].first_s, "removed the latest"

    def put(self, path, first_s, packets, written_s, **others):
        """Inodes are used again, as on a real disk."""
        used = {node.number for node in (*self.disk.values(), *self.writing.values())}
        number = next(number for number in count(1) if number not in used)
        self.disk[path] = Inode(number, first_s, packets, written_s, next(self.numbers), **others)
        return self.disk[path]

    def rotate(self, folder):
        if folder in self.writing:
            self.writing[folder].is_open = False
        self.now_s += 2
        name = f"{next(self.numbers) % self.random.choice([3, 10**9])}.pcap"  # A ring's names repeat.
        self.writing[folder] = self.put(folder / name, int(self.now_s), 1, self.now_s, is_open=True)
        self.written[int(self.now_s)] = 1

    def grow(self, folder):
        """Behind a file server, the file looks closed between two writes."""
        if (node := self.writing[folder]) in self.disk.values():
            node.packets = self.written[node.first_s] = 1 + int(self.now_s - node.first_s) // STEP_S
            node.written_s, node.changed = self.now_s, next(self.numbers)
            node.is_open = self.random.random() < 0.8

    def closed(self, folder):
        paths = [
            path
            for path, node in self.disk.items()
            if path.parent == folder and node is not self.writing[folder]
        ]
        return self.random.sample(paths, min(1, len(paths)))

    def compress(self, folder):
        for path in (path for path in self.closed(folder) if not self.disk[path].codec):
            node = self.disk[path]
            self.put(path.with_suffix(".pcap.gz"), node.first_s, node.packets, node.written_s, codec="gzip")
            del self.disk[path]

    def move(self, folder):
        for path in self.closed(folder):
            target = self.random.choice(list(self.writing))
            self.is_disturbed |= target != folder
            self.disk[target / f"moved-{next(self.numbers)}"] = node = self.disk.pop(path)
            node.changed = next(self.numbers)

    def drop(self, folder):
        for path in self.closed(folder):
            del self.disk[path]

    def bring(self, folder, first_s=None):
        """A copy comes, which may be an early one."""
        packets = self.written[first_s] if first_s else None
        first_s, self.is_disturbed = first_s or self.random.choice(list(self.written)), True
        packets = packets or self.random.randint(1, self.written[first_s])
        self.put(folder / f"copy-{next(self.numbers)}", first_s, packets, self.now_s)

    def stop_or_start(self, folder):
        if not self.watchers.pop(folder, None):
            self.watchers[folder] = Process(self, folder)

    def change_cluster(self, _):
        self.is_up, self.is_refusing = self.random.random() < 0.6, self.random.random() < 0.2

    def send_elsewhere(self, _):
        for node in self.disk.values():
            self.elsewhere[node.first_s] = max(node.packets, self.elsewhere[node.first_s])

    def step(self, folder):
        self.now_s += self.random.choice([1, 1, 30, IDLE_S])
        if folder in self.watchers:
            self.watchers[folder].step()

    def live(self):
        events = {self.step: 14, self.grow: 4, self.rotate: 3, self.compress: 1, self.move: 1, self.drop: 2}
        events |= {self.bring: 0.5, self.stop_or_start: 1, self.change_cluster: 1.5, self.send_elsewhere: 1}
        for event in self.random.choices(list(events), events.values(), k=self.random.randint(20, 120)):
            event(self.random.choice(list(self.writing)))

    def mend(self):
        """Everything comes back, the writers end, and the watchers start again."""
        self.is_up, self.is_refusing, self.now_s = True, False, max(self.now_s, MIDNIGHT_S) + 3600
        self.haste = 1
        for folder, node in self.writing.items():
            node.is_open = False
            self.watchers[folder] = Process(self, folder)
        for first_s in self.written:
            self.bring(FOLDERS[0], first_s)
        for folder in list(self.writing) * 12:
            self.now_s += IDLE_S
            self.step(folder)


@pytest.mark.parametrize("part", range(4))
def test_no_day_is_signed_off_short_and_no_file_removed_early_and_nothing_waits_for_ever(part):
    totals = Counter()
    for seed in range(part, SEEDS, 4):
        try:
            (world := World(seed)).live()
            totals.update(signed=len(world.signed), removed=world.removed)
            world.mend()
            book = world.watchers[FOLDERS[0]].book
            assert not (book.away or book.busy or days.unsigned(book, before=day_at(world.now_s - 7200))), (
                "it waits"
            )
        except AssertionError as error:
            error.add_note(f"seed {seed}")
            raise
    assert min(totals.values()) > SEEDS / 40


def forget_lost(self, last_s, gone=File.gone):
    return gone(self, last_s) if self.state is State.ACKNOWLEDGED else None


def without_others(book, *others, holds=deciding._holds):
    return (wait for wait in holds(book, *others) if book.is_here(wait.file) or wait.file.state is State.LOST)


def for_one_cluster(book, facts, *others, removals=deciding._removals):
    return removals(book, Facts(), *others)


def take_for_sent(self, known, recall=Book.recall):
    if (file := self.files.get(known.key)) and file.state is State.SEEN and not file.is_open:
        self.files[known.key] = file.to(State.ACKNOWLEDGED)
    return recall(self, known)


FAULTS = {
    "a lost file is forgotten": (File, "gone", forget_lost, "signed off short"),
    "an early copy pays": (File, "pays_for", File.is_alike, "signed off short"),
    "an inode is always one file": (
        File,
        "continues",
        lambda a, b: a.stamp[0] == b.stamp[0],
        "signed off short",
    ),
    "another watcher's file holds nothing": (deciding, "_holds", without_others, "signed off short"),
    "a restart takes a seen file for sent": (
        Book,
        "recall",
        take_for_sent,
        "removed unsent|signed off short",
    ),
    "the latest file goes": (keeping, "latest_files", lambda *_: set(), "removed the latest"),
    "no other cluster counts": (deciding, "_removals", for_one_cluster, "removed for another"),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_the_histories_show_a_planted_fault(monkeypatch, fault):
    *planted, finding = FAULTS[fault]
    monkeypatch.setattr(*planted)
    with pytest.raises(AssertionError, match=finding):
        for seed in range(2000):
            World(seed).live()
