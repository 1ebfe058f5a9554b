"""A day waits for every folder of its tap, whether their watchers share a ledger or not, and only as long."""

import json
import os
import shutil
from contextlib import ExitStack, closing, contextmanager
from functools import reduce

import pytest
from msgspec.structs import replace

from hypersum.client import health
from hypersum.control.calls.signers import with_signer
from hypersum.periods import DAY_S, start_s
from hypersum.protocol import api
from hypersum.tap import posts, spool, state
from hypersum.tap.book import DISKS
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.disk.mounts import Disk
from hypersum.tap.fellows import Fellows
from hypersum.tap.reports import Reports
from hypersum.tap.run import take_over
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from hypersum.tap.watch import Watcher
from tests.client.commands import run, write
from tests.client.spools import NotingCluster, forbid
from tests.support.client.live import Capture, Link
from tests.support.client.lost_files import capture_at
from tests.support.client.watcher import MONDAY, Tap


@pytest.fixture
def one(tmp_path):
    """A watcher that has sent a file of Monday, and the `other` of its tap, which has seen none."""
    one = Tap(tmp_path / "east")
    (folder := tmp_path / "two/east").mkdir(parents=True)
    one.second, one.now_s = folder, start_s(MONDAY) + DAY_S - 60
    one.other = Watcher(Sender(one, "east"), [folder], clock=lambda: one.now_s)
    one.other.step()
    one.add("a.pcap", capture_at(MONDAY, 0))
    one.wait()
    with closing(one.watcher), closing(one.other):
        yield one


def signs_off(one):
    for _ in range(3):
        one.wait(2 * IDLE_S)
    return one.signed == [("east", MONDAY)]


def bring(one):
    os.utime(path := write(one.second / "b.pcap", capture_at(MONDAY, 7)), (one.now_s, one.now_s))
    return path


@pytest.mark.parametrize("ending", ["it returns", "by hand", "--take-over", "its folder is removed"])
def test_a_file_that_a_stopped_watcher_never_saw_holds_the_day(one, ending):
    one.other.close()
    path = bring(one)
    assert not signs_off(one) and f"{path} is unsent, and its watcher is not at work" in one.notes[-1]
    if ending == "it returns":
        with closing(Watcher(Sender(one, "east"), [one.second], clock=lambda: one.now_s)) as other:
            for _ in range(3):
                one.now_s += 1
                other.step()
    elif ending == "by hand":
        send(Sender(one), [path])
    elif ending == "--take-over":
        take_over(Sender(one), [one.folder])
    else:
        shutil.rmtree(one.second)
    assert signs_off(one)


def test_a_paused_watchers_folder_is_listed_in_its_place(one, monkeypatch):
    monkeypatch.setattr(state, "JUST_S", 0)
    path = bring(one)
    assert not signs_off(one)
    send(Sender(one), [path])
    assert signs_off(one)


def test_a_stopped_watchers_folder_holds_the_day_only_while_it_cannot_be_read(one, monkeypatch):
    one.other.close()
    with monkeypatch.context() as patch:
        forbid(patch, one.second)
        assert not signs_off(one) and "can't be read" in one.notes[-1]
    assert signs_off(one)


def test_a_stopped_watcher_whose_folder_is_out_of_sight_holds_the_day(one, tmp_path, monkeypatch):
    (inner := tmp_path / "container").mkdir()
    with monkeypatch.context() as patch:
        patch.setattr(state, "host_digest", lambda: "container")
        Watcher(Sender(one, "east"), [inner]).close()
    inner.rename(tmp_path / "hidden")
    assert not signs_off(one) and "another container" in one.notes[-1]
    take_over(Sender(one), [one.folder])
    assert signs_off(one)


@pytest.mark.parametrize("is_running", [False, True])
def test_another_watchers_missing_disk_holds_the_day(one, monkeypatch, is_running):
    disk, mounted = Disk(one.second, "disk"), [True]
    monkeypatch.setattr(spool, "disks_of", lambda folder: [disk] * (folder == one.second))
    monkeypatch.setattr(Disk, "is_there", lambda self, _: self != disk or mounted[0])
    bring(one)
    for _ in range(3):
        one.now_s += 1
        one.other.step()
    for mounted[0] in False, True:
        one.other.scan() if is_running else one.other.close()
        assert signs_off(one) == mounted[0]


@pytest.mark.parametrize("is_told", ["at its start", "later"])
def test_a_container_with_a_new_spool_succeeds_a_stopped_watcher_only_on_the_operators_word(
    one, tmp_path, monkeypatch, is_told
):
    one.other.close()
    shutil.rmtree(one.second)
    state.withdraw(one.other.cluster, one.other.presence.watcher)
    one.watcher.close()
    one.folder.rename(tmp_path / "before")
    one.folder.mkdir()
    monkeypatch.setattr(state, "host_digest", lambda: "new")
    if is_told == "at its start":
        take_over(Sender(one), [one.folder])
    sender = Sender(one, on_note=one.notes.append)
    with closing(Watcher(sender, [one.folder], clock=lambda: one.now_s)) as one.watcher:
        if is_told == "later":
            assert not signs_off(one) and "--take-over" in one.notes[-1]
            take_over(Sender(one), [one.folder])
        assert signs_off(one)


@pytest.mark.parametrize("lasts", ["state", "kernel", "neither"])
def test_a_read_only_folder_is_known_again_by_its_state_folder_or_its_kernel(tmp_path, monkeypatch, lasts):
    def signer(name):
        boot = write(tmp_path / "boot", b"one" if lasts == "kernel" else name.encode())
        monkeypatch.setattr(posts, "_BOOT_ID", boot)
        return api.Signer(name, name, (posts.name_of(tmp_path, "one" if lasts == "state" else name),))

    assert len(with_signer((signer("old"),), signer("new"))) == 1 + (lasts == "neither")


def signer_of(watcher):
    watcher.scan()
    return Reports(watcher, "")._of("east").signer


def container(tmp_path, monkeypatch, name, *, takes_over=True):
    """Return a watcher of a new volume, which is always at the same path."""
    if (folder := tmp_path / "east").exists():
        folder.rename(tmp_path / f"before-{name}")
    folder.mkdir()
    monkeypatch.setattr(state, "host_digest", lambda: name)
    if takes_over:
        take_over(Sender(NotingCluster(), "east"), [folder])
    return closing(Watcher(Sender(NotingCluster(), "east"), [folder]))


def test_a_container_leaves_one_ledger_however_often_it_is_made_again(tmp_path, monkeypatch):
    signers = ()
    for number in range(state.KEPT_SUCCEEDED + 4):
        with container(tmp_path, monkeypatch, str(number)) as watcher:
            signers = with_signer(signers, signer_of(watcher))
        assert len(signers) == 1


def test_a_ledger_that_reports_again_after_its_clone_has_succeeded_it_stays(tmp_path, monkeypatch):
    reports = []
    for name in "original", "clone":
        with container(tmp_path, monkeypatch, name) as watcher:
            reports.append(signer_of(watcher))
    assert [len(reduce(with_signer, reports * times, ())) for times in (1, 2, 3)] == [1, 2, 2]


def test_a_watcher_takes_the_place_of_one_that_had_an_inner_folder(tmp_path, monkeypatch):
    (inner := tmp_path / "spool/east").mkdir(parents=True)
    signers = ()
    for folder in inner, inner.parent:
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / f"state-{folder.name}"))
        with closing(Watcher(Sender(NotingCluster()), [folder])) as watcher:
            watcher.book("east")
            signers = with_signer(signers, signer_of(watcher))
    assert len(signers) == 1


def test_a_second_containers_first_start_ends_no_hold_of_the_first(tmp_path, monkeypatch):
    for name in "first", "second":
        with container(tmp_path, monkeypatch, name, takes_over=False) as watcher:
            watcher.scan()
            unseen = Fellows(watcher.book("east"), watcher.presence).unseen(MONDAY)
    assert unseen


class Host:
    """A watcher of a real cluster, with a state folder of its own."""

    def __init__(self, folder, link, tap, day, stack):
        self.folder, self.link, self.tap, self.stack = folder, link, tap, stack
        self.now_s, self.notes = start_s(day) + DAY_S + 10, []
        (folder / "spool").mkdir(parents=True)
        self.start()

    @contextmanager
    def inside(self):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("XDG_STATE_HOME", str(self.folder / "state"))
            patch.setattr(state, "host_digest", lambda: self.folder.name)
            yield

    def start(self):
        with self.inside():
            sender = Sender(self.link, self.tap, on_note=self.notes.append)
            self.watcher = Watcher(sender, [self.folder / "spool"], clock=lambda: self.now_s)
            self.stack.callback(self.watcher.presence.close)
            self.watcher.step()
            self.id = state.signer_id()
        self.report()

    def report(self):
        with self.inside():
            watcher = self.watcher
            watcher.check_in(
                watcher.book(self.tap), Reports(watcher, watcher.presence.watcher)._of(self.tap)
            )()

    def work(self, *captures):
        for at, capture in enumerate(captures):
            write(self.folder / f"spool/{at}.pcap", capture.data())
        self.report()
        with self.inside():
            for _ in range(12):
                self.now_s += IDLE_S
                self.watcher.step()
                while self.watcher._outcomes:
                    self.watcher.step()


@pytest.fixture
def hosts(cluster, tmp_path, past_day):
    with ExitStack() as stack:
        link, tap = stack.enter_context(Link(cluster.client_file)), f"tap-{past_day}"
        link.call(api.SetTap(tap, True, writers=2))
        yield [Host(tmp_path / name, link, tap, past_day, stack) for name in ("one", "two")]


def is_signed(host, day):
    return host.tap in host.link.call(api.GetDay(day)).signed_off


@pytest.mark.parametrize(
    "ending", ["it sends", "it has nothing", "it is retired", "its state is lost", "--done"]
)
def test_a_day_waits_for_each_ledger_of_its_tap(hosts, cluster, past_day, ending):
    (one, two), at = hosts, ("--store", cluster.client_file)
    one.work(Capture(start_s(past_day) + 100))
    assert not is_signed(one, past_day) and "its sign-off waits" in one.notes[-1]
    if ending == "it sends":
        two.work(Capture(start_s(past_day) + 100, seed=1))
    elif ending == "it has nothing":
        two.work()
    elif ending == "it is retired":
        retire = f"tap retire {one.tap} --ledger {two.id}"
        assert retire in run("status", past_day, *at).out and two.id in run("tap", "list", *at).out
        taps = one.link.call(api.ListTaps())
        assert any(retire in reason.message for reason in health._watchers(taps, 2**40))
        run(*retire.split(), *at)
    elif ending == "its state is lost":
        shutil.rmtree(two.folder / "state")
        two.start()
        assert not is_signed(one, past_day)
        two.work()
    else:
        run("send", "--tap", one.tap, "--done", past_day, *at)
    assert is_signed(one, past_day)
    one.link.publish(past_day)
    told = run("stats", past_day, *at).err
    assert ("has files of only 1 of its 2 writers" in told) == (ending != "it sends")
    if ending in ("it sends", "--done"):  # Neither a later writer nor one that is taken back was lacking.
        one.link.call(api.SetTap(one.tap, True, writers=3 if ending == "it sends" else 1))
        assert "has files of only" not in run("stats", past_day, *at).err


@pytest.mark.parametrize("change", [api.Delete, api.WithdrawSignOff])
def test_a_ledgers_sign_off_does_not_outlast_a_deletion_or_a_withdrawal(hosts, past_day, change):
    one, two = hosts
    one.work(Capture(start_s(past_day) + 100))
    one.link.publish(past_day)
    one.link.call(api.Delete(past_day) if change is api.Delete else change(one.tap, past_day), busy_s=60)
    one.link.call(api.RetireWatcher(one.tap, two.id))
    assert not is_signed(one, past_day)


@pytest.mark.parametrize("second", ["its own file", "the first's file", "nothing"])
def test_a_deleted_day_is_signed_off_once_each_ledger_has_sent_its_files_again(hosts, past_day, second):
    def bring(host, seed):
        host.work(Capture(start_s(past_day) + 100, seed=seed))
        with host.inside():
            send(Sender(host.link, host.tap), [host.folder / "spool"])
        host.work()

    one, two = hosts
    bring(one, 0)
    if second == "the first's file":
        bring(two, 0)
    bring(two, 1)
    one.link.publish(past_day)
    one.link.call(api.Delete(past_day), busy_s=60)
    bring(one, 0)
    two.work() if second == "nothing" else bring(two, int(second == "its own file"))
    one.work()  # The cluster asks it again.
    assert is_signed(one, past_day) == (second == "its own file")


def test_a_host_with_a_copy_of_anothers_state_folder_signs_for_itself(hosts, past_day):
    one, two = hosts
    shutil.rmtree(two.folder / "state")
    shutil.copytree(one.folder / "state", two.folder / "state")
    two.start()
    one.work(Capture(start_s(past_day) + 100))
    assert not is_signed(one, past_day) and "its sign-off waits" in one.notes[-1]


def test_a_ledger_gives_way_to_one_with_all_its_folders_unless_it_knows_of_a_lost_file():
    service, by_hand = (api.Signer(name, "host", ("folder",)) for name in ("service", "by hand"))
    elsewhere, holding = api.Signer("far", "host", ("folder", "other")), replace(by_hand, has_lost=True)
    assert reduce(with_signer, [service, by_hand, service], ()) == (service,)
    assert reduce(with_signer, [service, holding, service], ()) == (holding, service)
    moved = replace(service, home="kept")
    assert reduce(with_signer, [replace(holding, home="kept"), moved], ()) == (moved,)
    assert reduce(with_signer, [elsewhere, service], ()) == (elsewhere, service)


def test_a_watcher_reports_a_lost_file_until_its_day_is_signed_off(one):
    reports = Reports(one.watcher, "")
    one.add("b.pcap", capture_at(MONDAY, 7))
    one.watcher.scan()
    assert not reports._of("east").signer.has_lost
    (one.folder / "b.pcap").unlink()
    one.watcher.scan()
    assert reports._of("east").signer.has_lost
    send(Sender(one, "east"), [], done=[MONDAY])
    one.watcher.scan()
    assert not reports._of("east").signer.has_lost


def test_a_stopped_watchers_folder_on_a_cloned_disk_is_no_folder_of_this_one(one, monkeypatch):
    one.other.close()
    monkeypatch.setattr(state, "identity_of", lambda _: "clone")
    Watcher(Sender(one, "east"), [one.second]).close()
    one.restart()
    bring(one)
    assert not signs_off(one)
    one.watcher.close()


def test_a_disk_that_release_0_10_0_has_left_holds_no_day(one):
    one.other.close()
    path = state.claim_path(one.other.cluster, name := one.other.presence.watcher)
    path.write_text(
        json.dumps({key: json.loads(path.read_text())[key] for key in ("folders", "taps", "places")})
    )
    one.watcher.book("east").put(DISKS, (name, one.second, "disk"), MONDAY)
    assert signs_off(one)
