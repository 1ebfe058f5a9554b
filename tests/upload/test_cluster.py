"""Files sent in pieces to real nodes, by honest senders and by others."""

import gzip
import lzma
import os
import signal
import threading
from contextlib import contextmanager, nullcontext, suppress
from itertools import combinations
from pathlib import Path
from unittest.mock import MagicMock

import pytest
import zstandard
from msgspec.structs import replace

from hypersum.client.cluster import Cluster
from hypersum.client.upload import driver, machine, parity_choice, resuming, turns
from hypersum.client.upload.driver import Upload
from hypersum.client.upload.machine import Spreading
from hypersum.client.upload.parity_choice import Delegation
from hypersum.errors import Busy, Corrupt, HypersumError, NotFound, Refused, Unavailable
from hypersum.protocol import api, cutting
from hypersum.protocol.uploads import DropUpload
from tests.capture import forms
from tests.client.commands import Traffic, cells_of, wait_for
from tests.cluster.plain import reply_to
from tests.support.upload.captures import PACKETS, capture, files, published, saved

pytestmark = pytest.mark.usefixtures("small_pieces")
FORMS = {
    "plain": bytes,
    "gzip": gzip.compress,
    "zstd": zstandard.compress,
    "zstd frames": lambda data: forms.members(zstandard.compress, data, 100_001),
    "xz": lambda data: lzma.compress(data, preset=0),
}


@contextmanager
def hidden(paths):
    for path in paths:
        path.rename(path.with_name(path.name + "~"))
    yield
    for path in paths:
        path.with_name(path.name + "~").replace(path)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("as_stream", [False, True])
def test_a_file_is_counted_exactly_and_kept_as_it_was(nine, client, day, tmp_path, form, as_stream):
    plain, cells = capture(day)
    data = FORMS[form](plain)
    ack = client.upload(
        "tap", "name", (lambda: [data[:7], b"", data[7:]]) if as_stream else saved(tmp_path, data)
    )
    assert (ack.packets, ack.new_packets, ack.cut_short) == (PACKETS, PACKETS, False)
    assert published(nine, client, day) == cells
    (receipt,) = client.receipts(day)
    stripes = receipt.stored.stripes
    assert {len(stripe.holders) for stripe in stripes} == {6}
    assert len(receipt.segment.pieces) == (1 if form == "xz" else 4 * len(stripes))
    assert client.capture(receipt).read() == data
    assert client.upload("other", "name", plain).duplicate


def test_any_two_shards_of_a_stripe_can_be_lost(nine, client, day):
    data = zstandard.compress(capture(day, 40_000)[0])
    client.upload("tap", "name", data)
    (receipt,) = client.receipts(day)
    stripe = receipt.stored.stripes[-1]

    def without(*indexes):
        return hidden([path for index in indexes for path in files(nine, stripe.shard(index))])

    for pair in combinations(range(6), 2):
        with without(*pair):
            assert client.capture(receipt).read() == data
    with without(0, 1, 5), pytest.raises(NotFound, match="too few shards"):
        client.capture(receipt).read()


def test_a_rebuild_needs_no_carry_nor_leaf_and_no_one_shard(nine, client, day):
    plain, cells = capture(day)
    client.upload("tap", "name", zstandard.compress(plain))
    segment = client.receipts(day)[0].segment
    for pattern in "carry-[1-6]", "leaves-*", "stripe-4-1-*":
        paths = files(nine, f"captures/{segment.upload}.{pattern}")
        assert paths
        for path in paths:
            path.unlink()
    assert published(nine, client, day) == cells
    assert client.rebuild(day, 120).version == 2 and cells_of(nine.client_file, day) == cells


def test_neighbours_count_a_stuck_nodes_pieces_from_parity(start_cluster, day):
    nine, (plain, cells) = start_cluster(9), capture(day)
    client = Cluster(nine.client_file)
    client.upload("tap", "name", zstandard.compress(plain))
    client.publish(day, 120)
    paths = files(nine, client.receipts(day)[0].stored.stripes[0].shard(1))
    assert paths
    with hidden(paths):  # A spare has it too, if its node was late.
        for path in paths:
            os.mkfifo(path)  # Opening it blocks, as on a disk that hangs.
        try:
            assert client.rebuild(day, 120).version == 2
        finally:
            for path in paths:
                os.close(os.open(path, os.O_RDWR))
    assert cells_of(nine.client_file, day) == cells


@pytest.mark.parametrize("form", ["plain", "gzip", "xz"])
def test_damage_in_a_late_piece_refuses_the_whole_file(client, day, form):
    plain = bytearray(capture(day)[0])
    plain[24 + 36 * (PACKETS - 100) + 11] = 0x7F  # A record of 2 GB.
    with pytest.raises(Refused, match=f"offset {24 + 36 * (PACKETS - 100)}:"):
        client.upload("late damage", "name", FORMS[form](plain))
    assert client.receipts(day) == []


@pytest.mark.parametrize("ends_well", [False, True])
def test_an_upload_holds_up_the_sign_off_of_its_own_day_only(client, ends_well):
    tap, day, day_before = f"signing {ends_well}", f"2020-0{1 + ends_well}-02", f"2020-0{1 + ends_well}-01"
    plain = capture(day)[0]

    def chunks():
        yield plain[:-1]
        client.call(api.SignOff(tap, day_before), busy_s=60)
        with pytest.raises(Busy, match="still under way"):
            client.call(api.SignOff(tap, day), final_errors=(Busy,))
        yield plain[-1:] if ends_well else 1 / 0

    with nullcontext() if ends_well else pytest.raises(ZeroDivisionError):
        client.upload(tap, "name", chunks)
    client.call(api.SignOff(tap, day), busy_s=60)
    assert len(client.receipts(day)) == ends_well


def test_a_sign_off_waits_for_no_lease_that_its_own_sender_has_left(client, monkeypatch):
    def chunks():
        yield capture("2020-03-02")[0][:-1]
        raise ZeroDivisionError

    monkeypatch.setattr(Upload, "_drop", lambda *_: None)  # As if that call were lost.
    with pytest.raises(ZeroDivisionError):
        client.upload("leaving", "name", chunks)
    client.sign_off(api.SignOff("leaving", "2020-03-02"), timeout_s=0)  # It would raise Busy.
    assert client.call(api.GetDay("2020-03-02")).signed_off == ("leaving",)


def test_small_files_take_one_request_each_until_their_node_fails(start_cluster, day, monkeypatch, stalled_s):
    cluster, traffic, requests, run = start_cluster(6), Traffic(day, 120), [], driver.Exchange.run
    monkeypatch.setattr(driver, "USUAL_S", 1000)
    monkeypatch.setattr(driver.Exchange, "run", lambda *given: requests.append(given) or run(*given))
    with Cluster(cluster.client_file) as client:
        client.upload("tap", "first", forms.pcap(traffic.packets[:40]))
        requests.clear()
        assert client.upload("tap", "second", forms.pcap(traffic.packets[40:80])).new_packets == 40
        with pytest.raises(Refused, match="damaged"):
            client.upload("tap", "damaged", traffic.corrupt())
        assert len(requests) == 2 or stalled_s()
        monkeypatch.setattr(driver.random, "choice", min)
        address = min(one.endpoint for one in client._usual["tap"].targets).partition("@")[2]
        os.kill(next(node.pid for node in cluster.nodes if node.address == address), signal.SIGKILL)
        assert client.upload("tap", "third", forms.pcap(traffic.packets[80:])).new_packets == 40
        assert published(cluster, client, day) == traffic.cells()


def test_only_a_senders_first_lease_needs_a_node_of_its_client_file(client, day, stalled_s):
    plain = capture(day)[0]
    client.upload("tap", "start", plain[: 24 + 36 * 10_000])
    addresses, client._addresses = client._addresses, MagicMock()
    # After a stall it rightly doubts the nodes of its last lease.
    client._addresses.__iter__ = lambda _: iter(addresses if stalled_s() else ())
    assert client.upload("tap", "whole", plain).new_packets == PACKETS - 10_000


def test_a_node_spreads_a_whole_file_that_it_is_given(nine, client, day):
    plain, cells = capture(day, 600_000)
    reserved = [node.address for node in nine.nodes].index(client.call(api.Reserve()))
    assert reply_to(nine, "PUT", "/v1/captures/tap/name", plain, reserved)[0] == 200
    assert len(client.receipts(day)[0].segment.pieces) == 4
    assert published(nine, client, day) == cells


@pytest.fixture
def own_parity(monkeypatch):
    """The sender makes every shard itself."""
    monkeypatch.setattr(Delegation, "is_worthwhile", lambda *_: False)


@pytest.mark.parametrize(
    ("packets", "index", "cause"), [(PACKETS, 4, "parity"), (PACKETS, 5, "parity"), (50, 2, "copies")]
)
def test_false_redundancy_is_never_acknowledged(client, day, monkeypatch, own_parity, packets, index, cause):
    def falsified(source, offset, sizes, at, chunk_bytes=2**18, honest=driver.shard_chunks):
        data = bytearray().join(map(bytes, honest(source, offset, sizes, at)))
        data[-1] ^= at == index and not offset
        return [data]

    monkeypatch.setattr(driver, "shard_chunks", falsified)
    with pytest.raises(Corrupt, match=cause):
        client.upload("tap", "name", capture(day, packets)[0])
    assert client.receipts(day) == []


LIES = {
    "no last stripe": lambda end: replace(end, stripes=end.stripes[:-1], counts=end.counts[:-4]),
    "no first stripe": lambda end: replace(end, stripes=end.stripes[1:], counts=end.counts[4:]),
    "a count twice": lambda end: replace(end, counts=(end.counts[0], *end.counts[:-1])),
    "a count too few": lambda end: replace(end, counts=end.counts[:-1]),
    "no parity": lambda end: replace(end, stripes=(end.stripes[0][:4], *end.stripes[1:])),
    "a forged count": lambda end: replace(end, counts=(end.counts[0][:-1] + b"?!", *end.counts[1:])),
    "a shard for a count": lambda end: replace(end, counts=(end.stripes[0][0][1], *end.counts[1:])),
    "nothing": lambda end: replace(end, stripes=(), counts=()),
}


@pytest.mark.parametrize("lie", LIES)
def test_a_false_account_of_an_upload_is_never_acknowledged(client, day, monkeypatch, lie):
    def ending(self, honest=Spreading._ending):
        return replace(ask := honest(self), call=LIES[lie](ask.call))

    monkeypatch.setattr(Spreading, "_ending", ending)
    with pytest.raises(HypersumError, match=r"send the file again|no node gave"):
        client.upload("tap", "name", capture(day, 20_000)[0])
    assert client.receipts(day) == []


def test_no_node_can_be_given_other_bytes_under_an_acknowledged_shards_name(nine, client, day, monkeypatch):
    puts, on_reply = [], Spreading.on_reply
    monkeypatch.setattr(
        Spreading, "on_reply", lambda self, job, *rest: (puts.append(job), on_reply(self, job, *rest))
    )
    client.upload("tap", "name", data := capture(day, 50)[0])
    head = next(job.head for job in puts if isinstance(job, machine.Put))
    for member in client.call(api.GetRoster()).members:
        exchange = driver.Exchange(client._transport, member.endpoint, 60)
        exchange.run("PUT", replace(head, node=member.id).path("/v1"), len(data), [data[::-1]])
    [receipt] = client.receipts(day)
    copies = files(nine, receipt.stored.stripes[0].shard(0))
    assert [path.read_bytes()[: len(data)] for path in copies] == [data] * 3
    assert client.capture(receipt).read() == data


@pytest.mark.parametrize("lapsed", [False, True])
def test_a_stopped_sender_resumes_at_a_piece_while_it_has_its_lease(
    nine, client, day, tmp_path, monkeypatch, lapsed
):
    plain, cells = capture(day)
    path, stored, on_reply = saved(tmp_path, plain), [], Spreading.on_reply

    def stop_midway(self, job, *rest):
        if isinstance(job, machine.Put):
            stored.append((job.head.first_piece, job.head.index))
            if len(stored) == 30:
                if lapsed:
                    client.call(DropUpload(self.progress.ticket))
                raise KeyboardInterrupt
        on_reply(self, job, *rest)

    monkeypatch.setattr(resuming, "SAVE_S", 0)
    monkeypatch.setattr(Spreading, "on_reply", stop_midway)
    with pytest.raises(KeyboardInterrupt):
        client.upload("tap", "name", path)
    assert client.upload("tap", "name", path).new_packets == PACKETS
    assert ({(0, 0), (0, 1)} <= set(stored[30:])) == lapsed
    assert published(nine, client, day) == cells and not list(tmp_path.glob("cache/*/*/*"))


@pytest.mark.parametrize("victims", ["a holder", "a zone", "the coordinator"])
@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_an_upload_outlasts_a_loss(start_cluster, day, tmp_path, victims, how):
    cluster, (plain, cells) = start_cluster(9), capture(day)
    members = cluster.status.roster.members
    lost = {
        "a holder": [members[-1].id],
        "a zone": [member.id for member in members if member.zone == members[-1].zone],
        "the coordinator": [cluster.status.coordinator],
    }[victims]
    pids = [node.pid for node in cluster.nodes if node.id in lost]

    def strike(sent):
        while sent > len(plain) / 2 and pids:
            os.kill(pids.pop(), how)

    with Cluster(cluster.client_file) as client:
        assert client.upload("tap", "name", saved(tmp_path, plain), on_sent=strike).new_packets == PACKETS
        assert not pids and published(cluster, client, day) == cells
        assert client.capture(client.receipts(day)[0]).read() == plain


@pytest.mark.parametrize("also_away", [0, 1])
def test_with_a_zone_away_a_file_outlasts_another_zone_or_any_two_machines(start_cluster, day, also_away):
    """Six nodes keep stripes with two second copies, and five keep three copies."""
    cluster, (plain, _) = start_cluster(9), capture(day)
    zones = {member.id: member.zone for member in cluster.status.roster.members}
    workers = [member.id for member in cluster.status.roster.members if not member.control]
    away = {node for node in zones if zones[node] == "c"}
    away |= {*[node for node in workers if node not in away][:also_away]}
    for node in cluster.nodes:
        if node.id in away:
            os.kill(node.pid, signal.SIGKILL)
    live = {node.id: Path(node.dir, "blobs") for node in cluster.nodes if node.id not in away}
    losses = [*combinations(live, 2), *([node for node in live if zones[node] == zone] for zone in "ab")]
    with Cluster(cluster.client_file) as client:
        wait_for(lambda: client.call(api.GetRoster()).down == away, "the zone's being missed")
        client.upload("tap", "name", plain)
        (receipt,) = client.receipts(day)
        for stripe in receipt.stored.stripes:
            blobs = set(map(stripe.shard, range(len(stripe.holders))))
            held = [(node, blob) for node in live for blob in blobs if (live[node] / blob).exists()]
            assert (len(stripe.sizes), len(held)) == ((1, 3) if also_away else (4, 8))
            for lost in losses:
                assert len({blob for node, blob in held if node not in lost}) >= len(stripe.sizes)
        for zone in "ab":
            pattern = f"captures/{receipt.segment.upload}.*"
            with hidden([path for node in live if zones[node] == zone for path in live[node].glob(pattern)]):
                assert client.capture(receipt).read() == plain


def test_the_timeout_ends_an_upload_that_cannot_be_made_safe(start_cluster, day):
    cluster = start_cluster(3)
    os.kill(next(n.pid for n in cluster.nodes if n.id != cluster.status.coordinator), signal.SIGKILL)
    with Cluster(cluster.client_file, patience_s=2) as client, pytest.raises(Unavailable):
        client.upload("tap", "name", capture(day, 50)[0], timeout_s=3)


def test_parity_that_a_node_has_made_gives_lost_pieces_back(nine, client, day, tmp_path, monkeypatch):
    monkeypatch.setattr(cutting, "PIECE_BYTES", 2**18)
    monkeypatch.setattr(parity_choice, "NODE_DELAY_S", -1)
    monkeypatch.setattr(parity_choice, "IDLE_SHARE", -1)
    data, own, honest = capture(day)[0], set(), driver.shard_chunks
    monkeypatch.setattr(driver, "shard_chunks", lambda *given: own.add(given[1::2]) or honest(*given))
    client.upload("tap", "name", saved(tmp_path, data))
    assert {index for offset, index in own if not offset} == {0, 1, 2, 3}
    (receipt,) = client.receipts(day)
    stripe = receipt.stored.stripes[0]
    with hidden(files(nine, stripe.shard(0)) + files(nine, stripe.shard(3))):
        assert client.capture(receipt).read() == data


@pytest.mark.parametrize("cores", [1, pytest.param(2, marks=pytest.mark.slow)])
def test_a_node_writes_parity_before_any_of_the_pieces_has_ended(
    nine, start_cluster, day, tmp_path, monkeypatch, cores
):
    with monkeypatch.context() as patch:
        patch.setattr(os, "sched_getaffinity", lambda _: range(9 * cores))
        cluster = nine if cores == 1 else start_cluster(9)
    monkeypatch.setattr(cutting, "PIECE_BYTES", 2**22)
    monkeypatch.setattr(Delegation, "is_worthwhile", lambda _, run, *__: run.may_delegate)
    monkeypatch.setattr(Delegation, "may_race", lambda *_: False)
    monkeypatch.setattr(turns, "PATIENCE_S", 0)
    data, own, honest = capture(day, 300_000)[0], set(), driver.shard_chunks
    all_six_grow = threading.Event()

    def look():
        drafts = (path for node in cluster.nodes for path in Path(node.dir, "drafts").iterdir())
        with suppress(FileNotFoundError):
            if sum(path.stat().st_size >= 2**20 for path in drafts) == 6:
                all_six_grow.set()
        return all_six_grow.is_set()

    def held_back(source, offset, sizes, index, _):
        own.add(index)
        *most, last = map(bytes, honest(source, offset, sizes, index))
        yield from most
        wait_for(look, "parity on two disks")
        yield last

    monkeypatch.setattr(driver, "shard_chunks", held_back)
    with Cluster(cluster.client_file) as client:
        client.upload("tap", "name", saved(tmp_path, data))
        (receipt,) = client.receipts(day)
        (stripe,) = receipt.stored.stripes
        assert own == {0, 1, 2, 3}
        with hidden(files(cluster, stripe.shard(1)) + files(cluster, stripe.shard(3))):
            assert client.capture(receipt).read() == data


def test_parity_is_sound_whether_the_sender_or_the_node_wins_the_race(nine, day, tmp_path, monkeypatch):
    monkeypatch.setattr(Delegation, "is_worthwhile", lambda _, run, *__: run.may_delegate)
    monkeypatch.setattr(Delegation, "may_race", lambda *_: True)
    with Cluster(nine.client_file) as client:
        client.upload("tap", "name", saved(tmp_path, data := capture(day, 100_000)[0]))
        (receipt,) = client.receipts(day)
        pieces = (stripe.shard(index) for stripe in receipt.stored.stripes for index in (1, 3))
        with hidden([path for piece in pieces for path in files(nine, piece)]):
            assert client.capture(receipt).read() == data


def test_a_zone_that_returns_gets_its_shards_and_the_second_copies_go(start_cluster, day):
    cluster, (plain, cells) = start_cluster(9), capture(day, 40_000)
    zones = {member.id: member.zone for member in cluster.status.roster.members}
    away = {node.id: node.pid for node in cluster.nodes if zones[node.id] == "c"}

    def zones_of(stripe):
        blobs = list(map(stripe.shard, range(6)))
        return sorted(zones[n.id] for n in cluster.nodes for b in blobs if Path(n.dir, "blobs", b).exists())

    with Cluster(cluster.client_file) as client:
        for pid in away.values():
            os.kill(pid, signal.SIGSTOP)
        wait_for(lambda: client.call(api.GetRoster()).down == away.keys(), "the zone's being missed")
        client.upload("tap", "name", plain)
        (receipt,) = client.receipts(day)
        assert all(zones_of(stripe) == list("aaaabbbb") for stripe in receipt.stored.stripes)
        for pid in away.values():
            os.kill(pid, signal.SIGCONT)
        wait_for(lambda: all(zones_of(s) == list("aabbcc") for s in receipt.stored.stripes), "the move")
        assert client.capture(receipt).read() == plain
        assert published(cluster, client, day) == cells and client.rebuild(day, 120).version == 2
