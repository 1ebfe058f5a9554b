"""Bytes and services in a cluster, which adds them after the packets."""

import json

import pytest

import hypersum
from hypersum.client.cluster import Cluster
from hypersum.protocol import api
from tests.client.commands import run, wait_for
from tests.measures.traffic import DAY, START_S, by_service, keyed, sums, traffic, write


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:.*may be incomplete")
def test_readers_wait_for_them_and_they_outlast_the_captures(start_cluster, tmp_path):
    store = start_cluster(keep_captures_s=0, audit_every_s=1, tile_cells=200).directory / "client.toml"
    first, late = traffic(900), traffic(300, seed=1, start_s=START_S + 40000)

    def ask(*words):
        return json.loads(run(*words, "--store", store, "--json").out)

    for count in 300, 900:
        run("send", write(tmp_path / f"tap/{count}.pcap", first[:count]), "--store", store)
    wait_for(lambda: Cluster(store).call(api.GetDay(DAY)).included == 2, "a snapshot")
    assert ask("stats", DAY, "--so-far")["n_bytes"] is None
    assert keyed(ask("query", DAY, "--so-far", "--by-service"), "src", "dst", "service") == by_service(first)

    run("publish", DAY, "--store", store)
    wait_for(lambda: Cluster(store).manifest(DAY).expired == 2, "the captures expire")
    run("send", write(tmp_path / "tap/late.pcap", late), "--store", store)
    Cluster(store).publish(DAY)
    day = hypersum.open(store).day(DAY)
    assert (day.version, day.bytes.sum()) == (2, sum(packet.wire for packet, _ in first + late))
    assert hypersum.open(store).day(DAY, version=1).bytes.sum() == sum(packet.wire for packet, _ in first)

    wait_for(lambda: Cluster(store).manifest(DAY).expired == 3, "the late capture expires")
    assert keyed(ask("drill", DAY, "--by", "src,dst"), "src", "dst") == sums(
        first + late, lambda p, _: p.pair
    )
    assert ask("verify", DAY)["bytes"] == day.bytes.sum()
