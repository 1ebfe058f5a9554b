"""The recorder and a real tcpdump: on disks that fill, on renamed interfaces and with new addresses."""

import json
import os
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from hypersum.deploy import own_addresses
from hypersum.errors import HypersumError
from tests.capture.counting import count
from tests.client.commands import wait_for
from tests.support.machines import Machine, needs

PROGRAM = str(Path(sys.executable).with_name("hypersum"))
LINK = "ip link add eth0 type veth peer name site && ip link set eth0 up && ip link set site up"
SPOOL = "/run/disk/east"
SEND = """
import socket, sys
frame = bytes(12) + bytes.fromhex("0800 4500 0072 0000 0000 40fd 0000 0a0000") + bytes([int(sys.argv[1])])
link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
for number in range(int(sys.argv[2])):
    link.sendto((frame + bytes([11, 0, 0, 1]) + number.to_bytes(4)).ljust(128, b"."), ("site", 0))
"""
pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(os.geteuid() != 0, reason="it needs root"),
    needs("tcpdump", "ip", "nsenter", "mkfs.ext4", "pgrep"),
]


class Tap(Machine):
    def __init__(self, stack, log):
        super().__init__(stack)
        self.log, self.files = log, Path(f"/proc/{self.pid}/root{SPOOL}")
        self.run("sh", "-c", f"{LINK} && mkdir /run/disk")

    def begin(self, *mount):
        self.run("mount", *mount or ("-t", "tmpfs", "-o", "size=1m", "none"), "/run/disk")
        self.run("install", "-d", "-o", "daemon", SPOOL)
        with self.log.open("w") as log:
            self.recorder = self.start(*recording(SPOOL), stderr=log)
        self.await_runs(1)

    def await_runs(self, count):
        wait_for(lambda: self.log.read_text().count("listening on") >= count, f"run {count} of tcpdump")

    def send(self, source, count):
        self.run(sys.executable, "-c", SEND, source, count)

    def recorded(self, source):
        mark = bytes([10, 0, 0, source, 11, 0, 0, 1])
        with suppress(FileNotFoundError):
            return sum(path.read_bytes().count(mark) for path in self.files.glob("*.pcap"))


def recording(folder, interface="eth0"):
    return PROGRAM, "tap", "record", folder, f"--interface={interface}", "--user=daemon"


@pytest.fixture
def tap(tmp_path):
    with ExitStack() as stack:
        yield Tap(stack, tmp_path / "log")


@pytest.mark.parametrize("reserved", [0, 5])
@pytest.mark.usefixtures("today")
def test_recording_resumes_after_a_flood_has_filled_the_disk_within_one_file(tap, tmp_path, reserved):
    tap.run("mkfs.ext4", "-q", "-m", reserved, "-O", "^has_journal", image := tmp_path / "image", "2M")
    tap.begin("-o", "loop", image)
    tap.send(1, 20_000)
    wait_for(lambda: "NOTHING IS RECORDED" in tap.log.read_text(), "the recorder stops")
    flood, store = tap.recorded(1), f"--store={tmp_path}/site/client.toml"
    assert 5000 < flood < 20_000
    tap.start(PROGRAM, "cluster", "up", "--dir", tmp_path / "site", "--nodes", 1)
    wait_for(
        lambda: tap.run(PROGRAM, "tap", "add", "east", store, check=False).returncode == 0, "the cluster"
    )
    tap.start(PROGRAM, "send", "--watch", "--remove-sent", SPOOL, store)
    tap.await_runs(2)
    tap.send(2, 200)

    def counted():
        rows = tap.run(PROGRAM, "export", "today", "--so-far", "--format=csv", store, check=False).stdout
        return {row.split(",")[0]: int(row.split(",")[-1]) for row in rows.splitlines() if row[:3] == "10."}

    wait_for(lambda: counted().get("10.0.0.2") == 200, "the later packets count")
    assert counted()["10.0.0.1"] in (flood, flood - 1)  # The last may be torn behind its addresses.

    def missed():
        stats = tap.run(PROGRAM, "stats", "today", "--so-far", "--json", store).stdout
        return [one["dropped"]["east"] for one in json.loads(stats)["caveats"] if one["kind"] == "drops"]

    wait_for(missed, "readers are told")
    [[certain, most]] = missed()
    assert certain == 0 and 20_000 - flood <= most < 21_000


def test_a_failed_write_that_no_full_disk_shows_costs_no_whole_rotation(tap):
    tap.begin()
    (child,) = tap.run("pgrep", "-P", tap.recorder.pid).stdout.split()
    os.kill(tap.recorder.pid, signal.SIGSTOP)  # So it misses the time in which the disk is full.
    try:
        tap.run("dd", "if=/dev/zero", "of=/run/disk/other", "bs=4k", check=False)
        tap.send(1, 100)
        wait_for(lambda: sum(path.stat().st_size for path in tap.files.iterdir()) == 4096, "a torn record")
        tap.run("rm", "/run/disk/other")
    finally:
        os.kill(tap.recorder.pid, signal.SIGCONT)
    wait_for(lambda: tap.send(2, 1) or tap.recorded(2), "packets are recorded again")
    assert "could not be written" in tap.log.read_text() and not Path(f"/proc/{child}").exists()
    (pause,) = tap.files.glob("*.pcapng")
    assert count(pause.read_bytes()).census.stated[-1].packets >= 100 - tap.recorded(1)


def test_an_interface_is_locked_under_any_name_but_only_in_its_own_network(tap):
    tap.begin()
    tap.run("sh", "-c", "ip link property add dev eth0 altname span && install -d -o daemon /run/second")
    assert "another writer" in tap.run(*recording("/run/second", "span"), check=False).stderr
    if not tap.run("ip", "link", "set", "eth0", "name", "new0", check=False).returncode:  # From Linux 6.2.
        assert "another writer" in tap.run(*recording("/run/second", "new0"), check=False).stderr
    tap.record(["unshare", "--net", "sh", "-c", f'{LINK} && exec "$@"', "sh", *recording("/run/second")])


def test_the_lock_of_release_0_10_0_keeps_a_recorder_from_starting(tap):
    tap.run("install", "-d", "-o", "daemon", SPOOL)
    refused = tap.run("flock", "/run/hypersum-eth0.lock.pcap", *recording(SPOOL), check=False)
    assert "another writer" in refused.stderr


def test_a_folder_that_its_user_cannot_reach_is_refused(tap):
    tap.run("sh", "-c", f"install -d -o daemon {SPOOL} && chmod 700 /run/disk")
    assert "daemon can't write there" in tap.run(*recording(SPOOL), check=False).stderr


def test_of_thousands_of_addresses_the_filter_gets_the_one_that_uploads(tap):
    lines = "".join(f"address add 10.96.{n // 250}.{1 + n % 250}/32 dev lo\n" for n in range(2400))
    subprocess.run([*tap.inside, "ip", "-batch", "-"], input=lines, text=True, check=True)
    tap.begin()
    upload = (
        "s = socket.create_server(('', 7400)); c = socket.create_connection(('10.96.9.9', 7400)); input()"
    )
    tap.start(sys.executable, "-c", f"import socket; {upload}", stdin=subprocess.PIPE)
    tap.await_runs(2)
    (child,) = tap.run("pgrep", "-P", tap.recorder.pid).stdout.split()
    assert "ip host 10.96.9.9 " in Path(f"/proc/{child}/cmdline").read_text()


def test_a_missing_ip_is_named(monkeypatch):
    monkeypatch.setenv("PATH", "")
    with pytest.raises(HypersumError, match="iproute2"):
        own_addresses.assigned()
