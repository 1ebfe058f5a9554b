"""What an earlier release acknowledged never counts again, and jams nothing, however it reads today."""

import json
import shutil
from pathlib import Path

import pytest

from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from tests.capture import wire
from tests.client.commands import cells_of, json_lines, run, write
from tests.releases.archives import unpack
from tests.releases.spoiled import DAY, NAT64, NEXT_DAY, NODES, SOUND
from tests.releases.stores import make_blank_cluster

REFUSED, PADDED = "a/appended.pcap", "a/padded.pcap"  # Release 0.5.0 dropped the padded one's last packet.
ROUNDED, ZEROS = "a/rounded.pcap", "a/zeros.pcap.gz"


@pytest.fixture
def acks(release, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    unpack(f"{release}-spoiled")
    return json.loads(Path("acks.json").read_text())


@pytest.fixture
def stopped(acks, tmp_path):
    make_blank_cluster(directory := tmp_path / "running", NODES)
    shutil.copytree("cluster", directory, dirs_exist_ok=True)
    yield directory
    local.down(directory)


def check(store, packets):
    """The day has so many packets, and all that reads its captures again agrees."""
    assert cells_of(store, DAY).total() == packets
    run("verify", DAY, "--deep", "--store", store)
    for selection in (), ("--src", NAT64[0]):
        rows = json_lines(run("drill", DAY, "--by", "tap", *selection, "--json", "--store", store))
        assert str(150 if selection else packets) in json.dumps(rows)


def send_again(store, acks):
    """Return the packets that it adds."""
    added = {}
    for name in acks:
        done = run("send", f"captures/{name}", "--json", "--store", store, code=int(name == REFUSED))
        added[name] = sum(ack["new_packets"] for ack in json_lines(done) if "new_packets" in ack)
    return {name: packets for name, packets in added.items() if packets}


@pytest.mark.parametrize("release", ["0.5.0"])
@pytest.mark.parametrize("lost", ["*.leaves-*", "*.carry-*"])
def test_a_cluster_reads_its_captures_as_it_took_them(stopped, acks, lost):
    paths = list(stopped.glob(f"nodes/*/blobs/captures/{lost}"))
    assert paths
    for path in paths:
        path.unlink()
    store, packets = local.up(stopped).client_file, sum(acks.values())
    with Cluster(store) as client:
        assert max(len(receipt.segment.pieces) for receipt in client.receipts(DAY)) > 3
    check(store, packets)
    assert send_again(store, acks) == {PADDED: 1}
    run("rebuild", DAY, "--store", store)
    check(store, packets + 1)
    assert sum(n for key, n in cells_of(store, DAY).items() if key[1:] == NAT64) == acks[SOUND]
    assert NEXT_DAY not in run("status", "--store", store).out


@pytest.mark.parametrize("release", ["0.5.0"])
def test_a_folder_reads_its_captures_as_it_took_them(acks):
    check(Path("build"), packets := sum(acks.values()))
    done = run("build", "captures", "--out", "build", "--skip-refused", code=1)
    assert REFUSED in done.err
    check(Path("build"), packets + 1)


@pytest.mark.parametrize("release", ["0.4.0"])
def test_what_format_1_took_is_not_counted_again(stopped, acks):
    store = local.up(stopped).client_file
    # Today's parser dates the rounded file's last packet in the next day, which has no receipt for it.
    assert send_again(store, acks) == {}
    run("rebuild", DAY, "--store", store)
    run("verify", DAY, "--deep", "--store", store)
    cells = cells_of(store, DAY)
    assert sum(n for key, n in cells.items() if key[0] % 24 == 23) == acks[ROUNDED]
    assert sum(acks.values()) - acks[ZEROS] < cells.total() < sum(acks.values())


@pytest.mark.parametrize("release", ["0.5.0"])
def test_a_tap_can_be_chosen_in_a_day_of_an_earlier_rule(acks):
    exported = run("export", DAY, "--tap", "a", "--format", "csv", "--out", "-", "--store", "build").out
    own = sum(packets for name, packets in acks.items() if name.startswith("a/"))
    assert sum(int(line.rpartition(",")[2]) for line in exported.split()[1:]) == own


@pytest.mark.parametrize("release", ["0.4.0"])
def test_an_untouched_capture_is_sound_in_a_day_that_could_not_be_mended(acks):
    run("build", write(Path("west/a.pcap"), wire.pcap(wire.traffic(10))), "--out", "build")
    assert cells_of(Path("build"), DAY).total() == sum(acks.values()) + 10
    run("verify", DAY, "--deep", "--store", "build")
    Path("captures", ZEROS).write_bytes(Path("captures", SOUND).read_bytes())
    assert ZEROS in run("verify", DAY, "--deep", "--store", "build", code=1).err
