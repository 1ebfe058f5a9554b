"""`--mirror` through the commands: every reader agrees, and a change of setting counts nothing again."""

import json
import os
from collections import Counter

import pytest

from hypersum.plan.compaction import RUN_APPENDS
from hypersum.plan.receipt import VOID
from tests.capture import forms
from tests.capture.counting import count
from tests.client.commands import Traffic, cells_of, json_lines, run, wait_for, write
from tests.support.capture.mirrors import ENDS, ip, mirrored, udp
from tests.support.client.live import Capture, Tap


def conversations(day, size, seed=0):
    """Return packets with ports, of which a tenth are large and random, so that a file has several pieces."""
    seconds = sorted(second for second, _ in Traffic(day, 300, seed).packets)
    payloads = (udp(53 + n % 3, os.urandom(n % 50 if n % 10 else 1400)) for n in range(size))
    frames = (ip(17, one, (f"10.{seed}.0.{n % 9}", f"10.9.9.{n % 4}")) for n, one in enumerate(payloads))
    return [(seconds[n * 300 // size], forms.ethernet(frame)) for n, frame in enumerate(frames)]


def answers(store, day):
    questions = ["top", "--by", "link-bytes"], ["query", "--by-service"], ["drill", "--by", "src,dst,dport"]
    return cells_of(store, day), [run(one[0], day, *one[1:], "--store", store).out for one in questions]


@pytest.mark.parametrize("site", ["folder", "cluster"])
def test_every_reader_sees_the_mirrored_link(site, cluster, day, tmp_path):
    files = {
        "large": conversations(day, 60_000),
        "a": conversations(day, 9, 1),
        "b": conversations(day, 9, 2),
    }
    for (name, packets), kind in zip(files.items(), ("vxlan", "erspan-ii", "geneve"), strict=True):
        write(tmp_path / f"direct/cloud/{name}.pcap", forms.pcap(packets))
        write(tmp_path / f"cloud/{name}.pcap", forms.pcap(mirrored(packets, kind)))
    run("build", tmp_path / "direct", "--out", tmp_path / "truth")
    if site == "folder":
        done = run("build", tmp_path / "cloud", "--mirror", "--out", store := tmp_path / "store")
    else:
        run("tap", "add", "cloud", "--mirror", "--store", store := cluster.client_file)
        done = run("send", tmp_path / "cloud", "--store", store)
        run("publish", day, "--store", store)
    assert "tunnel" not in done.err
    truth = answers(tmp_path / "truth", day)
    for _ in range(2):
        wait_for(
            lambda: not run("top", day, "--by", "link-bytes", "--store", store, code=None).returncode, "bytes"
        )
        assert answers(store, day) == truth
        run("rebuild", day, "--store", store)
    run("packets", day, "--src", "10.1.0.3", "--out", out := tmp_path / "out.pcapng", "--store", store)
    assert (
        out.read_bytes().count(mirrored(files["a"], "erspan-ii")[3][1])
        == 1
        == count(out.read_bytes()).census.end
    )
    run("verify", day, "--deep", "--store", store)


def test_a_folder_keeps_what_it_has_counted_and_remembers_the_setting(day, tmp_path):
    packets, store = conversations(day, 400), tmp_path / "store"
    write(path := tmp_path / "cloud/a.pcap", forms.pcap(mirrored(packets[:150])))
    assert "--mirror" in run("build", path, "--out", store).err
    assert f"delete {day}" in run("build", path, "--mirror", "--out", store).err
    write(path, forms.pcap(mirrored(packets)))
    run("build", path, "--out", store)
    mixed = count(forms.pcap(mirrored(packets[:150]) + packets[150:])).cells
    assert cells_of(store, day) == mixed
    run("rebuild", day, "--store", store)
    assert cells_of(store, day) == mixed and "only 250 of its 400" in run("taps", day, "--store", store).err
    write(tmp_path / "cloud/slice.pcap", forms.pcap(mirrored(packets[20:140])))
    assert "it is a copy" in run("build", tmp_path / "cloud/slice.pcap", "--out", store).err
    run("delete", day, "--yes", "--store", store)
    run("build", path, "--out", store)
    assert cells_of(store, day) == count(forms.pcap(packets)).cells


def test_a_change_in_mid_file_holds_from_the_next_append_through_compaction_and_rebuild(
    cluster, day, tmp_path
):
    tap, store = Tap(tmp_path / "live", cluster, day), cluster.client_file
    capture = Capture(tap.noon_s, 120 + 2 * RUN_APPENDS + 10)
    capture.packets = mirrored(capture.packets)
    tap.follow(capture, [110, 120])
    run("tap", "add", "live", "--mirror", "--store", store)
    for size in range(122, len(capture.packets) + 1, 2):
        tap.grow(capture.data(size))
        tap.wait()
    tap.close()
    tap.wait()
    tap.watcher.close()
    truth = capture.cells() - capture.cells(120) + Counter({(tap.noon_s // 3600, *ENDS): 120})

    def compacted():
        return [one for one in tap.link.receipts(day) if one is not VOID and one.compacts_from]

    wait_for(lambda: any(one.segment.mirror for one in compacted()), "a compaction")
    assert tap.cells() == truth
    [ack] = json_lines(run("send", tap.folder, "--json", "--store", store))
    run("rebuild", day, "--store", store)
    assert ack["new_packets"] == 0 and cells_of(store, day) == truth
    listed = json.loads(run("tap", "list", "--json", "--store", store).out)
    assert {one["name"]: one["mirror"] for one in listed}["live"]


def test_a_file_of_the_other_setting_stands_in_for_no_lost_one(start_cluster, day, tmp_path):
    cluster, packets = start_cluster(1), conversations(day, 200)
    path, store = write(tmp_path / "cloud/a.pcap", forms.pcap(mirrored(packets))), cluster.client_file
    run("send", path, "--store", store)
    run("tap", "add", "cloud", "--mirror", "--store", store)
    assert "other setting" in run("send", path, "--store", store).err
    for blob in cluster.directory.glob("nodes/*/**/captures/**/*.*"):
        blob.unlink()
    assert "--no-mirror" in run("send", path, "--remove-sent", "--store", store, code=1).err and path.exists()
    run("tap", "add", "cloud", "--no-mirror", "--store", store)
    run("send", path, "--store", store)
    run("publish", day, "--store", store)
    assert cells_of(store, day) == count(path.read_bytes()).cells
