"""A reader that waits for a day's table stays on the life and the kind of snapshot that it opened."""

import pytest
from msgspec.structs import replace

from hypersum.analysis.reader import measured
from hypersum.errors import NotFound
from hypersum.protocol import api
from tests.client.commands import run, wait_for
from tests.ops.days import Day, connect

DAY = "2026-01-05"


def test_it_is_refused_every_later_life(start_cluster):
    def filled():
        Day(DAY).send(client)
        wait_for(lambda: client.call(api.GetDay(DAY)).included, "a snapshot")
        return waiting(client.manifest(DAY, so_far=True))

    def waiting(manifest):
        return replace(manifest, table=replace(manifest.table, cutoff=0))

    def require_refused(why, *opened):
        for manifest in opened:
            for may_move in False, True:
                with pytest.raises(NotFound, match=why):
                    measured.wait_for(client, manifest, may_move=may_move)

    with connect(cluster := start_cluster(1)) as client:
        snapshot = filled()
        client.publish(DAY)
        publication = waiting(client.manifest(DAY))
        assert measured.wait_for(client, publication, may_move=True).is_whole
        run("delete", DAY, "--wrong", "--store", cluster.client_file)
        later = filled()
        assert measured.wait_for(client, later, may_move=True).is_whole
        require_refused("is not published", publication)
        require_refused("has been deleted since it was opened", snapshot)
        client.publish(DAY)
        require_refused("has been deleted since it was opened", snapshot, publication)
        assert measured.wait_for(client, later, may_move=True).is_whole
