"""Windows merge files by time, each in its own order, and no file is taken for one that begins alike."""

from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from hypersum.analysis.reader.receipts import Receipts
from hypersum.analysis.reader.store import open_source
from hypersum.errors import NotFound
from hypersum.periods import start_s
from hypersum.plan.receipt import VOID
from hypersum.plan.stored import pack
from hypersum.tap.appends import Chain
from hypersum.tap.disk.writers import Past
from tests.analysis.stores import frame
from tests.kept.traffic import DAY, HEADER, NEXT_DAY, Packet, merged, pcap
from tests.support.analysis.commands import read
from tests.support.kept.built import built

SIZE = 150


def packets(links, start_s_of_day, count=100, step_s=1e-6):
    """A file's number of links tells it from the others."""
    times_us = (start_s(DAY) * 10**6 + round((start_s_of_day + n * step_s) * 1e6) for n in range(count))
    ends = [(f"10.0.{links}.{n % links}", "10.9.9.9") for n in range(count)]
    return [
        Packet("east", time_us, *own, "253", None, None, 60, frame(*own))
        for time_us, own in zip(times_us, ends, strict=True)
    ]


def links(store, selection=DAY):
    return [row["n_links"] for row in read(store, f"stats {selection} --window {SIZE}")]


def expected(*files):
    stream = merged(files)
    return [len({p.src for p in stream[at : at + SIZE]}) for at in range(0, len(stream) - SIZE + 1, SIZE)]


def test_files_that_begin_within_a_second_go_by_time_and_not_by_name(tmp_path):
    files = {f"cap{n}": packets(n + 1, 3600 + n / 20) for n in range(12)}
    assert links(built(tmp_path, files)) == expected(*files.values())


@pytest.mark.parametrize(("name", "stray_s"), [("4.pcap", 3600), ("1.pcap", 7000)])
def test_a_stray_time_moves_no_packet_out_of_its_file(tmp_path, name, stray_s):
    files = {f"{n}.pcap": packets(n + 1, 3660 + 60 * n) for n in range(6)}
    files[name][50] = packets(5, stray_s)[0]
    stream = [each for own in files.values() for each in own]
    assert links(built(tmp_path, files)) == expected(stream)


def test_a_file_that_grew_is_merged_with_one_of_the_same_time(tmp_path):
    early, late, other = packets(1, 3600), packets(1, 7200, SIZE), packets(2, 5400, 90 + SIZE, 20)
    built(tmp_path, {"z.pcap": early, "a.pcap": other})
    assert (
        links(built(tmp_path, {"z.pcap": early + late}), f"{DAY} --hour 2")
        == [2, 3]
        == expected(late, other[90:])
    )


def test_a_file_that_grew_stays_one_across_an_hour_that_is_not_selected(tmp_path):
    """Its clock steps back, so its parts would change places if they were taken for separate files."""
    own = []
    for number, second in enumerate([7300, 3600, 7200], 1):
        own += packets(number, second, SIZE)
        store = built(tmp_path, {"a.pcap": own})
    assert links(store) == [1, 2, 3]
    assert links(store, f"{DAY} --hour 2") == [1, 3]


@contextmanager
def appended(cluster, folder, files):
    """Send each file in three appends, taking turns."""
    with open_source(cluster.client_file) as client:
        for name in files:
            (folder / name).write_bytes(HEADER)
        chains = {name: Chain(folder / name, Past.GROWING) for name in files}
        for turn in 1, 2, 3:
            for name, own in files.items():
                with (folder / name).open("ab") as file:
                    part = own[len(own) * (turn - 1) // 3 : len(own) * turn // 3]
                    file.write(pcap(part)[len(HEADER) :])
                append = chains[name].cut(closed=turn == 3)
                chains[name].advance(append, client.upload("east", name, append.body, parent=append.parent))
        yield client


TWINS = {f"{n}.pcap": packets(9, 3600, 1) + packets(n, 3601, 599) for n in (1, 2)}


def test_appends_stay_with_their_file(cluster, tmp_path):
    """Two files begin with one packet, and two more before midnight, in the other order than after it."""
    night = {"y.pcap": packets(3, 86_000, 600, 1.9), "x.pcap": packets(4, 86_200, 600, 1)}
    with appended(cluster, tmp_path, TWINS | night) as client:
        for day in DAY, NEXT_DAY:
            client.publish(day)
    assert links(cluster.client_file, f"{DAY}..{NEXT_DAY}") == expected(*(TWINS | night).values())
    after = ([p for p in own if p.hour.startswith(NEXT_DAY)] for own in night.values())
    assert links(cluster.client_file, NEXT_DAY) == expected(*after)


def test_a_compacted_append_is_read_from_its_own_file(start_cluster, tmp_path, monkeypatch):
    def whole(run, number):
        pieces = [piece for receipt in run for piece in receipt.segment.pieces]
        segment = replace(run[-1].segment, parent=None, packed=pack(pieces))
        return [VOID, VOID, replace(run[-1], segment=segment, first=0, compacts_from=number)]

    def name(receipt):
        if not receipt.compacts_from:
            raise NotFound("its shards are gone")
        return receipt.name

    cluster = start_cluster(1)  # Its day must have no other receipts.
    for own in TWINS.items():
        with appended(cluster, tmp_path, dict([own])):
            pass
    with open_source(cluster.client_file) as client:
        client.publish(DAY)
        listed = (receipts := Receipts(client, client.manifest(DAY))).listed
        now = [*whole(listed[:3], 1), *whole(listed[3:], 4)]
        monkeypatch.setattr(client, "receipts", lambda _: now)
        assert [receipts.use_or_compacted(each, name) for each in listed] == ["1.pcap"] * 3 + ["2.pcap"] * 3
        now[3:] = []
        with pytest.raises(NotFound, match="compacted"):
            Receipts(client, client.manifest(DAY)).use_or_compacted(listed[4], name)


@pytest.mark.parametrize("sizes", [(200, 1050), (200, 600, 1050), (200, 700, 1050)], ids=str)
def test_a_file_that_grew_across_midnight_keeps_its_order(tmp_path, sizes):
    own = packets(1, 85_800, 300, 1) + packets(2, 86_100, 300, 1) + packets(3, 86_400, 450, 1)
    for size in sizes:
        store = built(tmp_path, {"a.pcap": own[:size]})
    assert links(store, f"{DAY}..{NEXT_DAY}") == expected(own)


@pytest.mark.parametrize("step_s", [1, -1], ids=["forward", "back"])
def test_appends_of_another_day_do_not_shuffle_a_file(start_cluster, tmp_path, step_s):
    """Only a clock that goes back shows that the appends are joined, and not merged as files would be."""
    parts = [packets(n + 1, 3600 + n * step_s + 86_400 * (n % 2 == 0), SIZE) for n in range(12)]
    (path := tmp_path / "a.pcap").write_bytes(HEADER)
    cluster, chain = start_cluster(1), Chain(path, Past.GROWING)
    with open_source(cluster.client_file) as client:
        for part in parts:
            with path.open("ab") as file:
                file.write(pcap(part)[len(HEADER) :])
            append = chain.cut(closed=False)
            chain.advance(append, client.upload("east", path.name, append.body, parent=append.parent))
        for day in DAY, NEXT_DAY:
            client.publish(day)
    first_day, next_day = [2, 4, 6, 8, 10, 12], [1, 3, 5, 7, 9, 11]
    assert links(cluster.client_file) == first_day
    assert links(cluster.client_file, NEXT_DAY) == next_day
    assert links(cluster.client_file, f"{DAY}..{NEXT_DAY}") == first_day + next_day
