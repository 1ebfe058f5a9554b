"""On an NFS server, a file that no local process has open may still be a tap's open one."""

import os
import socket
from contextlib import suppress
from pathlib import Path

import pytest

from hypersum.tap.disk import facts, nfs, writers
from tests.client.commands import Traffic, write
from tests.support.client.watcher import MONDAY, Tap

ETAB, STATS, USERS = "var/lib/nfs/etab", "proc/net/rpc/nfsd", "sys/module/nfsd/refcnt"
IDLE, SERVING = (f"rc 0 0 1\nfh 0 0 0 0 0\nio 0 0\nth {threads} 0 0.000\n" for threads in (0, 8))


@pytest.fixture
def machine(tmp_path, monkeypatch):
    """Stands for the root of the machine's files."""
    monkeypatch.setattr(nfs, "SERVER", nfs.Server(root := tmp_path / "machine"))
    monkeypatch.setattr(nfs, "LOOK_S", 0)
    return root


@pytest.fixture
def spool(tmp_path):
    spool = Tap(tmp_path / "a spool")
    spool.restart(remove_sent=True)
    spool.add("east/a.pcap", Traffic(MONDAY, 20).pcap(8))
    return spool


def is_kept_and_holds_its_day(spool):
    for _ in range(3):
        spool.wait(2 * facts.IDLE_S)
    assert spool.sent and (spool.folder / "east/a.pcap").exists() == (not spool.signed)
    return not spool.signed


@pytest.mark.parametrize(
    ("files", "is_kept"),
    [
        ({}, False),
        ({ETAB: "TMP/a\\040spool\t10.0.0.0/8(rw,sync,root_squash)\n"}, True),
        ({ETAB: "TMP/a\\040spool\t10.0.0.0/8(ro,sync,root_squash)\n", STATS: SERVING}, False),
        ({ETAB: "TMP/a\t10.0.0.0/8(rw,sync,root_squash)\n", STATS: SERVING}, False),
        # The server is the host's, or another container's.
        ({STATS: SERVING}, True),
        ({STATS: SERVING, ETAB: "", "etc/exports": "# /srv *(rw)\n"}, True),
        ({STATS: IDLE, USERS: "1\n"}, False),
        ({USERS: "13\n"}, True),
        ({USERS: "0\n"}, False),
        # It hasn't started yet.
        ({ETAB: "", "etc/exports": '/other *(ro)\n "TMP/a spool/" one(ro) \\\n two(sync,rw)\n'}, True),
        ({"etc/exports.d/taps.exports": "TMP -rw,sync tap\n"}, True),
        ({"etc/exports": "TMP *(ro) # It was rw.\n#TMP *(rw)\n"}, False),
    ],
)
@pytest.mark.usefixtures("as_if_rotated")
def test_a_file_that_an_nfs_client_may_be_writing_is_kept_and_holds_its_day(
    tmp_path, machine, spool, files, is_kept
):
    for name, text in files.items():
        write(machine / name, text.replace("TMP", str(tmp_path)).encode())
    assert is_kept_and_holds_its_day(spool) == is_kept


@pytest.mark.parametrize("listens", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_server_outside_the_kernel_is_known_by_its_port(machine, spool, monkeypatch, listens):
    (machine / "proc/net").mkdir(parents=True)
    for name in "tcp", "tcp6":
        (machine / "proc/net" / name).symlink_to(f"/proc/net/{name}")
    with socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        monkeypatch.setattr(nfs, "PORT", server.getsockname()[1])
        if listens:
            server.listen()
        assert is_kept_and_holds_its_day(spool) == listens


@pytest.mark.parametrize("name", [ETAB, STATS])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_file_is_kept_while_the_server_restarts(tmp_path, machine, spool, name):
    write(machine / name, (f"{tmp_path}\t*(rw)\n" if name == ETAB else SERVING).encode())
    assert is_kept_and_holds_its_day(spool)
    write(machine / name, b"" if name == ETAB else IDLE.encode())
    assert is_kept_and_holds_its_day(spool)


@pytest.mark.usefixtures("as_if_rotated")
def test_so_it_is_if_the_watcher_had_only_just_started(machine, spool):
    write(machine / STATS, SERVING.encode())
    nfs.SERVER.folders()
    write(machine / STATS, IDLE.encode())
    assert is_kept_and_holds_its_day(spool)


@pytest.mark.parametrize("name", [ETAB, "etc/exports"])
@pytest.mark.parametrize("was_a_link", [False, True])
def test_a_file_is_kept_once_an_exports_path_leads_to_its_folder(tmp_path, machine, spool, name, was_a_link):
    link = tmp_path / "link"
    if was_a_link:
        link.symlink_to(tmp_path / "other")
    write(machine / name, f"{link}\t*(rw)\n".encode())
    assert spool.folder not in nfs.SERVER.folders()
    link.unlink(missing_ok=True)
    link.symlink_to(spool.folder)
    spool.wait(6 * facts.IDLE_S)
    assert spool.sent and (spool.folder / "east/a.pcap").exists()


@pytest.mark.parametrize("mode", ["ro", "rw"])
def test_an_exports_disk_is_not_asked_since_it_may_hang(machine, monkeypatch, mode):
    for name in ETAB, "etc/exports":
        write(machine / name, f"/public\t*({mode})\n".encode())
    asked = []
    with monkeypatch.context() as patch:
        patch.setattr(os.path, "realpath", lambda path: asked.append(path) or path)
        nfs.SERVER.folders()
    assert not asked


def test_no_packet_is_lost_under_a_server_that_leaves_no_sign(machine, spool):
    """Like an NFSv3 server, it opens the file for each write, and can't make it again."""
    spool.wait(10)
    with suppress(FileNotFoundError), (spool.folder / "east/a.pcap").open("r+b") as file:
        file.write(Traffic(MONDAY, 20).pcap())
    spool.wait(10)
    assert spool.sent[-1] == ("a.pcap", 20)


@pytest.mark.parametrize(
    ("exported", "is_kept"), [("/export", True), ("/export/in", True), ("/other", False)]
)
def test_an_export_through_a_bind_mount_is_known(tmp_path, machine, monkeypatch, exported, is_kept):
    path = write(tmp_path / "a spool/a.pcap", Traffic(MONDAY).pcap())
    with path.open("rb") as file:
        mount_id = Path(f"/proc/self/fdinfo/{file.fileno()}").read_text().split("mnt_id:")[1].split()[0]
    mounts = f"{mount_id} 1 8:1 / / rw - ext4 disk rw\n"
    mounts += f"0 1 8:1 {tmp_path}/a\\040spool /export/in rw - ext4 disk rw\n"
    monkeypatch.setattr(writers, "MOUNTS", write(tmp_path / "mountinfo", mounts.encode()))
    write(machine / ETAB, f"{exported}\t*(rw,crossmnt)\n".encode())
    assert writers.is_being_written(path) is (None if is_kept else False)
