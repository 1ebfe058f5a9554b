"""A path through /proc/PID/root names the container's file, and never the host's or another container's."""

import os
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.build import build
from hypersum.errors import HypersumError
from hypersum.paths import real_path
from hypersum.periods import start_s
from hypersum.store.folder import CATALOG_FILE
from hypersum.tap import sending, watch
from hypersum.tap.disk.facts import IDLE_S
from tests.client.commands import COMMAND, run, write
from tests.client.spools import NotingCluster, entries_of
from tests.support.client.watcher import MONDAY, TUESDAY, pcap


@pytest.fixture
def container(tmp_path):
    """Return a maker of containers, which each have a folder of their own where the host has `shared`."""
    (folder := tmp_path / "shared").mkdir()
    script = f"mount -t tmpfs tmpfs {folder} && echo && exec cat"
    command = ["unshare", "--mount", "--propagation", "private", "sh", "-c", script]

    def start():
        process = stack.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        )
        if not process.stdout.readline():
            pytest.skip("mounts aren't permitted here")
        return Path(f"/proc/{process.pid}/root{folder}")

    with ExitStack() as stack:
        yield start


def test_other_paths_are_resolved_as_ever_so_that_notes_keep_their_names(tmp_path, monkeypatch):
    (tmp_path / "a/b").mkdir(parents=True)
    for name, target in {"far": tmp_path / "a/b", "near": "far/..", "none": "x/../y", "loop": "loop"}.items():
        (tmp_path / name).symlink_to(target)
    (tmp_path / "7").mkdir()
    (tmp_path / "7/root").symlink_to("../a")
    monkeypatch.chdir(tmp_path)
    assert real_path(Path("7/root/b")) == (tmp_path / "a/b").resolve()
    for path in ".", "/..", "far/../..", "near/b/new", "none", "loop", "/proc/self/cwd/far", f"/{tmp_path}":
        assert str(real_path(Path(path))) == os.path.realpath(path)


@pytest.mark.slow
def test_two_containers_spools_with_one_path_are_both_sent_and_emptied(container):
    paths, cluster = [write(container() / "a.pcap", pcap(MONDAY, size)) for size in (10, 20)], NotingCluster()
    sending.send(sending.Sender(cluster), [path.parent for path in paths], remove_sent=True)
    assert sorted(cluster.sent) == [("a.pcap", 10), ("a.pcap", 20)]
    assert not any(path.exists() for path in paths)


@pytest.mark.slow
def test_a_watcher_does_not_sign_off_the_tap_of_another_containers_spool(container):
    cluster, now_s = NotingCluster(), start_s(TUESDAY)
    for tap, names in ("west", ["a.pcap", "b.pcap.part"]), ("east", ["a.pcap"]):
        spool = container()
        for name in names:
            write(spool / tap / name, pcap(MONDAY))
        watcher = watch.Watcher(sending.Sender(cluster), [spool], clock=lambda: now_s)  # noqa: B023
        for _ in range(6):
            watcher.step()
            now_s += IDLE_S
        watcher.close()
    assert cluster.signed == [("east", MONDAY)]


@pytest.mark.slow
@pytest.mark.parametrize("linked", [False, True])
@pytest.mark.parametrize(("command", "name"), [("packets", "a.pcap"), ("export", "a.mtx")])
def test_an_output_in_a_container_leaves_the_hosts_file_alone(tmp_path, container, command, name, linked):
    build([write(tmp_path / "east/a.pcap", pcap(MONDAY, 300))], tmp_path / "store")
    own, out = write(tmp_path / "shared" / name, b"the host's"), container() / name
    (link := tmp_path / name).symlink_to(out)
    run(command, MONDAY, "--out", link if linked else out, "--store", tmp_path / "store")
    assert (list(own.parent.iterdir()), own.read_bytes()) == ([own], b"the host's")
    assert out.stat().st_size > 100 and link.is_symlink()


@pytest.mark.slow
@pytest.mark.parametrize("way", ["cd {folder}", "cd {root}", "mount --rbind /proc {proc}"])
def test_other_ways_into_a_container_leave_the_hosts_file_alone(tmp_path, container, way):
    build([write(tmp_path / "east/a.pcap", pcap(MONDAY, 300))], store := tmp_path / "store")
    own, out = write(tmp_path / "shared/a.pcap", b"the host's"), container() / "a.pcap"
    (proc := tmp_path / "proc").mkdir()
    way = way.format(folder=out.parent, root=Path(*out.parts[:4]), proc=proc)
    given = out.relative_to(way[3:]) if way.startswith("cd ") else proc / out.relative_to("/proc")
    shell = "unshare", "--mount", "--propagation", "private", "sh", "-c", f'{way} && exec "$@"', "sh"
    subprocess.run([*shell, *COMMAND, "packets", MONDAY, "--out", given, "--store", store], check=True)
    assert own.read_bytes() == b"the host's" and out.stat().st_size > 100


@pytest.mark.slow
def test_a_descriptor_of_a_containers_folder_leads_there(tmp_path, container):
    write(tmp_path / "shared/a", b"the host's")
    folder = os.open(write(container() / "a", b"inside").parent, os.O_RDONLY)
    found = real_path(Path(f"/dev/fd/{folder}/a")).read_bytes()
    os.close(folder)
    assert found == b"inside"


@pytest.mark.slow
def test_a_build_from_a_containers_folder_counts_the_capture_there(tmp_path, container, monkeypatch):
    write(tmp_path / "shared/a.pcap", pcap(TUESDAY))
    monkeypatch.chdir(write(container() / "a.pcap", pcap(MONDAY)).parent)
    build([Path("a.pcap")], store := tmp_path / "store")
    assert [info.day for info in open_source(store).days()] == [MONDAY]


@pytest.mark.slow
def test_a_store_in_a_containers_folder_is_not_taken_for_the_hosts(tmp_path, container, monkeypatch):
    capture, inside = write(tmp_path / "east/a.pcap", pcap(MONDAY)), container()
    build([capture], own := tmp_path / "shared/store")
    shutil.copytree(own, inside / "store")
    monkeypatch.chdir(inside)
    with pytest.raises(HypersumError, match="in a container"):
        open_source(Path("store")).days()


@pytest.mark.slow
def test_a_build_into_a_container_leaves_the_hosts_catalog_alone(tmp_path, container):
    build([write(tmp_path / "east/a.pcap", pcap(MONDAY))], own := tmp_path / "shared/store")
    before = (own / CATALOG_FILE).read_bytes()
    with pytest.raises(HypersumError, match="in a container"):
        build([write(tmp_path / "east/b.pcap", pcap(TUESDAY))], container() / "store")
    assert (own / CATALOG_FILE).read_bytes() == before


def watch_for(cluster, spool, *times_s):
    now_s = times_s[0]
    watcher = watch.Watcher(sending.Sender(cluster), [spool], remove_sent=True, clock=lambda: now_s)
    for now_s in times_s:  # noqa: B007
        watcher.step()
    watcher.close()


@pytest.mark.slow
@pytest.mark.usefixtures("as_if_rotated")
def test_a_day_is_signed_off_once_the_same_spool_is_reached_through_another_process(container):
    cluster, midnight_s, spool = NotingCluster(), start_s(TUESDAY), container()
    enter = ["nsenter", "--mount", "--target", spool.parts[2], "sh", "-c", "echo && exec cat"]
    for times_s in range(midnight_s - 9, midnight_s), range(midnight_s, midnight_s + 1000, 100):
        with subprocess.Popen(enter, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            if not cluster.sent:
                write(spool / "east/a.pcap", pcap(MONDAY))
            watch_for(cluster, Path(f"/proc/{process.pid}", *spool.parts[3:]), *times_s)
        assert not entries_of(spool / "east")
    assert cluster.signed == [("east", MONDAY)]


@pytest.mark.slow
def test_a_disk_that_a_container_has_lost_holds_its_day_after_the_watchers_restart(tmp_path, container):
    cluster, midnight_s, spool = NotingCluster(), start_s(TUESDAY), container()
    write(spool / "east/a.pcap.part", pcap(MONDAY))
    watch_for(cluster, spool, midnight_s - 9)
    subprocess.run(["nsenter", "-m", "-t", spool.parts[2], "umount", tmp_path / "shared"], check=True)
    write(spool / "east/b.pcap", pcap(MONDAY, 5))
    watch_for(cluster, spool, *range(midnight_s, midnight_s + 1000, 100))
    assert (cluster.sent, cluster.signed) == ([("b.pcap", 5)], [])
