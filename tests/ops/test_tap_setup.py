"""A tap's units say what was typed, and their own commands count every frame once, with a real tcpdump."""

import getpass
import json
import os
import re
import shlex
import signal
import socket
import struct
import subprocess
import sys
import time
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path

import pytest
from typer.testing import CliRunner

from hypersum.cli.main import make_app
from hypersum.deploy import service
from hypersum.deploy.recorder import Recorder
from hypersum.errors import HypersumError
from hypersum.protocol.config import ClientConfig, to_toml
from tests.client.commands import wait_for
from tests.faults.captures import FILE_HEADER
from tests.support.machines import Machine, needs

PROGRAM = str(Path(sys.executable).with_name("hypersum"))
AWKWARD = """-we st %H "q" $HOME ${X} \\n;'é\\"""
SITE, TAP, STRANGER, PORT = "192.0.2.1", "192.0.2.9", "192.0.2.77", 7410


def as_systemd_reads(*units):
    """Return systemd's own dump of units about which it has no complaint."""
    verify = ["systemd-analyze", "verify", "--recursive-errors=no", *units]
    done = subprocess.run(verify, capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")
    environment = os.environ | {"SYSTEMD_LOG_LEVEL": "debug"}
    return subprocess.run(verify, capture_output=True, text=True, env=environment).stdout


def commands_of(unit):
    """The dump is quoted for a shell. systemd replaces variables, and $$, only as it starts a command."""
    lines = re.findall(r"Command Line: (.*)", as_systemd_reads(unit))
    commands = [[word.replace("\\$", "$") for word in shlex.split(line)] for line in lines]
    assert not [word for words in commands for word in words if "$" in word.replace("$$", "")]
    return [[word.replace("$$", "$") for word in words] for words in commands]


def write_units(tmp_path, *words, folder="east", **client):
    (spool := tmp_path / folder).mkdir(exist_ok=True)
    (store := tmp_path / f"{folder}.toml").write_bytes(
        to_toml(ClientConfig(("a:7410", "b:7411"), "", "", **client))
    )
    options = {
        "--interface": "lo",
        "--user": getpass.getuser(),
        "--store": store,
        "--dir": tmp_path / "units",
    }
    options |= dict(zip(words[::2], words[1::2], strict=True))
    line = ["tap", "units", str(spool), *(f"{name}={value}" for name, value in options.items())]
    assert CliRunner().invoke(make_app("tap"), line, catch_exceptions=False).exit_code == 0
    return sorted((tmp_path / "units").iterdir())


@needs("systemd-analyze", "ethtool")
def test_systemd_passes_on_a_user_s_text_as_it_was_typed(tmp_path):
    recorder, watcher = write_units(tmp_path, folder=AWKWARD)
    spool = str(tmp_path / AWKWARD)
    assert commands_of(recorder)[1][:4] == [PROGRAM, "tap", "record", spool]
    assert commands_of(watcher) == [
        [PROGRAM, "send", "--watch", "--remove-sent", spool, f"--tap={AWKWARD}", f"--store={spool}.toml"]
    ]
    for dump in map(as_systemd_reads, (recorder, watcher)):
        assert f"RequiresMountsFor: {spool} (" in dump
        assert f"of the tap {AWKWARD} (" in dump


@needs("systemd-analyze")
def test_a_node_s_unit_waits_for_its_disk_and_finds_a_program_under_an_awkward_path(tmp_path):
    (program := tmp_path / "my 100% $HOME").symlink_to(PROGRAM)
    (unit := tmp_path / "hypersum.service").write_text(service.unit(str(program), 7400, ipv6=False))
    assert "RequiresMountsFor: /var/lib/hypersum (" in as_systemd_reads(unit)
    with pytest.raises(HypersumError, match="quote"):
        service.unit("/opt/it's/hypersum", 7400, ipv6=False)


@pytest.mark.parametrize(
    ("words", "client", "ports"),
    [
        ((), {}, ["7410", "7411"]),
        (("--port", 7500), {}, ["7410", "7411", "7500"]),
        ((), {"proxy": "door:8888"}, ["8888"]),
        ((), {"proxy": "http://door:8888/"}, ["8888"]),
        ((), {"proxy": ("door:8888", "[::1]:3128")}, ["3128", "8888"]),
    ],
)
def test_the_recorder_leaves_out_the_ports_that_the_watcher_sends_to(tmp_path, words, client, ports):
    assert re.findall(r"--port=(\d+)", write_units(tmp_path, *words, **client)[0].read_text()) == ports


@pytest.mark.parametrize(
    "words",
    [
        ("--interface", "any"),
        ("--user", "no such user"),
        ("--tap", "a/b"),
        ("--tap", "é" * 40),
        ("--tap", "a\u2028"),
    ],
)
def test_units_that_could_not_work_are_not_written(tmp_path, words):
    with pytest.raises(HypersumError):
        write_units(tmp_path, *words)
    assert not (tmp_path / "units").exists()


def test_another_taps_client_file_is_refused(tmp_path):
    with pytest.raises(HypersumError, match="west"):
        write_units(tmp_path, tap="west")
    assert write_units(tmp_path, "--tap", "west", tap="west")


@pytest.mark.parametrize(("is_own", "mode"), [(False, 0o755), (True, 0o500)])
def test_a_folder_in_which_tcpdump_could_not_begin_its_second_file_is_refused(tmp_path, is_own, mode):
    (spool := tmp_path / "east").mkdir(mode)
    with pytest.raises(HypersumError, match="install -d"):
        Recorder("lo", spool, getpass.getuser() if is_own else "daemon", (7400,), 128, 300).check()


@needs("tcpdump")
def test_the_filter_leaves_out_uploads_and_no_frame_that_ends_before_its_ports():
    def ipv4(words, rest):
        fixed = struct.pack(">BxH4xBBxx", 0x40 | words, 20 + len(rest), 64, socket.IPPROTO_TCP)
        return bytes(12) + b"\x08\x00" + fixed + socket.inet_aton(STRANGER) + socket.inet_aton(TAP) + rest

    def ipv6(rest):
        fixed = struct.pack(">IHBB", 6 << 28, len(rest), socket.IPPROTO_TCP, 64)
        return bytes(12) + b"\x86\xdd" + fixed + socket.inet_pton(socket.AF_INET6, "2001:db8::9") * 2 + rest

    def passes(frame):
        capture = FILE_HEADER + struct.pack("<IIII", 0, 0, len(frame), len(frame)) + frame
        done = subprocess.run(["tcpdump", "-nr", "-", rule], input=capture, capture_output=True, check=True)
        return bool(done.stdout)

    rule = Recorder("eth0", Path("/spool"), "tap", (PORT,), 128, 300).tcpdump([TAP, "2001:db8::9"])[-1]
    upload, other = (struct.pack(">HH16x", port, 50000) for port in (PORT, 80))
    assert not any(map(passes, [ipv4(5, upload), ipv6(upload)]))
    short = ipv4(15, bytes(26)), ipv4(5, b""), ipv4(5, b"")[:20], ipv6(b""), ipv6(b"")[:44]
    assert all(map(passes, [ipv4(5, other), ipv6(other), *short]))


def test_two_runs_name_their_files_apart_even_within_one_second():
    recorder = Recorder("eth0", Path("/spool/100%d"), "tap", (7400,), 128, 300)
    runs = recorder.tcpdump([TAP]), recorder.tcpdump([TAP])
    names = {time.strftime(words[words.index("-w") + 1], time.gmtime(86400)) for words in runs}
    assert [name[:-17] for name in names] == ["/spool/100%d/eth0-19700102T000000Z-"] * 2


@pytest.mark.slow
@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
@needs("systemd-analyze", "tcpdump", "ethtool", "ip", "nsenter")
@pytest.mark.usefixtures("today")
def test_the_units_count_each_frame_once_and_none_of_the_tap_s_own_uploads(tmp_path):
    with ExitStack() as stack:
        site, tap = Machine(stack), Machine(stack)
        site.run("ip", "link", "add", "site", "type", "veth", "peer", "name", "eth0", "netns", tap.pid)
        for machine, link, address in (site, "site", SITE), (tap, "eth0", TAP):
            machine.run("sh", "-c", f"ip address add {address}/24 dev {link} && ip link set {link} up")
        site.run("ip", "neighbour", "add", STRANGER, "lladdr", "02:00:00:00:00:77", "dev", "site")
        made, admin = tmp_path / "site", f"--store={tmp_path}/site/client.toml"
        site.run(PROGRAM, "cluster", "init", "--dir", made, "--control", SITE, "--port", PORT)
        node = "--config", made / "cluster.toml", "--dir", tmp_path / "node", "--address", f"{SITE}:{PORT}"
        site.start(PROGRAM, "node", *node, "--cores", 1)
        site.run(PROGRAM, "cluster", "found", "--dir", made)
        site.run(
            PROGRAM,
            "token",
            "create",
            "east",
            "--role=tap",
            f"--tap={AWKWARD}",
            f"--out={made}/tap.toml",
            admin,
        )

        tap.run("install", "-d", "-m", "700", "-o", "daemon", spool := f"/run/{AWKWARD}", "/run/second")
        options = "--interface=eth0", "--user=daemon", "--rotate=1", f"--store={made}/tap.toml"
        tap.run(PROGRAM, "tap", "units", spool, *options, "--dir", tmp_path / "units")
        (offloading, record), (watch,) = map(commands_of, sorted((tmp_path / "units").iterdir()))
        tap.run(*offloading)
        assert not re.findall(
            r"(?m)^(?:tcp|generic|large)-\S+-offload: on", tap.run("ethtool", "-k", "eth0").stdout
        )
        files = Path(f"/proc/{tap.pid}/root{spool}")

        def talk(port):
            """Send 200 large packets, which pass the tap by."""
            site.run(
                "bash", "-c", f"for n in {{1..200}}; do printf %1000s $n >/dev/udp/{STRANGER}/{port}; done"
            )

        def recorded():
            paths = files.iterdir()
            return sum(
                tap.run("tcpdump", "-nr", f"{spool}/{path.name}", "udp", check=False).stdout.count("\n")
                for path in paths
            )

        def counted():
            done = site.run(
                PROGRAM, "drill", "today", "--so-far", "--by=dst,proto,dport", "--json", admin, check=False
            )
            rows = json.loads(done.stdout) if done.returncode == 0 else []
            return {(row["dst"], row["proto"], row["dport"]): row["packets"] for row in rows if row["dport"]}

        first = tap.record(record)
        for second in (
            record,
            [*record[:3], "/run/second", *record[4:]],
            [*record[:4], "--interface=lo", *record[5:]],
        ):
            refused = tap.run(*second, check=False)
            assert (refused.returncode, "another writer" in refused.stderr) == (1, True)
        talk(1)
        wait_for(lambda: recorded() == 200, "tcpdump has the first packets")
        unsent = {path: path.read_bytes() for path in files.iterdir()}
        for _ in range(3):  # Each kill frees the locks, and each start has a file of its own.
            first.kill()
            first.wait()
            first = tap.record(record)
        assert all(path.read_bytes().startswith(data) for path, data in unsent.items())
        for path in files.iterdir():
            named_s = datetime.fromisoformat(path.name.split("-")[1]).timestamp()
            assert (path.name[:5], path.owner(), abs(named_s - time.time()) < 3600) == (
                "eth0-",
                "daemon",
                True,
            )
        assert sum(map(len, unsent.values())) < 200 * 200

        tap.start(*watch)
        expected = {(STRANGER, "udp", 1): 200}
        wait_for(lambda: counted() == expected, "the backlog is counted")
        # The uploads have crossed eth0 by now. Somebody else's packet to the nodes' port must still count.
        knock = (
            f"import socket; s = socket.socket(); s.setblocking(False); s.connect_ex(('{STRANGER}', {PORT}))"
        )
        site.run(sys.executable, "-c", knock)
        talk(2)
        wait_for(lambda: counted().get((STRANGER, "udp", 2), 0) >= 200, "the open file is counted")
        found = counted()
        assert found.pop((STRANGER, "tcp", PORT)) >= 1
        assert found == expected | {(STRANGER, "udp", 2): 200}


@pytest.mark.slow
@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
@needs("tcpdump", "faketime", "ip", "nsenter")
def test_no_file_is_overwritten_when_the_clock_goes_back_and_the_recorder_starts_again(tmp_path):
    (spool := tmp_path / "east").mkdir()
    clock, sent = tmp_path / "clock", 0
    faking = (
        "faketime",
        "-f",
        "+0",
        "env",
        "-u",
        "FAKETIME",
        f"FAKETIME_TIMESTAMP_FILE={clock}",
        "FAKETIME_NO_CACHE=1",
    )

    def set_clock(minute):
        (new := tmp_path / "new").write_text(f"2027-01-04 00:{minute:02}:00")
        new.replace(clock)

    def has_all():
        return sum(path.read_bytes().count(b"marker") for path in spool.iterdir()) == sent

    with ExitStack() as stack:
        tap = Machine(stack)
        tap.run(
            "sh",
            "-c",
            "ip link add eth0 type veth peer name site && ip link set eth0 up && ip link set site up",
        )
        send = "import socket; s = socket.socket(17, 3); s.sendto(b'marker' + bytes(54), ('site', 0))"
        for _ in range(2):
            set_clock(0)
            # faketime passes no signal on, so the command says which process it is.
            words = (
                "sh",
                "-c",
                'echo $$ >"$0" && exec "$@"',
                tmp_path / "pid",
                PROGRAM,
                "tap",
                "record",
                spool,
            )
            recorder = tap.record([*faking, *words, "--interface=eth0", "--user=root"])
            try:
                for minute in 0, 5, 10, 0, 5, 10, 15:
                    set_clock(minute)
                    tap.run(sys.executable, "-c", send)
                    sent += 1
                    wait_for(has_all, "every packet is in a file")
            finally:
                os.kill(int((tmp_path / "pid").read_text()), signal.SIGTERM)
            recorder.wait()
    assert sorted(path.name[14:20] for path in spool.iterdir()) == sorted(
        ["000000", "000500", "001000", "001500"] * 2
    )
