"""Seeded histories of real watchers on real folders: two writers, two clusters, and one or two hosts.

Watchers are stopped, paused and started under new host names, and clusters go down. Only the uploads are
faked. No cluster may take a day for signed off, and no file may be gone, unless it has all the packets.
"""

import os
import random
from contextlib import ExitStack
from itertools import count, product
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hypersum.control.calls.signers import Signers
from hypersum.errors import Unavailable
from hypersum.periods import DAY_S, start_s
from hypersum.plan.day import Day
from hypersum.protocol import api
from hypersum.tap import fellows, rivals, state
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.reports import Reports
from hypersum.tap.sender import Sender
from hypersum.tap.watch import Watcher
from tests.client.commands import write
from tests.client.spools import NotingCluster
from tests.support.client.live import Capture
from tests.support.client.watcher import MONDAY

SEEDS = int(os.environ.get("HYPERSUM_SPOOL_SEEDS", 12))
MIDNIGHT_S = start_s(MONDAY) + DAY_S


class Site(NotingCluster):
    """Its word on sign-offs is the coordinator's own."""

    def __init__(self, name):
        super().__init__()
        self.config, self.record = replace(self.config, ca_certificate=name, token=name), Day(MONDAY)
        taps = {"east": api.Tap("east", True, 0)}
        term = SimpleNamespace(
            state=SimpleNamespace(taps=taps), handle=lambda new: taps.update(east=new.taps[0])
        )
        self.signers = Signers(
            term, SimpleNamespace(day=lambda _: self.record), SimpleNamespace(sign_off=self.sign)
        )

    def sign(self, call, is_last=True):
        self.record = self.record.signed(call.tap, MIDNIGHT_S) if is_last else self.record

    def call(self, call):
        return api.CheckedIn([], self.signers.report(call.tap, call.watcher.signer) if self.up else [])

    def sign_off(self, call, _):
        if not self.up:
            raise Unavailable("down")
        return self.signers.sign_off(call)


class World:
    def __init__(self, seed, root, patch):
        self.random, self.patch, self.now_s, self.numbers = (
            random.Random(seed),
            patch,
            MIDNIGHT_S - 9000,
            count(),
        )
        self.sites, self.folders = [Site("first"), Site("second")], [root / "one", root / "two"]
        self.places = list(product(self.sites, self.folders))
        self.homes = {place: root / f"state-{self.random.randrange(2)}" for place in self.places}
        self.watchers, self.files = {}, []
        patch.setattr(state, "JUST_S", 0)  # Any watcher may have been paused since its last step.
        for place in self.places:
            self.rotate(place)
            self.start(place)
            self.report(place)

    def enter(self, place):
        self.patch.setenv("XDG_STATE_HOME", str(self.homes[place]))

    def start(self, place):
        self.stop(place)
        host = self.random.choice("ab")
        self.patch.setattr(state, "host_digest", lambda: host)
        (site, folder), options = (
            place,
            {"remove_sent": place[0] is self.sites[0], "clock": lambda: self.now_s},
        )
        self.watchers[place] = Watcher(Sender(site, "east"), [folder], **options)

    def stop(self, place):
        self.enter(place)
        if watcher := self.watchers.pop(place, None):
            watcher.close()

    def report(self, place):
        self.enter(place)
        if watcher := self.watchers.get(place):
            watcher.check_in(watcher.book("east"), Reports(watcher, "")._of("east"))()

    def rotate(self, place):
        self.now_s += 20
        capture = Capture(self.now_s - 15, 120, seed=(number := next(self.numbers)))
        self.files.append(path := write(place[1] / f"{number}.pcap", capture.data()))
        os.utime(path, (self.now_s, self.now_s))

    def switch(self, place):
        place[0].up = self.random.random() < 0.6

    def step(self, place):
        self.report(place)
        for _ in range(3 if (watcher := self.watchers.get(place)) else 0):
            self.now_s += 1 if self.now_s < MIDNIGHT_S else IDLE_S
            while watcher.step() or watcher._outcomes:
                if not watcher._outcomes:
                    break
        for site in self.sites:
            lacking = [path for path in self.files if path.name not in dict(site.sent)]
            assert all(path.exists() for path in lacking), "removed unsent"
            assert not (lacking and site.record.signed_off), "signed off short"

    def live(self):
        events = {self.step: 6, self.start: 1, self.stop: 1.5, self.switch: 1}
        for own in events | {self.rotate: 4}, events:
            for event in self.random.choices(list(own), own.values(), k=25):
                event(self.random.choice(self.places))
            self.now_s = max(self.now_s, MIDNIGHT_S)

    def mend(self):
        for place in self.places:
            place[0].up = True
            self.start(place)
        for place in self.places * 5:
            self.step(place)


def run(seed, root, *, mends):
    with pytest.MonkeyPatch.context() as patch, ExitStack() as stack:
        world = World(seed, root / str(seed), patch)
        for place in world.places:
            stack.callback(world.stop, place)
        world.live()
        if mends:
            world.mend()
    return world


@pytest.mark.parametrize("seed", range(SEEDS))
def test_no_file_is_removed_unsent_and_no_day_signed_off_short_and_nothing_waits_for_ever(seed, tmp_path):
    world = run(seed, tmp_path, mends=True)
    assert all(site.record.signed_off for site in world.sites)
    assert sum(path.exists() for path in world.files) == len(world.folders)


FAULTS = {
    "a posted claim is passed over": (rivals, "posted_over", lambda *_: (), "removed unsent"),
    "an absent watcher holds nothing": (fellows.Fellows, "unseen", lambda *_: [], "signed off short"),
    "one ledger speaks for all": (api.Tap, "awaited_for", lambda *_: [], "signed off short"),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_the_histories_show_a_planted_fault(monkeypatch, tmp_path, fault):
    *planted, finding = FAULTS[fault]
    monkeypatch.setattr(*planted)
    with pytest.raises(AssertionError, match=finding):
        for seed in range(200):
            run(seed, tmp_path, mends=False)
