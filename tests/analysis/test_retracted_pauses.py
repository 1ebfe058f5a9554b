"""A recorder's pause file has no packets, and is retracted like any other."""

import json

import pytest

import hypersum
from hypersum.deploy.pauses import Moment, write_pause
from hypersum.periods import start_s
from tests.client.commands import Traffic, run

DAY = "2026-12-01"
NOON = start_s(DAY) + 12 * 3600


@pytest.mark.parametrize("where", ["folder", "cluster"])
def test_it_goes_by_its_name_or_with_its_tap_and_stays_out_until_that_is_undone(
    start_cluster, tmp_path, where
):
    store = tmp_path / "store" if where == "folder" else start_cluster(1).client_file

    def add(tap, *names):
        paths = [tmp_path / name for name in names]
        if where == "folder":
            return run("build", *paths, "--tap", tap, "--out", store)
        run("send", *paths, "--tap", tap, "--store", store)
        return run("publish", DAY, "--store", store)

    def told():
        caveats = json.loads(run("manifest", DAY, "--json", "--store", store).out)["caveats"]
        return {tap: sum(counts) for one in caveats for tap, counts in one.get("dropped", {}).items()}

    for seed, name in enumerate(["east.pcap", "west.pcap"]):
        (tmp_path / name).write_bytes(Traffic(DAY, 300, seed).pcap())
    for packets in 80, 7:
        write_pause(
            tmp_path / f"{packets}.pcapng", Moment(NOON + packets, 0), Moment(NOON + packets + 1, packets)
        )
    add("east", "east.pcap", "80.pcapng", "7.pcapng")
    add("west", "west.pcap")
    assert told() == {"east": 87}
    [done] = hypersum.open(store).retract(DAY, file="80.pcapng")
    assert [(one.name, one.packets) for one in done.files] == [("80.pcapng", 0)]
    add("east", "80.pcapng")
    assert told() == {"east": 7}
    run("retract", DAY, "--file", "80.pcapng", "--undo", "--store", store)
    add("east", "80.pcapng")
    assert told() == {"east": 87}
    if where == "cluster":
        run("delete", DAY, "--captures", "--store", store)
    assert "3 files with 300 packets" in run("retract", DAY, "--tap", "east", "--store", store).out
    assert not told()
    run("verify", DAY, "--store", store)
