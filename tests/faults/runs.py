"""Whole runs. Each leaves a history in its folder, for `judge` to read."""

import shutil
import statistics
import threading
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from tests.faults.analysts import with_analysts
from tests.faults.changes import Enlarging, Migration
from tests.faults.episodes import Episodes, Unrecovered
from tests.faults.fleet import Fleet
from tests.faults.history import History, Recorder
from tests.faults.judge import judge
from tests.faults.keeper import Keeper
from tests.faults.lifetimes import Backlog, living, one_after_another
from tests.faults.load import GaveUp, Load, Shape, wait_until_clear
from tests.faults.lost_days import LostDays
from tests.faults.machines import PATHS
from tests.faults.peak import Peak
from tests.faults.restores import Recoveries, Restores, Small
from tests.faults.scenarios import (
    Blackouts,
    FiveControls,
    Flaky,
    Growth,
    Lopsided,
    SqliteBlackouts,
    Storms,
    Striping,
    Tearing,
)
from tests.faults.shelves import MACHINES, Shelves
from tests.faults.sites import HOSTS, Crowded, Flapping, Site, StormySite
from tests.faults.spools import Spools

# Small and short, so that a minute sees splits, deep trees, expiry, repair and scrubbing.
SETTINGS = {
    "tile_cells": 3000,
    "fan_in": 4,
    "keep_captures_s": 15,
    "keep_versions_s": 8,
    "keep_snapshots_s": 5,
    "publish_after_s": 45,
    "give_up_node_s": 7,
    "audit_every_s": 2,
    "scrub_bytes_per_s": 20e6,
}
# Receipts are kept for good, so a flat disk may still grow by this much for each, over all copies.
RECEIPT_BYTES = 6000
WATCHED = Shape(readers=2, files_per_s=3, reads_per_s=2, spread=1500, large_files=False, watched=True)
BESIDE_LIFETIMES = Shape(
    readers=1, files_per_s=1, reads_per_s=1, day_s=20, spread=1500, large_files=False, live=False
)
LIFETIME_SETTINGS = {"keep_captures_s": 86400, "keep_days": 1}


@contextmanager
def recording(folder):
    record = Recorder(folder)
    try:
        yield record
        record.note("finished")
    except (GaveUp, Unrecovered) as error:
        record.note("expect", promise="service", met=False, text=f"the run was given up: {error}")
    finally:
        shutil.rmtree(folder / "scratch", ignore_errors=True)


def clients(client_file, folder, seed, seconds, shape, max_gap_s, archive=None, with_fleet=False):
    """Load a cluster that someone else breaks and mends. Ctrl-C ends the load early.

    With an `archive` that the nodes can read, the taps of `spools.py` join in.
    """
    with recording(folder) as record:
        record.note("fault", fault="unknown")  # Any request may fail.
        load = Load(client_file, record, folder / "scratch", seed, shape)
        load.list_taps()
        load.start()
        with ExitStack() as others:
            for make_day in archive and partial(Spools, load, archive), with_fleet and partial(Fleet, load):
                if make_day:  # Their days take minutes, so none begins in the last third.
                    others.enter_context(one_after_another(load, make_day, seconds * 2 / 3))
            with record.request("load", max_gap_s=max_gap_s), suppress(KeyboardInterrupt):
                time.sleep(seconds)
        load.stop()
        load.read_all_back()
        problem = wait_until_clear(lambda: load.unsettled({}))
        load.expect("redundancy", not problem, problem)
        load.read_all_back()


def peak(client_file, folder, days, seconds):
    """Send generated days flat out to a cluster that someone else breaks and mends."""
    with recording(folder) as record:
        record.note("peak")
        Peak(client_file, record, days, seconds).run()


def local(
    folder,
    seed,
    script,
    *,
    shape,
    nodes=9,
    isolated=False,
    settings=None,
    kind=Episodes,
    eager=False,
    plant="",
):
    """Start a cluster, play `script(episodes)` on it under load, then judge it."""
    settings = SETTINGS | (settings or {})
    folder.mkdir(parents=True, exist_ok=True)
    violations, here = ["unjudged"], Path(__file__).parent
    machines = kind.MACHINES(folder, nodes, kind.CONTROLS, settings, isolated, kind.IMAGE, kind.CATALOG)
    try:
        with recording(folder) as record:
            record.note("fault", fault="start")
            for machine in machines.all if eager or plant else ():
                at = machine.command.index("-m")
                machine.command[at : at + 2] = [here / "planted.py", plant] if plant else [here / "eager.py"]
            for machine in kind.prepare(machines):
                machine.start()
            load = Load(
                machines.client_file, record, folder / "scratch", seed, shape, settings["publish_after_s"]
            )
            episodes = kind(machines, load, seed)
            keeping = Keeper(machines, load).watching() if shape.watched else nullcontext()
            with keeping, episodes.under_load(), watching_disks(machines, record):
                script(episodes)
            if shape.watched:
                load.steward.tidy()
            load.read_all_back()
            episodes.recover()
            for day in load.closed:
                load.delete(day)
            for day in load.inherited:
                load.insist(lambda day=day: load.wire.call("delete", day=day, unarchived=True))
            problem = wait_until_clear(episodes.disks.leftovers)
            load.expect("deletion", not problem, problem)
            for machine in machines.all:
                problem = machine.traceback()
                load.expect("errors", not problem, f"node {machine.id} logged {problem}")
            paths = sum((machine.paths_taken() for machine in machines.all), Counter())
            record.note("paths", taken=paths)
            load.expect("harness", not eager or paths.keys() == PATHS.keys(), f"it took only {paths}")
            record.note("catalog", keys=len(load.wire.call("backup")))
        violations = judge(History(folder))
    finally:
        machines.close(keep_disks=bool(violations))
    return violations


@contextmanager
def watching_disks(machines, record):
    done = threading.Event()

    def watch():
        while not done.wait(2):
            sizes = {
                part: sum(m.bytes_used(part) for m in machines.all) for part in ("blobs", "etcd/member/snap")
            }
            record.note("disks", blobs=sizes["blobs"], catalog=sizes["etcd/member/snap"])

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def mixed(folder, seed, count, isolated, **cluster):
    """At least `count` tolerated faults."""

    def script(episodes):
        episodes.draw_many(count)

    # One cluster in four keeps whole copies instead of stripes.
    settings = {"data_stripes": 1 if seed % 4 == 0 else 4}
    return local(folder, seed, script, isolated=isolated, settings=settings, **{"shape": Shape()} | cluster)


def power(folder, seed, count, isolated):
    """At least `count` faults, most of them power losses that drop unsynced writes."""
    return mixed(folder, seed, count, isolated, kind=Blackouts)


def flaky(folder, seed, count, isolated):
    """At least `count` faults, most of them machines that stutter, lose packets, or lose one process."""
    return mixed(folder, seed, count, isolated, kind=Flaky)


def growth(folder, seed, count, isolated):
    """At least `count` faults, while nodes join and take the cluster past 32."""
    return mixed(folder, seed, count, isolated, kind=Growth, nodes=Growth.FIRST)


def beyond(folder, seed, count, isolated):
    """`count` times, more losses than the copies allow."""

    def script(episodes):
        for _ in range(count):
            time.sleep(15)
            episodes.play(episodes.beyond)

    shape = Shape(deletes=False, files_per_s=3, day_s=20)
    return local(folder, seed, script, shape=shape, isolated=isolated, settings={"keep_captures_s": 86400})


def losses(folder, seed, count, isolated):
    """`count` days that lose a capture, and are salvaged or given up while faults strike."""

    def script(episodes):
        for _ in range(count):
            episodes.play(episodes.lost_day)

    return local(folder, seed, script, shape=Shape(files_per_s=3), isolated=isolated, kind=LostDays)


def catalog(folder, seed, count, isolated):
    """`count` times, the loss of the whole catalog."""

    def script(episodes):
        for _ in range(count):
            time.sleep(20)
            episodes.play(episodes.catalog)

    shape = Shape(deletes=False, files_per_s=3, day_s=15)
    return local(folder, seed, script, shape=shape, isolated=isolated, kind=Restores)


def restores(folder, seed, count, isolated):
    """`count` times, the loss of the catalog and of two disks, while days are deleted."""

    def script(episodes):
        for _ in range(count):
            time.sleep(10)
            episodes.play(episodes.catalog_and_disks)

    return local(folder, seed, script, shape=Shape(files_per_s=3, day_s=8), isolated=isolated, kind=Restores)


def emptied(folder, seed, count, isolated):
    """`count` times, the loss of all three control machines' disks."""

    def script(episodes):
        for _ in range(count):
            time.sleep(10)
            episodes.play(episodes.emptied)

    shape, settings = Shape(deletes=False, files_per_s=3, day_s=20), {"keep_captures_s": 86400}
    return local(folder, seed, script, shape=shape, isolated=isolated, settings=settings, kind=Restores)


def lagging(folder, seed, count, isolated):
    """`count` times each, an old disk that only an absent control node could expose."""

    def script(episodes):
        for episode in (episodes.lagging, episodes.lagging_in_an_outage) * count:
            time.sleep(10)
            episodes.play(episode)

    return local(folder, seed, script, shape=Shape(files_per_s=3), isolated=isolated, kind=Restores)


def five(folder, seed, count, isolated):
    """At least `count` faults on a cluster with five control nodes, which mostly loses two of them."""
    return mixed(folder, seed, count, isolated, kind=FiveControls)


def stripes(folder, seed, count, isolated):
    """At least `count` faults, while large files are sent one after another."""
    shape = Shape(files_per_s=1, day_s=8, bulk_s=1)
    return mixed(folder, seed, count, isolated, kind=Striping, shape=shape)


def backlogs(folder, seed, count, isolated):
    """At least `count` faults, while full bundles are added in steps, beside appends."""
    shape = Shape(files_per_s=2, bundle_s=4, bundle_streams=22)
    return mixed(folder, seed, count, isolated, shape=shape, eager=True)


def upkeep(folder, seed, count, isolated):
    """`count` times each, the episodes that `mixed` seldom draws: a drain, full disks and a long outage."""

    def script(episodes):
        for episode in (episodes.drain, episodes.crowded, episodes.long) * count:
            time.sleep(10)
            episodes.play(episode)

    return local(folder, seed, script, shape=Shape(), isolated=isolated)


def analysts(folder, seed, count, isolated):
    """At least `count` faults, while kept captures are read, and a day is hunted and exported."""

    def script(episodes, _):
        episodes.draw_many(count)

    shape, settings = Shape(readers=1, files_per_s=2, reads_per_s=1), {"keep_captures_s": 86400}
    return local(folder, seed, with_analysts(script), shape=shape, isolated=isolated, settings=settings)


def rounds(folder, seed, count, isolated):
    """`count` versions of one day whose cells recur, so that its disk use must level off."""

    def script(episodes):
        load, samples = episodes.load, []
        day = load.first
        while not samples or samples[-1][0] < count:
            load.insist(lambda: load.publish(day))
            status = load.insist(lambda: load.reader.status(day))
            used = sum(machine.bytes_used("blobs") for machine in episodes.machines)
            samples.append((status["version"], used - status["receipts"] * RECEIPT_BYTES))
            time.sleep(0.3)
        middle, last = (
            statistics.median(used for version, used in samples if version * 3 // count == third)
            for third in (1, 2)
        )
        load.expect(
            "flat", last <= 1.25 * middle, f"blobs take {middle} bytes, then {last}, less the receipts"
        )

    shape = replace(Shape(), day_s=10**6, spread=200, large_files=False, live=False)
    return local(folder, seed, script, shape=shape, isolated=isolated)


def recoveries(folder, seed, count, isolated, **cluster):
    """At least `count` faults, with a restore after every few, while a steward and a keeper are at work."""
    return mixed(folder, seed, count, isolated, kind=Recoveries, shape=WATCHED, nodes=7, **cluster)


def lopsided(folder, seed, count, isolated, **cluster):
    """The same without restores, and mostly with links that work one way, or with disks that hang."""
    return mixed(folder, seed, count, isolated, kind=Lopsided, shape=WATCHED, nodes=7, **cluster)


def small(folder, seed, count, isolated, **cluster):
    """The same on three or four nodes, with old disks, some of which only an absent node could expose."""
    return mixed(folder, seed, count, isolated, kind=Small, shape=WATCHED, nodes=3 + seed % 2, **cluster)


def tearing(folder, seed, count, isolated, **cluster):
    """At least `count` faults, most of them power losses that tear unsynced writes."""
    return mixed(
        folder, seed, count, isolated, kind=Tearing, shape=replace(WATCHED, watched=False), **cluster
    )


def sqlite(folder, seed, count, isolated, **cluster):
    """At least `count` faults, most of them power losses of a cluster whose catalog is SQLite."""
    shape = replace(WATCHED, watched=False)
    return mixed(folder, seed, count, isolated, kind=SqliteBlackouts, shape=shape, nodes=6, **cluster)


def migration(folder, seed, count, isolated, **cluster):
    """An upgrade from 0.4.0 under faults, and then `count` more episodes, in which its disks may return."""

    def script(episodes):
        episodes.kinds = {kind: weight for kind, weight in episodes.kinds.items() if "flip" not in kind}
        for episode in episodes.migration, *[episodes.two] * count:
            episodes.play(episode)
        episodes.await_publication()

    cluster |= {"kind": Migration, "nodes": 6, "settings": {"keep_captures_s": 10**10, "publish_after_s": 10}}
    return local(folder, seed, script, isolated=isolated, **{"shape": WATCHED} | cluster)


def enlarging(folder, seed, count, isolated, **cluster):
    """Three control nodes become five under faults. Then two are off, and `count` more episodes follow."""

    def script(episodes):
        for episode in episodes.enlarge, episodes.two_controls_off, *[episodes.two] * count:
            episodes.play(episode)

    shape = replace(WATCHED, watched=False)
    return local(folder, seed, script, shape=shape, isolated=isolated, kind=Enlarging, nodes=6, **cluster)


def site(folder, seed, count, isolated, **cluster):
    """At least `count` faults on enrolled machines of several nodes, while days pass through proxies."""

    def script(episodes):
        with living(episodes.load, episodes.faults.far_file, Backlog()):
            episodes.draw_many(count)

    cluster = {"kind": Site, "nodes": len(HOSTS), "settings": LIFETIME_SETTINGS} | cluster
    return local(folder, seed, script, shape=BESIDE_LIFETIMES, isolated=isolated, **cluster)


def crowds(folder, seed, count, isolated, **cluster):
    """At least `count` faults on a cluster with relays, while 40 senders offer a day's files at once."""
    backlog = Backlog(senders=40, files=24, packets=(30, *[6000] * 60, 400_000))

    def script(episodes):
        with living(episodes.load, episodes.load.wire.client_file, backlog):
            episodes.draw_many(count)

    cluster |= {"kind": Crowded, "nodes": 36, "settings": LIFETIME_SETTINGS | {"fan_in": 32}}
    return local(folder, seed, script, shape=BESIDE_LIFETIMES, isolated=isolated, **cluster)


def flapping(folder, seed, count, isolated, **cluster):
    """At least `count` faults, most of them on a coordinator that has only just taken over."""
    return mixed(folder, seed, count, isolated, kind=Flapping, shape=WATCHED, nodes=6, **cluster)


def storms(folder, seed, count, isolated, **cluster):
    """At least `count` faults, of which few wait for the cluster to recover."""
    return mixed(folder, seed, count, isolated, kind=Storms, shape=WATCHED, nodes=7, **cluster)


def stormy_site(folder, seed, count, isolated, **cluster):
    """The faults of `storms`, with the cluster and the clients of `site`."""
    return site(folder, seed, count, isolated, kind=StormySite, **cluster)


def fleet(folder, seed, count, isolated, **cluster):
    """At least `count` faults, half of them on new coordinators, while 80 live taps follow 240 files."""

    def script(episodes):
        with one_after_another(episodes.load, partial(Fleet, episodes.load)):
            episodes.draw_many(count)

    cluster |= {"kind": Flapping, "nodes": 6, "settings": {"keep_captures_s": 86400}}
    return local(folder, seed, script, shape=BESIDE_LIFETIMES, isolated=isolated, **cluster)


def spools(folder, seed, count, isolated, **cluster):
    """At least `count` faults, while taps try their ledgers and days are retracted from and archived."""

    def script(episodes):
        with one_after_another(episodes.load, partial(Spools, episodes.load, folder / "archive")):
            episodes.draw_many(count)

    cluster = {"nodes": 6, "settings": LIFETIME_SETTINGS} | cluster
    return local(folder, seed, script, shape=BESIDE_LIFETIMES, isolated=isolated, **cluster)


def stormy_spools(folder, seed, count, isolated, **cluster):
    """The same clients, under the faults of `storms`."""
    return spools(folder, seed, count, isolated, kind=Storms, **cluster)


def dark_spools(folder, seed, count, isolated, **cluster):
    """The same clients, under power losses that tear unsynced writes."""
    return spools(folder, seed, count, isolated, kind=Tearing, **cluster)


def restored_spools(folder, seed, count, isolated, **cluster):
    """The same clients, with a restore after every few faults."""
    return spools(folder, seed, count, isolated, kind=Recoveries, **cluster)


def shelves(folder, seed, count, isolated):
    """The same clients, on machines with several disks, which are also pulled and unmounted."""
    return spools(folder, seed, count, isolated, kind=Shelves, nodes=MACHINES)
