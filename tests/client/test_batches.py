"""Appends that share one blob on real nodes are each read as they were sent, by every kind of reader."""

import random
from collections import Counter
from contextlib import ExitStack
from unittest.mock import patch

import pytest

from hypersum.protocol import api
from hypersum.tap.confirming import Confirming
from tests.client.commands import cells_of, json_lines, run
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.threads import Threads


def test_each_append_of_a_batch_is_evidence_and_can_be_counted_again(cluster, tmp_path, day):
    with Threads(cluster, tmp_path, day, 3) as threads:
        sent = [*threads.send(200), *threads.send(400), *threads.send(600)]
        link, store = threads.link, cluster.client_file
        link.publish(day)
        receipts = link.receipts(day)
        assert Counter(Counter(one.segment.owner for one in receipts).values()) == {1: 3, 3: 2}
        assert sorted(link.capture(receipt).read() for receipt in receipts) == sorted(sent)
        assert cells_of(store, day) == threads.cells(600)
        link.rebuild(day)
        assert cells_of(store, day) == threads.cells(600)
    [report] = json_lines(run("verify", day, "--deep", "--json", "--store", store))
    assert (report["ok"], report["recounted"]) == (True, 9)
    run("packets", day, "--src", "10.0.0.0/8", "--out", tmp_path / "x.pcapng", "--store", store)
    run("build", tmp_path / "x.pcapng", "--out", tmp_path / "folder")
    wanted = {key: packets for key, packets in threads.cells(600).items() if key[1].startswith("10.")}
    assert cells_of(tmp_path / "folder", day) == wanted


@pytest.mark.parametrize("is_deleted", [False, True])
def test_files_that_are_closed_together_are_confirmed_together(tap, is_deleted):  # noqa: F811
    captures = [Capture(tap.noon_s + 100 * at, seed=at) for at in range(3)]
    with patch.object(Confirming, "is_held", autospec=True, side_effect=Confirming.is_held) as alone:
        with ExitStack() as stack:
            files = [stack.enter_context((tap.folder / f"{at}.pcap").open("wb", 0)) for at in range(3)]
            for count in 200, 600:
                for file, capture in zip(files, captures, strict=True):
                    file.write(capture.data(count)[file.tell() :])
                tap.wait()
        confirm = Confirming.held_together

        def delete_first(confirming, parents):
            if parents and is_deleted and not alone.called:
                tap.link.publish(tap.day)
                tap.link.call(api.Delete(tap.day))
            return confirm(confirming, parents)

        with patch.object(Confirming, "held_together", delete_first):
            tap.wait(100, steps=12)
    assert alone.call_count == 3 * is_deleted
    assert tap.cells() == sum((capture.cells() for capture in captures), Counter())


def test_appends_of_two_megabytes_share_one_bundle(tap):  # noqa: F811
    """A thread of a large site has so much after a wait of 15 s. Sent alone, they would prolong the next."""
    captures, noise = [Capture(tap.noon_s + 100 * at, seed=at) for at in range(3)], random.Random(0).randbytes
    with ExitStack() as stack:
        files = [stack.enter_context((tap.folder / f"{at}.pcap").open("wb", 0)) for at in range(3)]
        for capture in captures:
            capture.packets[200:] = [(second, frame + noise(5000)) for second, frame in capture.packets[200:]]
        bundles = stack.enter_context(patch.object(tap.link, "upload_appends", wraps=tap.link.upload_appends))
        for count in 200, 600:
            for file, capture in zip(files, captures, strict=True):
                file.write(capture.data(count)[file.tell() :])
            tap.wait()
        assert [len(one.data) // 10**6 for one in bundles.call_args.args[1]] == [2, 2, 2]
        assert tap.cells() == sum((capture.cells() for capture in captures), Counter())
