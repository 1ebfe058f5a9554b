"""What a node keeps only for a while counts against its quota too."""

import gzip
import json
import random
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from hypersum.errors import DiskFull, Refused
from hypersum.periods import start_s
from hypersum.protocol import api
from hypersum.tap.sender import Sender
from tests.client.commands import COMMAND, wait_for
from tests.cluster.plain import reply_to, request
from tests.faults.captures import FILE_HEADER, record
from tests.ops.days import connect, wait_for_all_copies

DAY, QUOTA = "2027-01-04", 2**26


def bytes_in(folder):
    size = 0
    for path in *folder.glob("blobs/*/*"), *folder.glob("drafts/*"):
        with suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


def test_stalled_downloads_keep_within_the_quota_and_give_way(start_cluster):
    cluster, rng = start_cluster(6, disk_bytes=QUOTA), random.Random(0)
    pair, second = ("10.0.0.1", "10.1.0.1"), start_s(DAY) + 600
    data = FILE_HEADER + b"".join(record(second, n, pair, rng.randbytes(1400)) for n in range(30_000))
    with connect(cluster) as client:
        client.upload("tap", "large", data)
    stored = json.loads(reply_to(cluster, "POST", "/v1/list-receipts", json.dumps({"day": DAY}))[1])[0][
        "stored"
    ]
    folders = [Path(node.dir) for node in cluster.nodes]
    asked = next(n for n, folder in enumerate(folders) if not any(folder.glob("blobs/*/*.stripe-0-0-*")))

    def download():
        with request(cluster, "POST", "/v1/captures", json.dumps(stored), asked) as link, suppress(Exception):
            return link.getresponse().read() == data

    with ExitStack() as stalled:
        for _ in range(12):
            link = stalled.enter_context(request(cluster, "POST", "/v1/captures", json.dumps(stored), asked))
            assert link.getresponse().status in (200, 507)
            assert bytes_in(folders[asked]) <= QUOTA
        wait_for(download, "a reader that reads gets the whole file")


def capture(day, megabytes):
    pair, second, payload = ("10.0.0.1", "10.1.0.1"), start_s(day) + 600, bytes(950)
    return FILE_HEADER + b"".join(record(second, n, pair, payload) for n in range(1000 * megabytes))


@pytest.mark.slow
def test_a_tap_gets_room_for_a_new_file_with_large_pieces_and_none_for_a_duplicate(start_cluster):
    days = {"2026-03-01": 11, "2026-03-02": 11, "2026-03-03": 26}
    with connect(start_cluster(3, disk_bytes=QUOTA, audit_every_s=1)) as client:

        def kept():
            return [day for day in days if client.call(api.ListReceipts(day))[0].stored]

        def give_up_unless_room_is_made(error):
            if "no room is made" in str(error):
                raise error

        for day, megabytes in days.items():
            client.upload("tap", day, data := capture(day, megabytes))
            client.publish(day)
        wait_for_all_copies(client)
        with pytest.raises(DiskFull, match="all its packets already"):
            client.upload("tap", "again", data, on_retry=give_up_unless_room_is_made)
        assert kept() == [*days]
        assert client.upload("tap", "new", capture(DAY, 26)).new_packets == 26_000
        assert kept() == ["2026-03-03"]


@pytest.mark.slow
def test_a_file_that_overlaps_another_gets_room_only_if_a_reading_finds_it_sound(start_cluster):
    def packets(day, net, count, every_s):
        second, pair = start_s(day) + 600, (f"10.{net}.0.1", "10.1.0.1")
        return [record(second + int(n * every_s), n, pair, bytes(950)) for n in range(count)]

    days = "2026-03-01", "2026-03-02"
    with connect(start_cluster(3, disk_bytes=QUOTA, audit_every_s=1)) as client:

        def kept():
            return [day for day in days if client.call(api.ListReceipts(day))[0].stored]

        for day in days:
            client.upload("tap", day, FILE_HEADER + b"".join(packets(day, 1, 24_000, 3)))
            client.publish(day)
        wait_for_all_copies(client)
        # So few packets that only a reading shows them to be others.
        late = [
            record(start_s(days[0]) + 601 + n, n, ("10.2.0.1", "10.1.0.1"), bytes(2**18 - 34))
            for n in range(99)
        ]
        with pytest.raises(Refused, match="every packet of"):
            client.upload("tap", "merge", FILE_HEADER + b"".join(late[:8] + packets(days[0], 1, 24_000, 3)))
        assert kept() == [*days]
        assert client.upload("tap", "late", FILE_HEADER + b"".join(late)).new_packets == 99
        assert kept() == [days[0]]


@pytest.mark.slow
def test_a_file_for_which_no_room_is_made_holds_up_no_other_and_is_not_sent_again(start_cluster, tmp_path):
    (large := tmp_path / "large.pcap").write_bytes(capture(DAY, 12))
    (small := tmp_path / "small.pcap").write_bytes(capture("2027-01-03", 1))
    with connect(start_cluster(1, disk_bytes=2**23)) as client:
        sent = []
        sender = Sender(client, "tap", jobs=1, on_bytes=sent.append, skips_unfit=True)
        [refused] = sender.upload([large])
        assert isinstance(refused.result, DiskFull) and "no room is made" in str(refused.result)
        sent.clear()
        results = {outcome.path: outcome.result for outcome in sender.upload([large, small])}
        assert isinstance(results[large], DiskFull) and results[small].new_packets == 1000
        assert sum(sent) == small.stat().st_size


@pytest.mark.slow
def test_a_watcher_goes_on_after_a_file_for_which_no_room_is_made(start_cluster, tmp_path):
    cluster = start_cluster(1, disk_bytes=2**23)
    (spool := tmp_path / "tap").mkdir()

    def add(name, data):
        (tmp_path / name).write_bytes(data)
        (tmp_path / name).rename(spool / name)

    add("1.pcap.gz", gzip.compress(capture(DAY, 12), 0))
    words = *COMMAND, "send", "--watch", spool, "--store", cluster.client_file
    with connect(cluster) as client, subprocess.Popen(words) as watcher:
        try:
            wait_for(lambda: client.call(api.GetStatus()).upkeep.unfit_files, "the refusal")
            add("2.pcap.gz", gzip.compress(capture("2027-01-03", 1)))
            wait_for(lambda: client.call(api.GetStatus()).days, "the next file")
        finally:
            watcher.kill()
