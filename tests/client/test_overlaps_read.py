"""Every reader of a day of overlapping files answers as it does for the stream that they were cut from."""

import gzip
import random
import re
from collections import Counter

from hypersum.periods import start_s
from tests.capture import wire
from tests.client.commands import cells_of, run, write
from tests.client.copies import numbers
from tests.support.client.overlaps import slices_of
from tests.support.client.ways import ByBuild, way  # noqa: F401

# ruff: noqa: F811

QUESTIONS = [
    ("query", "--bytes"),
    ("query", "--by-service"),
    ("query", "--tap", "east"),
    ("stats", "--window", 100),
    ("drill", "--by", "src,dport"),
]
PUBLISHED = re.compile(r"(?<=published at )[-\d]+ [:\d]+")  # Each store has its own time in the caveat.


def test_all_readers_agree_on_the_packets_that_count(way, day, tmp_path):
    packets = wire.traffic(1500, start_us=(start_s(day) + 3500) * 10**6, step_us=150_000)
    (whole := ByBuild(tmp_path / "whole")).deliver(write(tmp_path / "whole/east/0.pcap", wire.pcap(packets)))
    # The fourth has holes at both ends and in its middle.
    batches = [(0, 300), (500, 520), (900, 1200)], [(290, 950)], slices_of(random.Random(1), 1500, 5)
    for ranges in batches:
        way.deliver(
            *(write(tmp_path / f"east/{lo}-{hi}.pcap", wire.pcap(packets[lo:hi])) for lo, hi in ranges)
        )
    assert way.cells(day) == wire.cells(packets)
    for command, *words in QUESTIONS:
        found, wanted = (
            PUBLISHED.sub("", run(command, day, *words, "--json", "--store", one.store).out)
            for one in (way, whole)
        )
        assert found == wanted and wanted
    run("packets", day, "--out", tmp_path / "out.pcapng", "--store", way.store)
    assert numbers((tmp_path / "out.pcapng").read_bytes()) == Counter(packet.frame for packet in packets)
    run("rebuild", day, "--store", way.store)
    run("verify", day, "--deep", "--store", way.store)
    if isinstance(way, ByBuild):
        return
    run("archive", day, "--to", tmp_path / "archive", "--store", way.store)
    run("verify", day, "--store", tmp_path / "archive")
    assert cells_of(tmp_path / "archive", day) == wire.cells(packets)


def test_a_file_that_has_been_compressed_since_is_still_read_for_a_brief_overlap(day, tmp_path):
    packets, folder = wire.traffic(30_000, start_us=start_s(day) * 10**6, step_us=10_000), ByBuild(tmp_path)
    folder.deliver(first := write(tmp_path / "east/0.pcap", wire.pcap(packets[:20_000])))
    write(tmp_path / "east/0.pcap.gz", gzip.compress(first.read_bytes()))
    first.unlink()
    run(
        "build",
        write(tmp_path / "east/1.pcap", wire.pcap(packets[19_995:])).parent,
        "--out",
        folder.store,
        "--jobs",
        1,
    )
    assert folder.cells(day) == wire.cells(packets)
