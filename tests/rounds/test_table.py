"""A folder's table has every column of its packets, and is checked against the receipts."""

import pytest
from msgspec.structs import replace

from hypersum.build import build, rebuild
from hypersum.errors import InvariantError
from hypersum.plan import records, table
from hypersum.plan.bands import Shape
from hypersum.plan.manifest import Manifest, Measured, Table
from hypersum.store.blobs import Blobs
from hypersum.store.folder import Folder
from tests.capture import wire
from tests.support.capture.columns import DAY, START_S, traffic
from tests.support.rounds.stored_table import table_in, table_of

TAPS = {"west": traffic(900), "east": traffic(700, 1), "north": traffic(5, 2, START_S + 86399)}


def write(folder, tap, packets, name="a"):
    (path := folder / tap / f"{name}.pcap").parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(wire.pcap(packets))
    return path


def stored(store):
    manifest = Folder(store).manifest(DAY)
    assert manifest.is_whole
    return table_in(manifest.table.root, Blobs(store).read)


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    folder = tmp_path_factory.mktemp("table")
    build([write(folder, tap, packets) for tap, packets in TAPS.items()], folder / "s", jobs=1)
    return folder / "s"


@pytest.mark.parametrize("shape", [Shape(), Shape(tile_cells=61, fan_in=2)])
def test_each_tap_has_its_rows_and_minutes_however_files_and_tiles_are_cut(tmp_path, shape):
    """The second run has a longer copy of a file, and new taps."""
    build([write(tmp_path, "west", TAPS["west"][:400], "early")], tmp_path / "s", jobs=1, shape=shape)
    build(
        [write(tmp_path, tap, packets) for tap, packets in TAPS.items()], tmp_path / "s", jobs=1, shape=shape
    )
    assert stored(tmp_path / "s") == table_of(TAPS)


def test_its_leaves_go_once_it_has_them_and_a_rebuild_reads_the_files(store):
    assert not list(store.rglob("*.table-*")) and list(store.rglob("*.leaves-*"))
    before = Folder(store).manifest(DAY).table
    rebuild(store, DAY)
    assert Folder(store).manifest(DAY).table.root != before.root
    assert stored(store) == table_of(TAPS)


@pytest.mark.parametrize(
    "field", ["packets", "rows_print", "taps_print", "destinations_print", "epoch_hour", "tap"]
)
def test_the_check_refuses_a_table_that_differs_from_a_receipt(store, field):
    root, receipts = (folder := Folder(store)).manifest(DAY).table.root, list(folder.receipts(DAY))
    table.check(DAY, manifest := records.decode_manifest(folder.part(root), root.ref), receipts)
    (hour, *later), other = receipts[0].hours, receipts[1].tap
    if field == "tap":
        wrong = receipts[0].credited_to(other)
    else:
        wrong = replace(receipts[0], hours=(replace(hour, **{field: getattr(hour, field) ^ 1}), *later))
    with pytest.raises(InvariantError):
        table.check(DAY, manifest, [wrong, *receipts[1:]])


@pytest.mark.parametrize(
    ("own", "measured", "lacks"),
    [
        (Table(cutoff=2), None, ()),
        (Table(cutoff=2, without=("minutes",)), None, ("minutes", "quiet minutes")),
        (Table(after=1, cutoff=2), Measured(1), table.NEW_COLUMNS),
        (None, Measured(2), table.NEW_COLUMNS),
        (None, Measured(1), table.OLD_COLUMNS + table.NEW_COLUMNS),
        (Table(cutoff=1), Measured(2), table.OLD_COLUMNS + table.NEW_COLUMNS),
        (None, None, table.OLD_COLUMNS + table.NEW_COLUMNS),
    ],
)
def test_a_day_names_the_columns_that_it_lacks(own, measured, lacks):
    found = table.lacking(Manifest(DAY, 1, 2, 0, {}, (), {}, (), {}, table=own, measured=measured))
    assert tuple(found) == lacks and all(column in why for column, why in found.items())
