"""A flood is described without its victim's other traffic, and a lost table fails no hunt."""

import os
import tracemalloc

import numpy as np
import pytest

from hypersum.analysis.hunt import measures
from hypersum.analysis.hunt.measures import WIDTH, Profile
from hypersum.analysis.reader import measured
from hypersum.analysis.reader.store import open_source
from hypersum.plan.pages import tiles_of
from tests.support.analysis.hunts import DAYS, HOME, named, news
from tests.support.analysis.network import HOUR, UDP, Network, ip, times

SERVER = "10.1.0.4"


def ordinary():
    net = Network()
    for net.day in DAYS[-2:]:
        net.calls(times(0, 24 * HOUR, 9600), np.resize(ip("60.0.0.1", 400, 257), 9600), SERVER, 443)
    return net


def network(ports=(123,), seconds=120):
    net = ordinary()
    sources = np.resize(ip("72.0.0.1", 300, 257), 9000)
    net.packets(times(9 * HOUR, seconds, 9000), sources, SERVER, np.resize(ports, 9000), 40000, proto=UDP)
    return net


@pytest.mark.parametrize("seconds", [120, HOUR])
def test_a_flood_of_one_port_has_only_its_own_sources_and_bytes(seconds, tmp_path):
    (flood,) = news(open_source(network(seconds=seconds).publish(tmp_path)), site=HOME)
    assert "all its packets of hour 9 on udp/123 came from 300 sources" in flood.why
    assert (flood.received_bytes, flood.sent_bytes, flood.services) == (9000 * 60, 0, ["udp/123"])
    assert flood.start == f"{DAYS[-1]}T09:00:00Z"


def test_a_flood_of_two_ports_loses_neither(tmp_path):
    (flood,) = news(open_source(network((123, 123, 53)).publish(tmp_path)), site=HOME)
    assert "all its packets of hour 9 on udp/53 and udp/123 came from 300 sources" in flood.why
    assert (flood.received_bytes, flood.services) == (9000 * 60, ["udp/123", "udp/53"])


def test_nor_does_one_from_a_high_port_lose_the_packets_to_lower_ones(tmp_path):
    net = ordinary()
    ports = 1024 + 7 * np.arange(9000)
    net.packets(times(9 * HOUR, 120, 9000), ip("72.0.0.1", 9000, 257), SERVER, 5060, ports, proto=UDP)
    (flood,) = news(open_source(net.publish(tmp_path)), site=HOME)
    assert "on udp/5060 came from 9,000 sources" in flood.why and flood.received_bytes == 9000 * 60


def test_one_of_many_ports_says_that_it_has_all_the_hours_packets(tmp_path):
    (flood,) = news(open_source(network(range(2000, 2100)).publish(tmp_path)), site=HOME)
    assert "all its packets of hour 9 came from 700 sources" in flood.why and flood.received_bytes > 9000 * 60


@pytest.mark.parametrize("days", [DAYS[-1:], DAYS[-2:-1], DAYS[-2:]], ids=["hunted", "earlier", "both"])
def test_a_day_whose_table_has_lost_a_tile_is_hunted_by_its_links(days, tmp_path):
    source, notes = open_source(store := network().publish(tmp_path)), []
    for day in days:
        for part in measured.table_of(source, source.manifest(day)).tile_lists():
            for ref in (ref for tile in tiles_of(source.part(part)) for ref in tile.refs):
                with (store / "blobs" / ref.blob).open("r+b") as file:
                    os.pwrite(file.fileno(), bytes(ref.size), ref.offset)
    assert ("flood", SERVER) in named(news(source, site=HOME, on_note=notes.append))
    assert sorted(note[:10] for note in notes if "its table can't be read" in note) == sorted(days)


def test_a_kept_profile_holds_no_more_memory_than_its_length():
    empty = Profile.joined([], 1)
    profile = Profile(np.zeros((20_000, WIDTH), np.uint64), empty.cuts, empty.ends)
    profile.compressed()
    tracemalloc.start()
    try:
        kept = profile.compressed()
        held = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, measures.__file__)])
    finally:
        tracemalloc.stop()
    assert len(kept) <= sum(trace.size for trace in held.traces) < len(kept) + 10_000
