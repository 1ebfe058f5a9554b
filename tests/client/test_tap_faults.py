"""The real `send --watch --remove-sent`, while its cluster, disk, clock and folder fail.

Each fault has a day of its own. Every file must be removed, and the version that the sign-off publishes must
have every packet of every one.
"""

import gzip
import os
import resource
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.periods import DAY_S, day_of, start_s
from hypersum.protocol import api
from hypersum.tap.state import state_folder
from tests.client.commands import COMMAND, cells_of, wait_for, write
from tests.client.spools import entries_of
from tests.support.client.live import Capture

FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
SKEWED = Path(__file__).parents[1] / "faults/skewed"
FIRST_S = start_s("2021-03-01")


class Site:
    def __init__(self, cluster, folder):
        self.cluster, self.spool, self.clock = cluster, folder / "east", write(folder / "clock", b"+0")
        self.spool.mkdir()
        self.start()

    def start(self):
        environment = os.environ | {
            "LD_PRELOAD": str(FAKETIME),
            "FAKETIME_TIMESTAMP_FILE": str(self.clock),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
            "PYTHONPATH": os.pathsep.join(filter(None, [str(SKEWED), os.getenv("PYTHONPATH")])),
        }
        words = [
            *COMMAND,
            "send",
            "--watch",
            "--remove-sent",
            self.spool,
            "--store",
            self.cluster.client_file,
        ]
        with Path("/dev/full").open("w") as log:
            self.watcher = subprocess.Popen(words, stdout=log, stderr=log, env=environment)

    def kill(self):
        assert self.watcher.poll() is None
        self.watcher.kill()
        self.watcher.wait()

    @contextmanager
    def killed_with_damaged_notes(self):
        self.kill()
        for path in state_folder().iterdir():
            write(path, path.read_bytes()[:4096].ljust(path.stat().st_size, b"\xff"))
        yield
        self.start()

    @contextmanager
    def killed(self):
        self.kill()
        yield
        self.start()

    @contextmanager
    def disk_full(self):
        limits = resource.prlimit(self.watcher.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(self.watcher.pid, resource.RLIMIT_FSIZE, (0, limits[1]))
        yield
        self.wait_until_removed()
        resource.prlimit(self.watcher.pid, resource.RLIMIT_FSIZE, limits)

    @contextmanager
    def clock_ahead(self):
        write(self.clock.with_name("next"), b"+20h").replace(self.clock)
        yield
        self.wait_until_removed()
        write(self.clock.with_name("next"), b"+0").replace(self.clock)

    @contextmanager
    def folder_away(self):
        home, self.spool = self.spool, self.spool.rename(self.spool.with_name("away"))
        yield
        self.spool = self.spool.rename(home)

    @contextmanager
    def node_paused(self):
        os.kill(pid := self.cluster.nodes[-1].pid, signal.SIGSTOP)
        try:
            yield
            self.wait_until_removed()
        finally:
            os.kill(pid, signal.SIGCONT)

    @contextmanager
    def cluster_down(self):
        local.down(self.cluster.directory)
        yield
        self.cluster = local.up(self.cluster.directory)

    def wait_until_removed(self):
        wait_for(self.is_all_sent, "the acknowledgement of every packet")
        wait_for(lambda: len(entries_of(self.spool)) == 1, "the removal of every file but the latest")


@pytest.mark.slow
@pytest.mark.skipif(not FAKETIME, reason="libfaketime is not installed")
def test_every_removed_files_packets_are_in_the_version_that_the_sign_off_publishes(start_cluster, tmp_path):
    site = Site(start_cluster(5), tmp_path)
    client, truths = Cluster(site.cluster.client_file), {}
    client.call(api.SetTap("east", listed=True))
    site.is_all_sent = lambda: all(
        client.call(api.GetDay(day)).packets == truths[day].total() for day in truths
    )
    faults = [site.killed, site.killed_with_damaged_notes, site.disk_full, site.clock_ahead]
    faults += [site.folder_away, site.node_paused, site.cluster_down]

    def begin(number):
        """The next day's first file lets the day before be signed off."""
        day, capture = (
            day_of(FIRST_S // 3600 + 24 * number),
            Capture(FIRST_S + DAY_S * number + 60, seed=number),
        )
        truths[day] = capture.cells()
        write(site.spool / f"{day}-first.pcap", capture.data())
        return day

    try:
        day = begin(0)
        for number, fault in enumerate(faults, 1):
            followed, packed = (Capture(start_s(day) + hour * 3600, seed=hour) for hour in (10, 11))
            truths[day] += followed.cells() + packed.cells()
            with (site.spool / "open.pcap").open("wb", buffering=0) as file:
                file.write(followed.data(300))
                wait_for(lambda day=day: client.call(api.GetDay(day)).packets == 900, "the first append")
                with fault():
                    file.write(followed.data()[file.tell() :])
                    file.close()
                    write(site.spool / "b.pcap.gz", gzip.compress(packed.data()))
            ended, day = day, begin(number)
            wait_for(lambda ended=ended: ended in [info.day for info in client.days()], fault.__name__)
            site.wait_until_removed()
            manifest = client.manifest(ended)
            assert (manifest.version, list(manifest.unsigned_taps)) == (1, []), fault.__name__
            assert cells_of(site.cluster.client_file, ended) == truths[ended], fault.__name__
    finally:
        site.kill()
