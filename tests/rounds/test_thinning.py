"""Thinning drops the minutes of just the quiet destinations, wherever tiles are cut, and is checked."""

import asyncio
from contextlib import closing
from functools import partial

import pytest
from msgspec.structs import replace

from hypersum.build import build
from hypersum.errors import InvariantError
from hypersum.plan import records, table, thinning
from hypersum.plan.bands import Shape
from hypersum.store.blob_names import new_owner
from hypersum.store.blobs import Blobs
from hypersum.store.folder import Folder
from hypersum.work.crew import Crew
from hypersum.work.round import Round
from hypersum.work.thinning import perform, thin
from tests.capture import wire
from tests.support.capture.columns import DAY, traffic
from tests.support.rounds.stored_table import busy_only, table_in, table_of

TAPS = {"west": traffic(900, step_s=9), "east": traffic(700, 1, step_s=11)}


def built(folder, shape):
    for tap, packets in TAPS.items():
        (folder / tap).mkdir()
        (folder / tap / "a.pcap").write_bytes(wire.pcap(packets))
    build([folder / tap for tap in TAPS], folder / "s", jobs=1, shape=shape)
    return folder / "s"


def thinned(store, shape, dispatch=perform):
    async def work():
        with closing(Crew(store, 0, shape.sample_stride)) as crew:
            round_ = Round(crew, day=DAY, round_id=new_owner(0), shape=shape)
            return (await thin(round_, Folder(store).manifest(DAY).table, partial(dispatch, crew)))[0]

    return asyncio.run(work())


@pytest.mark.parametrize("tile_cells", [23, 400, 10**6])
def test_busy_destinations_keep_all_their_minutes_and_others_none(tmp_path, monkeypatch, tile_cells):
    store, (rows, minutes) = built(tmp_path, shape := Shape(tile_cells=tile_cells)), table_of(TAPS)
    hosts = {key.dst for key in minutes if key.dst}
    totals = sorted(sum(one.packets for key, one in minutes.items() if key.dst == host) for host in hosts)
    for least in 1, totals[4], totals[4] + 1, totals[-1], totals[-1] + 1:
        monkeypatch.setattr(thinning, "BUSY_PACKETS", least)
        new = thinned(store, shape)
        assert new.without == ("quiet minutes",)
        assert table_in(new.root, Blobs(store).read) == (rows, busy_only(minutes, least))
        manifest = records.decode_manifest(Blobs(store).read(new.root.ref), new.root.ref)
        table.check(DAY, manifest, Folder(store).receipts(DAY))
        assert manifest.thinned.keys() == (TAPS.keys() if least > 1 else set())


def test_a_task_that_loses_more_than_it_says_is_found_out(tmp_path):
    async def careless(site, task):
        return replace(await perform(site, task), dropped={})

    with pytest.raises(InvariantError):
        thinned(built(tmp_path, Shape()), Shape(), careless)
