"""Plain files that are compressed on their way, and senders whose rate is limited."""

import io
import os

import pytest
import zstandard

from hypersum.capture import compression
from hypersum.client.net.link import BURST_S, Link
from hypersum.client.upload import exchange, machine, resuming
from hypersum.client.upload.bodies import InMemory, shard_chunks
from hypersum.client.upload.machine import Spreading
from hypersum.tap import compressed
from hypersum.tap.compressed import Compressed
from hypersum.tap.disk.writers import Overwritten
from tests.support.upload.captures import PACKETS, capture, published, saved


@pytest.fixture(autouse=True)
def small_frames(monkeypatch, small_pieces):
    """All sizes are 256 times smaller, as the pieces are."""
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    for name in "FRAME_BYTES", "HELD_BYTES", "FIRST_BYTES":
        monkeypatch.setattr(compressed, name, getattr(compressed, name) // 256)


def test_a_large_file_is_compressed_as_it_is_sent_in_bounded_memory(nine, client, day, tmp_path, monkeypatch):
    """A late node has frames made again, so `test_spreading.py` counts them, on virtual time."""
    (plain, cells), senders, jobs = capture(day), set(), Spreading.jobs
    monkeypatch.setattr(Spreading, "jobs", lambda self, now_s: senders.add(self) or jobs(self, now_s))
    with saved(tmp_path, plain).open("rb") as file:
        source = Compressed(file)
        assert client.upload("tap", "name", source).new_packets == PACKETS
    with source._holding:  # A job that has lost a race may still be reading.
        assert sum(map(len, source._held.values())) <= compressed.HELD_BYTES < source.size
    assert [sender.reads_ahead for sender in senders] == [False]
    assert published(nine, client, day) == cells


@pytest.mark.parametrize("held_bytes", [0, 2**20])
def test_a_stopped_sender_resumes_it(client, day, tmp_path, monkeypatch, held_bytes):
    path, stored, on_reply = saved(tmp_path, plain := capture(day)[0]), [], Spreading.on_reply

    def stop_midway(self, job, *rest):
        if self.progress.settled and None not in stored:
            stored.append(None)
            raise KeyboardInterrupt
        if isinstance(job, machine.Put):
            stored.append(job.offset)
        on_reply(self, job, *rest)

    monkeypatch.setattr(compressed, "HELD_BYTES", held_bytes)
    monkeypatch.setattr(resuming, "SAVE_S", 0)
    monkeypatch.setattr(Spreading, "on_reply", stop_midway)
    with path.open("rb") as file:
        with pytest.raises(KeyboardInterrupt):
            client.upload("tap", "name", Compressed(file))
        assert client.upload("tap", "name", Compressed(file)).new_packets == PACKETS
    assert 0 not in stored[stored.index(None) :]
    kept = io.BytesIO(client.capture(client.receipts(day)[0]).read())
    assert zstandard.ZstdDecompressor().stream_reader(kept, read_across_frames=True).read() == plain


def test_a_part_that_has_changed_since_it_was_compressed_is_not_sent(day, tmp_path, monkeypatch):
    monkeypatch.setattr(compressed, "HELD_BYTES", 0)
    with (path := saved(tmp_path, capture(day, 2000)[0])).open("rb") as file:
        source = Compressed(file)
        with path.open("r+b") as writer:
            os.pwrite(writer.fileno(), b"other", 50_000)
        with pytest.raises(Overwritten):
            source.read_into(0, memoryview(bytearray(source.size)))


def test_its_parity_goes_on_past_the_end_of_a_short_last_piece(day, tmp_path):
    with saved(tmp_path, capture(day, 500)[0]).open("rb") as file:
        source = Compressed(file)
        source.read_into(0, memoryview(sent := bytearray(source.size)))
        sizes = [long := len(sent) // 4 + 256, long, long, len(sent) - 3 * long]
        ours, true = (
            b"".join(map(bytes, shard_chunks(s, 0, sizes, 5, 256))) for s in (source, InMemory(sent))
        )
    assert ours == true


def test_reserved_zeros_do_not_make_it_expand_too_much(day, tmp_path, monkeypatch):
    monkeypatch.setattr(compression, "FREE_BYTES", 0)
    monkeypatch.setattr(compressed, "FRAME_BYTES", 2**21)
    with saved(tmp_path, plain := capture(day, 100)[0] + bytes(2**24 + 5)).open("rb") as file:
        source = Compressed(file)
        source.read_into(0, memoryview(sent := bytearray(source.reach(len(plain)))))
    assert b"".join(map(bytes, content := compression.Content(io.BytesIO(sent)))) == plain
    assert not content.cut_short and len(sent) < len(plain) / 400


def test_a_limited_sender_waits_for_every_byte_with_the_parity(client, day, monkeypatch):
    """The clock stands still, so its last pause is the time that all of it would take."""
    pauses_s, data = [], capture(day, 20_000)[0]
    monkeypatch.setattr(exchange, "monotonic", lambda: BURST_S)
    monkeypatch.setattr(exchange, "sleep", pauses_s.append)
    monkeypatch.setattr(machine.Delegation, "is_worthwhile", lambda *_: False)
    client.limit_uploads(8)
    client.upload("tap", "name", data)
    assert 1.5 * len(data) < 1e6 * (max(pauses_s) + BURST_S) < 1.5 * len(data) + 150_000


def test_an_idle_sender_saves_up_no_more_than_a_burst():
    link = Link(max_bytes_per_s=1000)
    assert link.pause_s(2000, now_s=500) == pytest.approx(2 - BURST_S)
    assert Link().pause_s(10**9, now_s=500) == 0
