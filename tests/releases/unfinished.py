"""A node of release 0.9.0 that was stopped while it owed bytes and services.

`0.9.0-unfinished.tar.xz` was written by running this file at commit ee06403b, with today's
`tests/support/capture/columns.py`. It is never written again. It has `cluster/`, and in `captures/TAP/DAY`
what each tap sent. Every day has the bytes and services of `first`, and none has those of `second`.
"""

import asyncio
import os
import tarfile
from pathlib import Path

from hypersum.periods import start_s
from tests.capture import wire
from tests.client.commands import run, wait_for, write
from tests.releases.archives import write_from_new_folder
from tests.releases.stores import make_blank_cluster
from tests.support.capture.columns import traffic

FILLING = "2027-01-01"  # It has both files, and isn't published.
OWING = "2027-01-02"  # It is published with both.
OWING_UNKEPT = "2027-01-03"  # The same, but `first` is no longer kept.
WHOLE = "2027-01-04"  # It is published with only `first`.
WHOLE_UNKEPT = "2027-01-05"  # The same, but that is no longer kept.
DAYS = FILLING, OWING, OWING_UNKEPT, WHOLE, WHOLE_UNKEPT
NO_PASSES = "from hypersum.control.rounds.measurer import Measurer\nMeasurer._is_due = lambda *_: False\n"


def capture(tap, day):
    seed = 10 * DAYS.index(day) + ("first", "second", "third").index(tap)
    return write(Path("captures", tap, day), wire.pcap(traffic(60, seed, start_s(day) + 3590 + 600 * seed)))


def write_cluster():
    from hypersum.client.cluster import Cluster
    from hypersum.deploy import local
    from hypersum.protocol import api
    from hypersum.store.sqlite import SqliteCatalog
    from tests.releases.write import forget_address

    make_blank_cluster(directory := Path("cluster"))
    try:
        store = "--store", local.up(directory).client_file
        for day in DAYS:
            run("send", capture("first", day), *store)
            if day != FILLING:
                run("publish", day, *store)
            wait_for(lambda: Cluster(store[1]).call(api.GetDay(day)).included, "a snapshot")  # noqa: B023
            run("stats", day, "--bytes", "--so-far", *store)  # It waits for the pass.
        for day in OWING_UNKEPT, WHOLE_UNKEPT:
            run("delete", day, "--captures", "--yes", *store)
        local.down(directory)
        os.environ["PYTHONPATH"] = str(
            write(Path("patch/sitecustomize.py").absolute(), NO_PASSES.encode()).parent
        )
        store = "--store", local.up(directory).client_file
        run("send", *(capture("second", day) for day in (FILLING, OWING, OWING_UNKEPT)), *store)
        for day in OWING, OWING_UNKEPT:
            run("publish", day, *store)
        wait_for(lambda: Cluster(store[1]).call(api.GetDay(FILLING)).included == 2, "a snapshot")
        assert {Cluster(store[1]).call(api.GetDay(day)).measured for day in DAYS} == {1}
    finally:
        local.down(directory)
    asyncio.run(forget_address(SqliteCatalog(directory / "catalog.sqlite", shared=False)))


def write_archive(out):
    from tests.releases.write import without_owner

    write_cluster()
    with tarfile.open(out, "x:xz") as archive:
        for name in (
            "captures",
            "cluster/catalog.sqlite",
            "cluster/nodes/0/blobs",
            "cluster/nodes/0/disk.json",
        ):
            archive.add(name, filter=without_owner)


if __name__ == "__main__":
    write_from_new_folder(write_archive)
