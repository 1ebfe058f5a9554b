"""Workers expose an old disk of which no present control node knows."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from hypersum.control.state.catalog_proof import needs_workers
from hypersum.deploy import local
from hypersum.deploy.local_processes import spawn
from hypersum.etcd import gate, onlooker
from hypersum.etcd.folder import read_progress, recorded
from hypersum.etcd.gate import ABSENT_S, Progress
from hypersum.protocol import api
from tests.client.commands import wait_for
from tests.ops.days import Day, connect, end
from tests.ops.etcd_rig import needs_etcd
from tests.support.ops.gate import at, running, starters, waiting


def seen_at(*disks, memory=Progress()):  # noqa: B008
    return gate.remembered(memory, [a and replace(a, state="running") for a in waiting(*disks)])


def test_a_reminder_to_either_member_keeps_both_waiting_for_the_best():
    lagging, old, memory = at(3, seen=(3, 3, 3)), at(5, seen=(3, 5, 5)), seen_at(None, at(9), at(9))
    for two in (gate.reminded(lagging, memory), old), (lagging, gate.reminded(old, memory)):
        assert not starters(waiting(*two, None), 1e9)
        assert set(starters(waiting(*two, at(9)))) == {0, 2}
    assert set(starters(waiting(gate.reminded(lagging, memory), at(9), None), ABSENT_S)) == {0, 1}


def test_an_onlooker_keeps_the_highest_revisions_until_they_may_be_used_again():
    memory = seen_at(at(3), at(9), at(9))
    assert gate.remembered(memory, running(waiting(at(99), at(5), None), 1)) == memory
    assert seen_at(at(0, "never served"), None, None, memory=memory) == memory
    for later in at(4, "second"), replace(at(4), partial_starts=1):
        assert seen_at(later, later, None, memory=memory).seen == (4, 4, 0)
        assert gate.reminded(later, memory) == later


@pytest.mark.parametrize("third", [at(4), None])
@pytest.mark.parametrize("partial_starts", [0, 1])
def test_an_onlooker_calls_no_disk_old_once_a_majority_has_gone_back(third, partial_starts):
    lost = replace(at(90), partial_starts=partial_starts)
    memory = seen_at(at(4), at(5), third, memory=seen_at(lost, lost, lost))
    two = gate.reminded(at(4), memory), gate.reminded(at(5), memory)
    assert set(starters(waiting(*two, None), ABSENT_S)) == {0, 1}
    assert max(memory.seen) == 5


def test_an_onlooker_tells_a_lagging_member_of_a_replacement():
    knows = replace(at(9), peer_urls=("new",), listed_at=8)
    lagging, old, _ = waiting(gate.reminded(at(3), seen_at(None, None, knows)), at(5), None)
    assert not starters([lagging, replace(old, peer_url="old"), None], 1e9)
    assert set(starters([lagging, replace(old, peer_url="new"), None], ABSENT_S)) == {0, 1}


def test_a_majority_waits_for_workers_only_where_it_could_answer_nobody_without_them():
    adverts = waiting(at(3), replace(at(5), needs_workers=True), None)
    assert not starters(adverts, 1e9)
    assert set(starters([*adverts[:2], *waiting(at(9))])) == {1, 2}
    assert set(starters([replace(adverts[0], has_workers=True), *adverts[1:]], ABSENT_S)) == {0, 1}

    def needed(control, workers):
        zones = enumerate(control + workers)
        return needs_workers([api.Member(str(n), "", zone, 1, n < len(control)) for n, zone in zones])

    assert needed("abc", "a") and needed("abc", "ab") and needed("abcab", "abc" * 9)
    assert not (needed("abc", "") or needed("abcab", "c") or needed("abc", "a" * 9))


def test_the_onlookers_are_a_few_workers_of_every_zone():
    members = [api.Member(f"{zone}{n}", "", zone, 1, n == 0) for zone in "abc" for n in range(9)]
    members[1] = replace(members[1], state="out")
    assert onlooker.chosen(members) == ["a2", "b1", "c1", "a3", "b2", "c2"]


@needs_etcd
@pytest.mark.slow
def test_a_lagging_member_and_an_old_disk_wait_for_the_best_and_need_no_restore(start_cluster, tmp_path):
    cluster, day = start_cluster(6, "etcd"), Day("2027-01-04")
    lagging, old, best, *workers = cluster.nodes
    folder, image, memory = Path(old.dir, "etcd"), tmp_path / "image", Path(workers[0].dir, "etcd.seen")
    with connect(cluster) as client:
        both = folder, Path(lagging.dir, "etcd")  # The image's record may be no newer than the other's.
        wait_for(lambda: all(recorded(one).needs_workers for one in both), "they know of the workers")
        end(lagging)
        day.send(client)
        os.killpg(old.pid, signal.SIGSTOP)
        shutil.copytree(folder, image, ignore=shutil.ignore_patterns("*.tmp", ".*"))
        os.killpg(old.pid, signal.SIGCONT)
        day.send(client, 3)
        client.publish(day.day)
        wait_for(lambda: sum(recorded(memory).seen[1:2]) > read_progress(image).revision, "a worker sees it")
        end(old, best, *workers)
        shutil.rmtree(folder)
        shutil.move(image, folder)
        before = len(old.log.read_text())
        for node in lagging, old:
            spawn(node.command, node.log)

        def has_said(text):
            return text in old.log.read_text()[before:]

        wait_for(lambda: has_said("start the workers") or has_said("starting etcd"), "it awaits them")
        spawn(workers[0].command, workers[0].log)
        wait_for(lambda: has_said("neither old nor empty") or has_said("starting etcd"), "it decides")
        time.sleep(ABSENT_S)
        assert not has_said("starting etcd")
        assert not local.up(cluster.directory).status.halted
        day.send(client)
        client.publish(day.day)
        day.check(client)
