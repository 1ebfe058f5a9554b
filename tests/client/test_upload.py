"""Uploads, against nodes that refuse early, die, stop or are merely slow."""

import io
import os
import random
import socket
import time
from itertools import repeat

import pytest

from hypersum.client import upload
from hypersum.client.bodies import CHUNK_BYTES, Overwritten, file_body, stream_body
from hypersum.errors import Denied, DiskFull, InvariantError, Refused
from tests.client.fakes import accept, answer, fail, in_turn

TCP_REPAIR = 19  # In this state Linux closes a socket silently.
DATA = random.Random(2).randbytes(24_000_000)  # More than loopback's socket buffers hold.


def die_midway(request):
    request.rfile.read(1_000_000)
    request.close_connection = True


def lose_the_acknowledgement(request):
    request.read()
    request.close_connection = True


@pytest.mark.parametrize("body", [DATA, b"", lambda: [DATA[:5], b"", DATA[5:]], list], ids=range(4))
def test_a_body_arrives_whole(fakes, body):
    node = fakes.node()
    ack = fakes.client(node).upload("a b", "c?%#é", body)
    assert node.received == [body if isinstance(body, bytes) else b"".join(body())]
    assert ack.file == "/v1/captures/a%20b/c%3F%25%23%C3%A9"


@pytest.mark.parametrize(("status", "kind"), [(422, Refused), (403, Denied), (401, Denied)])
def test_an_early_refusal_stops_an_endless_body(fakes, status, kind):
    def refuse_and_drain(request):
        fail(status, "the cause")(request)
        while request.rfile.read(1 << 20):
            pass

    node = fakes.node(upload=refuse_and_drain)
    with pytest.raises(kind, match="the cause"):
        fakes.client(node).upload("tap", "name", lambda: repeat(bytes(65536)))
    assert node.asked.count("upload") == 1


@pytest.mark.parametrize("fault", [die_midway, lose_the_acknowledgement, fail(503), fail(507), fail(500)])
def test_a_failed_upload_moves_to_another_node_even_from_a_pipe(fakes, fault):
    bad, good = fakes.node(upload=fault), fakes.node()
    with stream_body(io.BytesIO(DATA)) as body:
        fakes.client(good).upload("tap", "name", body)
    assert (bad.asked, good.received) == (["upload"], [DATA])


@pytest.mark.parametrize("after_the_body", [False, True])
@pytest.mark.parametrize("known_as", [None, "down", "quiet"])
def test_an_upload_leaves_a_stopped_node(fakes, monkeypatch, after_the_body, known_as):
    def stop(request):
        if after_the_body:
            request.read()
        request.server.pause()
        if known_as:
            setattr(fakes, known_as, {request.server.address})
        request.hang()

    monkeypatch.setattr(upload, "CUT_OFF_S", 1000 if known_as else 2)
    stopped, good = fakes.node(upload=stop), fakes.node()
    fakes.client(good).upload("tap", "name", DATA)
    assert (stopped.asked, good.received) == (["upload"], [DATA])


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a connection without a word")
def test_an_upload_leaves_a_node_that_was_rebooted_before_it_replied(fakes):
    def forget(request):
        request.read()
        time.sleep(0.5)  # For the last acknowledgement to go out.
        request.connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, True)
        os.close(request.connection.detach())
        request.hang()

    rebooted, good = fakes.node(upload=forget), fakes.node()
    fakes.client(good).upload("tap", "name", DATA)
    assert (rebooted.asked, good.received) == (["upload"], [DATA])


def test_an_upload_stays_with_a_slow_node_that_answers(fakes):
    def dawdle(request):
        time.sleep(3)
        accept(request)

    slow, other = fakes.node(upload=dawdle), fakes.node()
    fakes.client(other).upload("tap", "name", DATA)
    assert (slow.received, other.received) == ([DATA], [])


def test_an_upload_waits_for_a_slot_beyond_the_usual_patience(fakes):
    node = fakes.node()
    node.routes["reserve"] = in_turn(*[fail(503)] * 9, answer(node.address))
    assert fakes.client(node, patience_s=2).upload("tap", "name", b"abc").packets == 3


@pytest.mark.parametrize(("status", "kind"), [(507, DiskFull), (500, InvariantError)])
def test_retries_end(fakes, status, kind):
    with pytest.raises(kind):
        fakes.client(fakes.node(upload=fail(status))).upload("tap", "name", b"", timeout_s=1)


def test_a_growing_file_is_sent_up_to_its_first_size(fakes, tmp_path):
    def grow(request):
        with path.open("ab") as file:
            file.write(b"more")
        accept(request)

    (path := tmp_path / "file").write_bytes(DATA)
    node = fakes.node(upload=grow)
    fakes.client(node).upload("tap", "name", path)
    assert node.received == [DATA]


@pytest.mark.parametrize("successor", [b"short", DATA[::-1]], ids=["shorter", "as long"])
def test_a_file_overwritten_midway_is_never_completed(tmp_path, successor):
    (path := tmp_path / "file").write_bytes(DATA)
    with path.open("rb") as file:
        chunks = iter(file_body(file).chunks())
        assert next(chunks) == DATA[:CHUNK_BYTES]
        path.write_bytes(successor)
        with pytest.raises(Overwritten):
            list(chunks)
