"""Watchers that feed two clusters from one spool never remove each other's unsent files."""

import errno
import fcntl
import os
import resource
import shutil
import struct
from collections import Counter
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from hypersum.cli.operating import print_watchers
from hypersum.protocol import api
from hypersum.store import durable
from hypersum.tap import posts, state
from hypersum.tap.disk.byte_locks import Board
from hypersum.tap.disk.listing import POSTS
from hypersum.tap.run import take_over
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from hypersum.tap.state import state_folder
from hypersum.tap.watch import Watcher
from tests.client.spools import NotingCluster
from tests.support.client.lost_files import capture_at
from tests.support.client.watcher import MONDAY, Tap


class Sites(Tap):
    def __init__(self, folder):
        self.watchers, self.second, self.count = {}, NotingCluster(), 0
        self.second.config = replace(self.config, ca_certificate="second", token="second")
        super().__init__(folder)
        self.watcher.close()

    def start(self, cluster, store, folder=None, tap=None, **options):
        sender, folders = Sender(cluster, tap, on_note=self.notes.append), [folder or self.folder]
        self.watchers[store] = Watcher(
            sender, folders, client_file=Path(store), clock=lambda: self.now_s, **options
        )

    def rotate(self, files):
        for self.count in range(self.count + 1, self.count + 1 + files):  # noqa: B020
            self.add(f"{self.count}.pcap", capture_at(MONDAY, 100 * self.count))
        for _ in range(8):
            self.now_s += 1
            for watcher in self.watchers.values():
                watcher.step()
        return self.names()


@pytest.fixture
def sites(tmp_path):
    sites = Sites(tmp_path / "east")
    sites.start(sites, "first.toml", remove_sent=True)
    return sites


@pytest.mark.parametrize("removes", [False, True])
@pytest.mark.parametrize("way", ["same", "above", "link", "other name"])
def test_files_stay_while_the_other_cluster_is_down_and_go_once_it_has_them(sites, tmp_path, way, removes):
    (tmp_path / "links").mkdir()
    (tmp_path / "links/north").symlink_to(sites.folder)
    folder = {"above": tmp_path, "link": tmp_path / "links"}.get(way)
    sites.start(
        sites.second, "second.toml", folder, "other" * (way == "other name") or None, remove_sent=removes
    )
    sites.second.up = False
    assert sites.rotate(3) == ["1.pcap", "2.pcap", "3.pcap"] and len(sites.sent) == 3
    sites.second.up = True
    assert sites.rotate(0) == ["3.pcap"] and len(dict(sites.second.sent)) == 3


@pytest.mark.parametrize("ending", ["it returns", "--take-over"])
def test_files_stay_for_a_stopped_watcher_until_the_operator_says_otherwise(sites, ending):
    sites.start(sites.second, "second.toml")
    take_over(Sender(sites), [sites.folder])  # It leaves a running one alone.
    sites.watchers.pop("second.toml").close()
    assert (
        len(sites.rotate(3)) == 3
        and sum("second.toml" in one and "--take-over" in one for one in sites.notes) == 1
    )
    assert not send(Sender(sites), [sites.folder], remove_sent=True).failures and len(sites.names()) == 3
    sites.start(sites.second, "second.toml") if ending == "it returns" else take_over(
        Sender(sites), [sites.folder]
    )
    assert sites.rotate(0) == ["3.pcap"]


@pytest.mark.parametrize("both", [False, True])
def test_files_stay_for_the_other_clusters_archive(sites, both):
    def archive(store):
        watcher = sites.watchers[store]
        watcher.archived["east"] = {file.key for file in watcher.book("east").here.values()}

    sites.watchers["first.toml"].close()
    sites.start(sites, "first.toml", remove_sent=True, until_archived=both)
    sites.start(sites.second, "second.toml", remove_sent=True, until_archived=True)
    assert len(sites.rotate(3)) == 3
    archive("first.toml")
    assert len(sites.rotate(0)) == 3 and len(dict(sites.second.sent)) == 3
    archive("second.toml")
    sites.now_s += 60
    sites.watchers["second.toml"].decide()
    sites.watchers.pop("second.toml").close()
    assert sites.rotate(2) == ["4.pcap", "5.pcap"] and not any("BEFORE" in note for note in sites.notes)


def test_files_that_stay_for_the_other_clusters_archive_give_way_loudly(sites, monkeypatch):
    sites.start(sites.second, "second.toml", remove_sent=True, until_archived=True)
    assert len(sites.rotate(3)) == 3
    sites.watchers.pop("second.toml").close()
    usage = shutil.disk_usage(sites.folder)._replace(free=0)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    assert sites.rotate(0) == ["3.pcap"] and sum("removed BEFORE" in note for note in sites.notes) == 2


def test_a_client_file_of_the_same_path_ends_no_other_clusters_claim(sites):
    sites.rotate(1)
    sites.watchers["first.toml"].close()
    sites.start(sites.second, "first.toml", remove_sent=True)  # As in another container.
    assert sites.rotate(2) == ["2.pcap", "3.pcap"] and any("--take-over" in note for note in sites.notes)
    take_over(Sender(sites.second), [sites.folder])
    assert sites.rotate(0) == ["3.pcap"]


def test_another_clusters_watcher_of_other_folders_keeps_nothing(sites, tmp_path):
    (tmp_path / "west").mkdir()
    sites.start(sites.second, "second.toml", tmp_path / "west")
    assert sites.rotate(3) == ["3.pcap"]


def test_a_running_watcher_claims_its_files_again_when_the_state_folder_is_emptied(sites):
    sites.start(sites.second, "second.toml")
    sites.rotate(1)
    sites.watchers.pop("first.toml").close()
    shutil.rmtree(state_folder())
    sites.second.up = False
    sites.start(sites, "first.toml", remove_sent=True)
    sites.rotate(0)
    take_over(Sender(sites), [sites.folder])  # It must still be seen to run.
    assert "2.pcap" in sites.rotate(2)
    sites.second.up = True
    assert sites.rotate(0) == ["3.pcap"]


def move_the_spool(sites, how, *, stops):
    """Do so in the second cluster's outage, and start the first one's watcher again."""
    sites.start(sites.second, "second.toml")
    sites.rotate(1)
    for store in ["first.toml", *["second.toml"] * stops]:
        sites.watchers.pop(store).close()
    sites.second.up, old = False, sites.folder
    sites.folder = old.with_name("north") if how == "renamed" else old.parent / "larger/east"
    old.rename(sites.folder) if how == "renamed" else shutil.copytree(old, sites.folder)
    if how in ("moved", "linked"):
        shutil.rmtree(old)
    if how == "linked":
        old.symlink_to(sites.folder)
    sites.start(sites, "first.toml", remove_sent=True)


@pytest.mark.parametrize("stops", [False, True])
@pytest.mark.parametrize("how", ["renamed", "moved", "linked", "copied"])
def test_a_spool_that_is_moved_keeps_its_files_for_the_other_cluster(sites, how, stops):
    move_the_spool(sites, how, stops=stops)
    assert "2.pcap" in sites.rotate(2)
    assert not send(Sender(sites), [sites.folder], remove_sent=True).failures
    assert {"2.pcap", "3.pcap"} <= set(sites.names())
    sites.second.up = True
    stops or sites.watchers["second.toml"].close()
    sites.start(sites.second, "second.toml")
    assert sites.rotate(0) == ["3.pcap"] and len(dict(sites.second.sent)) == 3


@pytest.mark.parametrize("stops", [False, True])
def test_a_tap_can_leave_a_shared_spool_on_the_operators_word(sites, stops):
    move_the_spool(sites, "copied", stops=stops)
    assert len(sites.rotate(2)) == 3 and any("--take-over" in note for note in sites.notes)
    take_over(Sender(sites), [sites.folder])
    assert sites.rotate(0) == ["3.pcap"]


def test_a_tap_of_the_same_name_that_never_shared_the_spool_keeps_nothing(sites, tmp_path):
    sites.add("../trial/east/a.pcap", capture_at(MONDAY, 0))
    sites.start(sites.second, "second.toml", tmp_path / "trial/east")
    sites.rotate(1)
    sites.watchers.pop("second.toml").close()
    assert sites.rotate(2) == ["3.pcap"]


@pytest.fixture
def apart(sites, tmp_path, monkeypatch):
    """Return a function that runs the second cluster's watcher, with a state folder of its own."""

    def run(folder=None, **options):
        with monkeypatch.context() as patch:
            patch.setenv("XDG_STATE_HOME", str(tmp_path / "other-state"))
            others, sites.watchers = sites.watchers, {}
            sites.start(sites.second, "second.toml", folder, **options)
            sites.rotate(0)
            sites.watchers["second.toml"].close()
            sites.watchers = others

    return run


@pytest.mark.parametrize("is_above", [False, True])
def test_files_stay_for_a_watcher_with_another_state_folder_until_it_has_sent_them(sites, apart, is_above):
    apart(sites.folder.parent if is_above else None)
    assert sites.rotate(3) == ["1.pcap", "2.pcap", "3.pcap"] and any("second.toml" in n for n in sites.notes)
    assert not send(Sender(sites), [sites.folder], remove_sent=True).failures and len(sites.names()) == 3
    apart(sites.folder.parent if is_above else None)
    assert sites.rotate(2) == ["4.pcap", "5.pcap"] and len(dict(sites.second.sent)) == 3


def test_files_stay_for_the_archive_of_a_watcher_with_another_state_folder(sites, apart):
    apart(remove_sent=True, until_archived=True)
    sites.rotate(3)
    apart(remove_sent=True, until_archived=True)
    assert len(sites.rotate(0)) == 3 == len(dict(sites.second.sent))


def test_another_state_folders_claim_is_taken_over_only_once_it_is_stale(sites, apart, monkeypatch):
    apart()
    take_over(Sender(sites), [sites.folder])
    assert len(sites.rotate(3)) == 3
    monkeypatch.setattr(posts, "STOPPED_S", 0)
    take_over(Sender(sites), [sites.folder])
    assert sites.rotate(0) == ["3.pcap"]


def test_a_claim_of_the_folder_above_is_seen_from_a_container_that_has_only_the_taps(sites, apart):
    apart(sites.folder.parent)
    shutil.rmtree(sites.folder.parent / POSTS)
    assert len(sites.rotate(3)) == 3


def test_a_claim_that_cannot_be_read_keeps_every_file(sites):
    (claim := sites.folder / POSTS / "somebody-7.claim").write_bytes(b"{")
    assert len(sites.rotate(3)) == 3 and any(f"{claim} is damaged" in note for note in sites.notes)
    claim.unlink()
    assert sites.rotate(0) == ["3.pcap"]


def test_a_proof_needs_no_new_file_or_block(sites, apart):
    apart()
    before = [(path.stat().st_ino, path.stat().st_size // 4096) for path in sites.folder.glob("*/*.sent")]
    sites.rotate(4)
    apart()
    assert before == [
        (path.stat().st_ino, path.stat().st_size // 4096) for path in sites.folder.glob("*/*.sent")
    ]
    assert before and sites.rotate(0) == ["4.pcap"]


@pytest.fixture
def attributes(tmp_path):
    try:
        os.setxattr(tmp_path, "user.trial", b"")
    except OSError:
        pytest.skip("this file system has no attributes")


@pytest.fixture
def unposted(monkeypatch):
    """As for a watcher that may only read its folders, so that its claim is in the state folder alone."""
    monkeypatch.setattr(posts.Poster, "keep_up", lambda *_: None)


@pytest.mark.usefixtures("unposted")
@pytest.mark.parametrize("change", ["a new host name", "a link"])
def test_a_claim_stands_throughout_its_watchers_restart(sites, tmp_path, monkeypatch, change):
    def fail(*_):
        raise OSError(errno.EIO, "it never got that far")

    (folder := tmp_path / "links").mkdir()
    (folder / "east").symlink_to(sites.folder)
    sites.start(sites.second, "second.toml", folder := folder if change == "a link" else None)
    sites.rotate(0)
    sites.watchers.pop("second.toml").close()
    with monkeypatch.context() as patch:
        if change == "a new host name":
            patch.setattr(state, "host_digest", lambda: "new")
            patch.setattr(durable, "writing", fail)
        sites.start(sites.second, "second.toml", folder)
        sites.watchers.pop("second.toml").close()
    assert len(sites.rotate(3)) == 3


@pytest.mark.usefixtures("unposted")
def test_a_watcher_of_another_folder_at_the_same_path_ends_no_claim(sites, tmp_path, monkeypatch):
    sites.start(sites.second, "second.toml")
    sites.watchers.pop("second.toml").close()
    sites.folder.rename(tmp_path / "aside")
    sites.folder.mkdir()  # As another container has it.
    with monkeypatch.context() as patch:
        patch.setattr(state, "host_digest", lambda: "west")
        sites.start(sites.second, "second.toml", tap="west")
    sites.watchers.pop("second.toml").close()
    sites.folder.rename(tmp_path / "west")
    (tmp_path / "aside").rename(sites.folder)
    assert sum(cluster != state.cluster_of(sites.config) for cluster, *_ in state.claims()) == 2
    assert len(sites.rotate(3)) == 3


@pytest.fixture
def reading(sites, tmp_path, monkeypatch):
    """Return a function that runs a watcher with its own state folder and a read-only mount. It stays on."""

    def refuse(*_):
        raise OSError(errno.EROFS, "Read-only file system")

    def run(*, stops=False, **options):
        with monkeypatch.context() as patch:
            patch.setenv("XDG_STATE_HOME", str(tmp_path / "other-state"))
            for name in "_make_board", "_publish":
                patch.setattr(posts, name, refuse)
            patch.setattr(os, "setxattr", refuse)
            others, sites.watchers = sites.watchers, own
            own or sites.start(sites.second, "second.toml", **options)
            sites.rotate(0)
            sites.watchers = others
            return own.pop("second.toml").close() if stops else own["second.toml"]

    own = {}
    yield run
    own and own["second.toml"].close()


@pytest.mark.parametrize("has_room", [True, False])
def test_files_stay_for_a_watcher_with_a_read_only_mount_and_another_state_folder(
    sites, reading, monkeypatch, has_room
):
    def refuse(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    reading()
    has_room or monkeypatch.setattr(posts, "_publish", refuse)
    take_over(Sender(sites), [sites.folder])  # It leaves a running one alone.
    assert len(sites.rotate(3)) == 3
    assert not send(Sender(sites), [sites.folder], remove_sent=True).failures and len(sites.names()) == 3
    reading()
    assert sites.rotate(2) == ["4.pcap", "5.pcap"] and len(dict(sites.second.sent)) == 3


@pytest.mark.parametrize("ending", ["it returns", "--take-over"])
def test_a_read_only_watchers_claim_outlasts_it_once_any_other_has_seen_it(sites, reading, ending):
    sites.watchers.pop("first.toml").close()
    reading()
    sites.start(sites, "first.toml")
    sites.watchers.pop("first.toml").close()
    reading(stops=True)
    sites.start(sites, "first.toml", remove_sent=True)
    assert len(sites.rotate(3)) == 3 and "It has stopped" in sites.notes[-1]
    reading() if ending == "it returns" else take_over(Sender(sites), [sites.folder])
    assert sites.rotate(0) == ["3.pcap"]


def test_a_read_only_watcher_tells_its_user_and_its_cluster_whether_its_claim_is_posted(
    sites, reading, capsys
):
    def told():
        watcher = reading(tap="east")
        print_watchers([api.Tap("east", True, 0, watchers=(watcher._reports._of("east"),))])
        notes = [note for note in sites.notes if "this one's claim there" in note or "NOT posted" in note]
        return ["NOT" in note for note in notes], "has posted no claim in 1 of" in capsys.readouterr().out

    sites.watchers.pop("first.toml").close()
    assert told() == told() == ([True], True)
    sites.start(sites, "first.toml")
    assert told() == ([True, False], False)
    sites.watchers.pop("first.toml").close()
    shutil.rmtree(sites.folder / POSTS)
    assert told() == ([True, False, True], True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W1112: it has left no trace")
def test_files_stay_for_a_read_only_watcher_that_no_other_has_seen(sites, reading):
    reading(stops=True)
    assert len(sites.rotate(3)) == 3


def test_files_stay_for_the_archive_of_a_read_only_watcher(sites, reading):
    watcher = reading(until_archived=True)
    sites.rotate(3)
    reading()
    assert len(sites.rotate(0)) == 3
    watcher.archived["east"] = {file.key for file in watcher.book("east").here.values()}
    reading()
    assert sites.rotate(0) == ["3.pcap"]


def test_another_programs_lock_on_the_folder_proves_nothing(sites, reading):
    reading()
    sites.rotate(1)
    reading(stops=True)
    with closing(Board(sites.folder)) as board:
        fcntl.fcntl(board._descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 0, 0, 0))
        assert len(sites.rotate(2)) == 3 and "another program has locked it" in sites.notes[-1]


@pytest.mark.parametrize("has_attributes", [True, False])
@pytest.mark.parametrize("ending", ["it returns", "--take-over"])
def test_a_claim_with_a_named_tap_is_seen_from_a_container_that_has_only_an_inner_folder(
    sites, apart, monkeypatch, ending, has_attributes
):
    def refuse(*_):
        raise OSError(errno.ENOTSUP, "Operation not supported")

    def run_above():
        apart(sites.folder.parent, tap="east")
        shutil.rmtree(sites.folder.parent / POSTS)

    has_attributes or monkeypatch.setattr(os, "setxattr", refuse)
    sites.watchers.pop("first.toml").close()
    shutil.rmtree(sites.folder / POSTS)
    run_above()
    sites.rotate(3)
    assert not send(Sender(sites), [sites.folder], remove_sent=True).failures and len(sites.names()) == 3
    monkeypatch.setattr(posts, "STOPPED_S", 0)
    run_above() if ending == "it returns" else take_over(Sender(sites), [sites.folder])
    assert not send(Sender(sites), [sites.folder], remove_sent=True).failures and not sites.names()


def test_a_claim_is_seen_from_an_inner_folder_that_its_watcher_cannot_mark(sites, reading):
    sites.watchers.pop("first.toml").close()
    shutil.rmtree(sites.folder / POSTS)
    reading(folder=sites.folder.parent, tap="east")
    assert len(posts.posted_in(sites.folder)) == 1  # As a container that has only this folder finds them.
    reading(stops=True)
    sites.start(sites, "first.toml", remove_sent=True)
    assert len(sites.rotate(3)) == 3


@pytest.mark.parametrize("tap", [None, "east"])
def test_a_read_only_watcher_of_many_folders_locks_only_those_that_need_it_most(
    sites, reading, monkeypatch, tap
):
    def locked():
        return {folder.name for folder in (sites.folder, *inner) if posts._locked_in(folder)}

    sites.watchers.pop("first.toml").close()
    for age, folder in enumerate(inner := [sites.folder / str(number) for number in range(30)]):
        folder.mkdir()
        os.utime(folder, (0, 1000 - age))
    monkeypatch.setattr(resource, "getrlimit", lambda _: (12, 12))
    reading(tap=tap)
    assert locked() == {"east", "0", "1"}
    (inner[20] / POSTS).mkdir()
    (inner[20] / POSTS / "name").write_bytes(b"a container's")
    os.utime(inner[20], (0, 0))
    reading()
    assert locked() == {"east", "0", "20"}


@pytest.mark.parametrize("comes_later", [False, True])
def test_a_watcher_with_a_named_tap_posts_the_claim_of_a_reader_of_an_inner_folder(
    sites, reading, monkeypatch, comes_later
):
    sites.watchers.pop("first.toml").close()
    shutil.rmtree(sites.folder / POSTS)
    comes_later or reading()
    sites.start(sites, "first.toml", sites.folder.parent, "east")
    sites.rotate(0)
    if comes_later:
        reading()
        monkeypatch.setattr(posts, "TOUCH_S", 0)
        sites.rotate(0)
    sites.watchers.pop("first.toml").close()
    reading(stops=True)
    sites.start(sites, "first.toml", sites.folder.parent, "east", remove_sent=True)
    assert len(sites.rotate(3)) == 3
    reading()
    assert sites.rotate(0) == ["3.pcap"] and len(dict(sites.second.sent)) == 3


@pytest.mark.usefixtures("attributes")
def test_a_mark_that_cannot_be_removed_is_ended_for_this_user_until_its_watcher_returns(
    sites, apart, monkeypatch
):
    def refuse(*_):
        raise PermissionError(errno.EACCES, "Permission denied")

    def run_above():
        apart(sites.folder.parent, tap="east")
        shutil.rmtree(sites.folder.parent / POSTS)

    def left():
        assert not send(Sender(sites), [sites.folder], remove_sent=True).failures
        return len(sites.names())

    sites.watchers.pop("first.toml").close()
    shutil.rmtree(sites.folder / POSTS)
    run_above()
    sites.rotate(3)
    monkeypatch.setattr(os, "removexattr", refuse)
    take_over(Sender(sites), [sites.folder])
    assert left() == 0
    run_above()
    sites.rotate(3)
    assert left() == 3


@pytest.mark.usefixtures("attributes")
def test_a_marked_folder_stays_empty(sites, apart):
    (dated := sites.folder / "2027-01-04").mkdir()
    sites.watchers.pop("first.toml").close()
    apart(tap="east")
    (dated / "a.pcap").write_bytes(capture_at(MONDAY, 0))
    assert not send(Sender(sites, "east"), [sites.folder], remove_sent=True).failures
    assert [path.name for path in dated.iterdir()] == ["a.pcap"]


def test_another_users_claim_is_ended_for_this_user_and_until_it_is_renewed(sites, apart, monkeypatch):
    def refuse(path, **_):
        if path.suffix == ".claim":
            raise PermissionError(errno.EPERM, "Operation not permitted")

    apart()
    with monkeypatch.context() as patch:
        patch.setattr(posts, "STOPPED_S", 0)
        patch.setattr(Path, "unlink", refuse)
        take_over(Sender(sites), [sites.folder])
    assert sites.rotate(3) == ["3.pcap"]
    with monkeypatch.context() as patch:
        (ending,) = (sites.folder / POSTS).glob("*.ended-*")
        patch.setattr(os, "geteuid", lambda: 4321)
        shutil.copy(ending, ending.with_suffix(".ended-4321"))  # Somebody else's word in its name.
        assert len(sites.rotate(1)) == 2
    apart()
    assert sites.rotate(2) == ["5.pcap", "6.pcap"]


@pytest.mark.parametrize("until_archived", [False, True])
def test_a_read_only_watcher_shows_many_proofs_in_turns(sites, reading, monkeypatch, until_archived):
    def locks():
        with closing(Board(sites.folder)) as board:
            return len(list(board.between(0, posts._CLAIMS_FROM)))

    turn, most = [0], 0
    monkeypatch.setattr(posts, "LOCKED_PROOFS", 6)
    monkeypatch.setattr(posts, "_turn", lambda: turn[0])
    watcher = reading(until_archived=until_archived)
    sites.rotate(9)
    sites.watchers.pop("first.toml").close()
    reading()
    if until_archived:
        watcher.archived["east"] = {file.key for file in watcher.book("east").here.values()}
    shown = Counter()
    for turn[0] in range(8):
        reading()
        most = max(most, locks())
        claim, cluster = sites.folder / POSTS / "any.claim", watcher.cluster
        for file in watcher.book("east").here.values():
            needed = {posts.proof_of(file), posts.proof_of(file, is_archived=until_archived)}
            shown[file.path.name] += posts.locked_proofs(claim, cluster, needed) == needed
    assert most == 6 and all(shown[f"{number}.pcap"] for number in range(1, 9))
    assert max(shown.values()) == 8  # Some are shown in every turn.
    sites.start(sites, "first.toml", remove_sent=True)
    for turn[0] in range(16):
        reading()
        sites.rotate(0)
    assert sites.names() == ["9.pcap"]
