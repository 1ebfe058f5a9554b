"""Days that have lost more copies than can be restored."""

import json
from pathlib import Path

import numpy as np
import pytest

from hypersum.deploy import local
from hypersum.errors import Unavailable
from hypersum.generate.check import compare_cells
from hypersum.generate.records import stream
from hypersum.generate.truth import truth_of
from hypersum.periods import start_s
from hypersum.protocol import api
from tests.capture.forms import bulk, bulk_cells
from tests.client.commands import cells_of, run, wait_for
from tests.ops.days import Day, connect, wait_for_all_copies

DAY = "2027-01-01"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(audit_every_s=0.5)


def lose(cluster, *parts):
    """Remove every copy of the blobs that have any of `parts` in their names."""
    local.down(cluster.directory)
    paths = [path for node in cluster.nodes for path in Path(node.dir).glob("blobs/*/*")]
    doomed = [path for path in paths if any(part in path.name for part in parts)]
    assert doomed
    for path in doomed:
        path.unlink()
    local.up(cluster.directory)


def upload_of(client, file, day=DAY):
    [receipt] = (r for r in client.receipts(day) if (r.tap, r.name) == (file.tap, file.stem))
    return receipt.segment.upload


def blobs(cluster, day=DAY):
    return [path for node in cluster.nodes for path in Path(node.dir).rglob(f"{day}/*")]


def nothing_is_left(cluster, but=()):
    return not blobs(cluster) and {path.name.partition(".")[0] for path in blobs(cluster, "captures")} == set(
        but
    )


def stuck_day(cluster, client, *, snapshot_first=False):
    """Lose the second of six files, with its leaves and any tiles that it went into."""
    (day := Day(DAY)).send(client, 6)
    if snapshot_first:
        wait_for(lambda: client.call(api.GetDay(DAY)).included == 6, "a snapshot")
    lose(cluster, upload_of(client, day.sent[1]), ".tile")
    wait_for(lambda: any(usage.lost for usage in client.call(api.GetStatus()).usage), "the loss is seen")
    with pytest.raises(Unavailable, match="no copy can be reached"):
        client.publish(DAY, timeout_s=5)
    return day


@pytest.mark.parametrize("snapshot_first", [False, True])
def test_a_salvaged_day_is_readable_but_unpublished_until_the_file_comes_again(cluster, snapshot_first):
    store = "--store", cluster.client_file
    with connect(cluster) as client:
        day = stuck_day(cluster, client, snapshot_first=snapshot_first)
        lost, rest = day.sent[1], day.sent[:1] + day.sent[2:]
        report = json.loads(run("salvage", DAY, "--json", *store).out)
        assert (report["version"], report["included"]) == (0, 5)
        assert [(c["tap"], c["file"]) for c in report["left_out"]] == [(lost.tap, lost.stem)]
        assert compare_cells(client, client.manifest(DAY, so_far=True), truth_of(day.network, rest), rest)
        windows = json.loads(run("status", DAY, "--windows", "--json", *store).out)["receipts"]
        assert [(r["tap"], r["file"]) for r in windows if not r["included"]] == [(lost.tap, lost.stem)]
        with pytest.raises(Unavailable, match=lost.stem):
            client.publish(DAY, timeout_s=3)
        assert client.days() == []
        assert "is incomplete" in run("salvage", DAY, *store).err

        client.upload(lost.tap, lost.stem, b"".join(stream(day.network, lost)))
        client.publish(DAY)
        day.check(client)


def test_only_a_day_that_a_loss_holds_up_can_be_given_up(cluster):
    store = "--store", cluster.client_file
    with connect(cluster) as client:
        (sound := Day("2027-01-05")).send(client, 2)
        day = stuck_day(cluster, client)
        assert "known to be lost" in run("delete", sound.day, "--give-up", *store, code=1).err
        assert "known to be lost" in run("salvage", sound.day, *store, code=1).err
        assert "not yet published" in run("delete", DAY, *store, code=1).err
        assert "would delete" in run("delete", DAY, "--give-up", "--dry-run", *store).out
        assert len(client.receipts(DAY)) == 6
        run("delete", DAY, "--give-up", *store)
        wait_for(
            lambda: nothing_is_left(cluster, but=[r.segment.upload for r in client.receipts(sound.day)]),
            "the day's blobs go",
        )
        run("health", *store)
        assert client.days() == []

        day.sent = []
        day.send(client, 3)
        for whole in day, sound:
            client.publish(whole.day)
            whole.check(client)


def test_a_published_day_that_loses_a_capture_keeps_its_matrix(cluster):
    store, day = ("--store", cluster.client_file), Day(DAY)
    with connect(cluster) as client:
        day.send(client, 3)
        client.publish(DAY)
        lose(cluster, upload_of(client, day.sent[1]))
        run("rebuild", DAY, "--timeout", 2, *store, code=1)
        assert "stays at version 1" in run("salvage", DAY, *store).err
        run("delete", DAY, "--captures", *store)
        wait_for_all_copies(client)
        run("health", *store)
        day.check(client)


def test_lost_receipts_are_reported_and_their_day_can_be_given_up(cluster):
    store = "--store", cluster.client_file
    with connect(cluster) as client:
        (day := Day(DAY)).send(client, 3)
        client.publish(DAY)
        run("delete", DAY, "--captures", *store)  # Only the snapshot has those receipts now.
        day.send(client, 3)
        client.publish(DAY)
        lose(cluster, ".receipts")
        wait_for(lambda: ".receipts" in str(client.call(api.GetStatus()).usage), "the report")
        assert ".receipts" in run("health", *store, code=2).out
        assert len([path for path in blobs(cluster, "captures") if ".leaves" not in path.name]) >= 9
        run("delete", DAY, "--give-up", *store)
        wait_for(lambda: nothing_is_left(cluster), "the day's blobs go")
        run("health", *store)


def test_giving_up_a_day_spares_what_the_next_day_still_needs(cluster):
    store, second = ("--store", cluster.client_file), "2027-01-02"
    seconds, sources = start_s(second) + np.arange(-100, 100), np.arange(200)
    with connect(cluster) as client:
        client.upload("tap", "crossing", bulk(seconds, sources))
        stuck_day(cluster, client)
        run("delete", DAY, "--give-up", *store)
        [crossing] = client.receipts(second)
        wait_for(lambda: nothing_is_left(cluster, but=[crossing.segment.upload]), "the day's blobs go")
        client.rebuild(second)
        run("verify", second, "--deep", *store)
    assert cells_of(cluster.client_file, second) == bulk_cells(seconds[100:], sources[100:])
