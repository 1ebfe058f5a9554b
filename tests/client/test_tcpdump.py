"""`send --watch` as a process, beside a real tcpdump that captures only this test's own loopback port."""

import getpass
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from hypersum.capture.pieces import count_piece
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.errors import Refused
from hypersum.periods import DAY_S
from hypersum.protocol import api
from hypersum.tap import removal
from hypersum.tap.disk.facts import IDLE_S, day_at
from hypersum.tap.disk.writers import is_being_written
from tests.client.commands import COMMAND, Traffic, cells_of, run, wait_for, write
from tests.client.spools import entries_of
from tests.support.client.watcher import Tap

PACKETS = 2400
APPARMOR = Path("/etc/apparmor.d/usr.bin.tcpdump")


@contextmanager
def running(words, **options):
    with subprocess.Popen(words, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.skipif(not shutil.which("tcpdump"), reason="tcpdump is not installed")
@pytest.mark.parametrize("options", [[], ["-U", "-z", "gzip"]], ids=["buffered", "compressed"])
@pytest.mark.usefixtures("today")
def test_every_packet_counts_once_through_a_crash_and_an_outage(start_cluster, tmp_path, options):
    (folder := tmp_path / "east").mkdir()
    with ExitStack() as stack:
        port = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        port.bind(("127.0.0.1", 0))
        words = ["tcpdump", "-i", "lo", "-Z", getpass.getuser(), "--immediate-mode", "-s", "64", "-G", "1"]
        words += [*options, "-w", folder / "%H%M%S.pcap", f"udp and src port {port.getsockname()[1]}"]
        tcpdump = stack.enter_context(running(words, stderr=subprocess.PIPE))
        if b"listening on lo" not in (line := tcpdump.stderr.readline()):
            pytest.skip(f"tcpdump may not capture here: {line}")

        def talk():
            for _ in range(PACKETS):
                port.sendto(b"x", port.getsockname())
                time.sleep(0.005)

        def has_all():
            tcpdump.send_signal(signal.SIGUSR1)
            return f"{PACKETS} packets captured".encode() in tcpdump.stderr.readline()

        cluster = start_cluster(1)
        client = Cluster(cluster.client_file)
        (talker := threading.Thread(target=talk)).start()
        watch = [*COMMAND, "send", "--watch", "--remove-sent", folder, "--store", cluster.client_file]
        with running(watch):
            wait_for(lambda: client.call(api.GetStatus()).days, "a first file")
        watcher = stack.enter_context(running(watch))
        local.down(cluster.directory)
        time.sleep(3)
        local.up(cluster.directory)
        talker.join()
        wait_for(has_all, "tcpdump takes the last packet from the kernel")
        tcpdump.send_signal(signal.SIGINT)
        assert f"{PACKETS} packets captured".encode() in tcpdump.communicate()[1]
        wait_for(
            lambda: len({path.name.partition(".pcap")[0] for path in entries_of(folder)}) == 1, "the removals"
        )
        wait_for(
            lambda: sum(day.packets for day in client.call(api.GetStatus()).days) >= PACKETS, "the last file"
        )
        assert watcher.poll() is None

    days = client.call(api.GetStatus()).days
    assert sum(day.receipts for day in days) > 5
    packets = 0
    for day in days:
        client.publish(day.day)
        cells = cells_of(cluster.client_file, day.day)
        assert {key[1:] for key in cells} == {("127.0.0.1", "127.0.0.1")}
        packets += cells.total()
    assert packets == PACKETS


def test_a_watcher_signs_a_past_day_off_and_so_publishes_it(start_cluster, tmp_path):
    cluster, first = start_cluster(1), Traffic("2020-02-02")
    client = Cluster(cluster.client_file)
    client.call(api.SetTap("east", listed=True))
    write(tmp_path / "east/a.pcap", first.pcap())
    with running([*COMMAND, "send", "--watch", tmp_path / "east", "--store", cluster.client_file]) as watcher:
        write(tmp_path / "east/b.pcap", Traffic("2020-02-03").pcap())
        assert [info.day for info in wait_for(client.days, "publication")] == ["2020-02-02"]
        watcher.send_signal(signal.SIGINT)
        assert watcher.wait(30) == 130
    assert cells_of(cluster.client_file, "2020-02-02") == first.cells()


@pytest.mark.skipif(not APPARMOR.exists(), reason="tcpdump has no AppArmor profile here")
def test_apparmor_lets_the_guides_tcpdump_line_run_its_compressor_and_write_both_files():
    guide = (Path(__file__).parents[2] / "docs/tap-setup.md").read_text()
    compressor, capture = re.search(r"`-z (\w+)`", guide)[1], "/var/spool/east/x.pcap"
    added = re.findall(r"`([^`]+)` to `/etc/apparmor.d/local/", guide)
    rules = re.findall(r"^\s*(/\S+) (\w+),$", "\n".join([APPARMOR.read_text(), *added]), re.MULTILINE)

    def allows(path, mode):
        words = {"**": ".*", "*": "[^/]*", ".": r"\.", "{": "(", ",": "|", "}": ")"}
        globs = [glob for glob, modes in rules if mode in modes]
        return any(re.fullmatch(re.sub(r"\*\*|[*.{,}]", lambda m: words[m[0]], glob), path) for glob in globs)

    assert allows(f"/usr/bin/{compressor}", "x") and allows(capture, "w") and allows(f"{capture}.gz", "w")
    assert not allows(f"{capture}.other", "w")


# By default the kernel keeps only a few dozen packets for it, since each gets room for the longest.
TCPDUMP = "tcpdump -i lo -Z {user} --immediate-mode -U -B 8192"
WRITERS = {
    "tcpdump": TCPDUMP + " -s 64 -w {folder}/open.pcap",
    "tcpdump-ring": TCPDUMP + " -s 1500 -C 1 -W 2 -w {folder}/ring.pcap",
    "tcpdump-gzip": TCPDUMP + " -s 1500 -G 9 -z gzip -w {folder}/%H%M%S.pcap",
    "dumpcap": "dumpcap -i lo -s 64 -b packets:700 -w {folder}/x.pcapng -f",
    "dumpcap-ring": "dumpcap -i lo -s 64 -b packets:700 -b files:2 -w {folder}/x.pcapng -f",
}


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.usefixtures("today")
def test_packets_are_counted_while_their_file_is_open(start_cluster, tmp_path, writer):
    (folder := tmp_path / "east").mkdir()
    words = [word.format(user=getpass.getuser(), folder=folder) for word in WRITERS[writer].split()]
    if not shutil.which(words[0]):
        pytest.skip(f"{words[0]} is not installed")
    with ExitStack() as stack:
        port = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        port.bind(("127.0.0.1", 0))
        words.append(f"udp and src port {port.getsockname()[1]}")
        process = stack.enter_context(running(words, stderr=subprocess.PIPE))
        if not any(line.startswith((b"tcpdump: listening on", b"File: ")) for line in process.stderr):
            pytest.skip(f"{words[0]} may not capture here")
        cluster = start_cluster(1)
        client = Cluster(cluster.client_file)
        watch = [*COMMAND, "send", "--watch", folder, "--store", cluster.client_file]

        def talk(total):
            for _ in range(400):  # 0.56 MB, so the ring's first name is used again in the fourth burst.
                port.sendto(bytes(1350), port.getsockname())
                time.sleep(0.002)
            wait_for(
                lambda: sum(day.included_packets for day in client.call(api.GetStatus()).days) == total,
                f"a snapshot of {total} packets",
            )

        with running(watch):
            talk(400)
            talk(800)
        with running(watch):
            for total in 1200, 1600, 2000:
                talk(total)
        assert process.poll() is None

    days = [day.day for day in client.call(api.GetStatus()).days]
    assert any(receipt.segment.parent for day in days for receipt in client.receipts(day))
    assert run("send", folder, "--store", cluster.client_file).out.count("\n") == len(entries_of(folder))
    assert sum(client.publish(day) and cells_of(cluster.client_file, day).total() for day in days) == 2000


ROTATING = {
    "tcpdump": (TCPDUMP + " -s 1500 -C 1 -w {folder}/x.pcap", "-W 2"),
    "dumpcap": ("dumpcap -i lo -B 16 -s 64 -b packets:700 -w {folder}/x.pcapng", "-b files:2"),
}


@pytest.mark.parametrize("is_ring", [False, True])
@pytest.mark.parametrize("writer", ROTATING)
@pytest.mark.usefixtures("today")
def test_after_an_outage_a_day_is_signed_off_only_if_no_file_was_dropped(
    tmp_path, monkeypatch, writer, is_ring
):
    def packets_in(path):
        with suppress(FileNotFoundError, Refused), path.open("rb") as file:
            return count_piece(file, None, last=True, on_leaf=id, sample_stride=1).end
        return 0

    def remove_if_safe(path, *others, remove=removal.remove_sent, **options):
        assert packets_in(path) == dict(tap.sent)[path.name] and not is_being_written(path)
        return remove(path, *others, **options)

    def talk(bursts):
        for _ in range(bursts):
            before = {path: path.stat().st_size for path in entries_of(tap.folder)}
            for _ in range(400):
                port.sendto(bytes(1350), port.getsockname())
                time.sleep(0.0005)
            wait_for(
                lambda before=before: any(
                    not path.exists() or path.stat().st_size != size for path, size in before.items()
                ),
                "the writer",
            )
            tap.now_s = max(tap.now_s, time.time())
            tap.wait()

    tap, (command, ring) = Tap(tmp_path / "east"), ROTATING[writer]
    words = [*command.format(user=getpass.getuser(), folder=tap.folder).split(), *ring.split() * is_ring]
    if not shutil.which(words[0]):
        pytest.skip(f"{words[0]} is not installed")
    monkeypatch.setattr(removal, "remove_sent", remove_if_safe)
    tap.now_s = time.time()
    tap.restart(remove_sent=not is_ring)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as port:
        port.bind(("127.0.0.1", 0))
        words += [*["-f"] * (writer == "dumpcap"), f"udp and src port {port.getsockname()[1]}"]
        with running(words, stderr=subprocess.PIPE) as process:
            if not any(line.startswith((b"tcpdump: listening on", b"File: ")) for line in process.stderr):
                pytest.skip(f"{words[0]} may not capture here")
            talk(2)
            tap.up = False
            talk(7)
            tap.up = True
            wait_for(lambda: tap.wait() or is_ring or sum(dict(tap.sent).values()) == 3600, "every packet")
            process.send_signal(signal.SIGINT)
            process.communicate()
    day, tap.now_s = day_at(time.time()), tap.now_s + 2 * DAY_S
    tap.wait()
    tap.wait(3 * IDLE_S)
    if is_ring:
        assert tap.signed == [] and "was removed or overwritten" in tap.notes[-1]
    else:
        assert tap.signed == [("east", day)] and len(tap.names()) == 1
