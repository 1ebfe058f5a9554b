"""One request of an upload, against nodes that die, stop or are merely slow. And what it reads from."""

import asyncio
import random
import ssl
import threading
import time
from functools import partial
from unittest.mock import ANY, DEFAULT, AsyncMock, Mock, patch

import msgspec
import pytest
from aiohttp import test_utils, web

from hypersum.client.net.link import SILENCE_S, Link
from hypersum.client.net.transport import Unreachable
from hypersum.client.upload import turns
from hypersum.client.upload.bodies import CHUNK_BYTES, FileSource, Overwritten, shard_chunks
from hypersum.client.upload.exchange import Exchange
from hypersum.errors import Denied, DiskFull
from hypersum.node import steps
from hypersum.node.transport import KEEPALIVE_S, respond
from hypersum.plan import records
from hypersum.protocol.uploads import ENDING_GAP_S, GAP_SHARE, PAD, EndUpload
from hypersum.server.routes import TOKEN, Routes
from tests.client.conftest import fakes  # noqa: F401
from tests.client.fakes import fail

DATA = random.Random(2).randbytes(24_000_000)  # More than loopback's socket buffers hold.


@pytest.fixture
def put(fakes):  # noqa: F811
    def put(route, silence_s=30, on_exchange=lambda _: None):
        node = fakes.node(upload=route)
        on_exchange(exchange := Exchange(fakes.client(node)._transport, f"disk@{node.address}", silence_s))
        return msgspec.msgpack.decode(exchange.run("PUT", "/v1/shards/00", len(DATA), [DATA]))

    return put


def reply(status, value):
    return lambda request: (request.read(), request.reply(PAD + msgspec.msgpack.encode((status, value))))


def test_a_reply_is_a_value_or_an_error(put):
    assert put(reply(200, b"kept")) == b"kept"
    with pytest.raises(DiskFull, match="no room"):
        put(reply(507, "no room"))
    with pytest.raises(Denied, match="revoked"):
        put(lambda request: (request.read(), fail(403, "revoked")(request)))


def test_a_node_that_takes_nothing_but_shows_signs_of_life_is_waited_for(put):
    def dawdle(request):
        answer, pads = msgspec.msgpack.encode((200, b"kept")), 100
        request.send_response(200)
        request.send_header("Content-Length", str(pads + len(answer)))
        request.end_headers()
        for _ in range(pads):
            request.wfile.write(PAD)
            time.sleep(0.05)
        request.wfile.write(answer if request.read() == DATA else b"")

    assert put(dawdle, silence_s=2) == b"kept"


def reply_with_three_steps():
    async def serve():
        async def work():
            for _ in range(3):
                steps.note()
            await has_told.wait()

        has_told, app = asyncio.Event(), web.Application()
        app.router.add_post("/", partial(respond, work=work))
        async with test_utils.TestClient(test_utils.TestServer(app)) as http:
            response = await http.post("/")
            padding = await response.content.readany()
            has_told.set()
            return padding + await response.content.read()

    return asyncio.run(serve())


def test_the_steps_of_a_nodes_work_reach_its_sender(put):
    def answer(request):
        request.read()
        request.reply(reply_with_three_steps())

    assert put(answer, on_exchange=(exchanges := []).append) is None
    assert exchanges[0].steps == 3


@pytest.mark.parametrize(("role", "gap_s"), [("node", 0), ("tap", ENDING_GAP_S)])
def test_only_a_tap_gets_longer_gaps(role, gap_s):
    routes = Mock(_guard=Mock(body=AsyncMock(return_value=records.encode(EndUpload(b"", "file", (), ())))))
    with patch.multiple(
        "hypersum.server.routes", respond=DEFAULT, replace=DEFAULT, grant_of=DEFAULT
    ) as mocks:
        asyncio.run(Routes._peer_call(routes, EndUpload, Mock(), {TOKEN: Mock(role=role)}))
    mocks["respond"].assert_awaited_once_with(ANY, ANY, gap_s)


def test_a_call_that_has_waited_long_gets_fewer_signs_of_life(monkeypatch):
    async def serve():
        async def wait(tasks, timeout):
            gaps_s.append(timeout)
            if sum(gaps_s) > 60:
                is_over.set()
                await asyncio.gather(*tasks)

        is_over = asyncio.Event()
        with patch("asyncio.wait", wait):
            request = test_utils.make_mocked_request(
                "POST", "/", app=web.Application(), payload=Mock(total_bytes=0)
            )
            request.app.freeze()
            await respond(request, is_over.wait, ENDING_GAP_S)

    gaps_s = []
    monkeypatch.setattr("hypersum.node.transport.monotonic", lambda: sum(gaps_s))
    asyncio.run(serve())
    assert (gaps_s[1], gaps_s[-1]) == (KEEPALIVE_S, ENDING_GAP_S) and len(gaps_s) < 30


@pytest.mark.parametrize(("path", "more_s"), [(EndUpload.route(), ENDING_GAP_S), ("/v1/shards/00", 0)])
def test_a_sender_bears_those_gaps_and_does_not_take_them_for_load(monkeypatch, path, more_s):
    def read_body(_):
        for _ in range(200):
            clock.now_s += max(KEEPALIVE_S, min(more_s, GAP_SHARE * clock.now_s))
            yield PAD
        yield msgspec.msgpack.encode((200, None))

    clock, transport = Mock(now_s=0), Mock(link=Link(), headers={})
    for name, value in {"monotonic": lambda: clock.now_s, "read_body": read_body, "check": id}.items():
        monkeypatch.setattr(f"hypersum.client.upload.exchange.{name}", value)
    Exchange(transport, "node", SILENCE_S).run("POST", path, 0, [])
    transport.take().sock.settimeout.assert_called_with(SILENCE_S + more_s)
    assert transport.link.silence_s(clock.now_s) == SILENCE_S


@pytest.mark.parametrize("taken", [0, 1_000_000, len(DATA)])
@pytest.mark.parametrize("dies", [False, True])
def test_a_node_that_stops_or_dies_is_left(put, taken, dies):
    def fail_midway(request):
        request.rfile.read(taken)
        request.close_connection = dies or request.hang() or True

    with pytest.raises(Unreachable):
        put(fail_midway, silence_s=0.5)


def test_another_thread_can_end_a_request(put):
    with pytest.raises(Unreachable):
        put(
            lambda request: request.hang(),
            1000,
            lambda exchange: threading.Timer(0.3, exchange.cancel).start(),
        )


def test_a_growing_file_is_read_up_to_its_first_size(tmp_path):
    (path := tmp_path / "file").write_bytes(DATA)
    with path.open("rb") as file:
        source = FileSource(file)
        with path.open("ab") as growing:
            growing.write(b"more")
        assert b"".join(map(bytes, shard_chunks(source, 0, [source.size], 0))) == DATA


@pytest.mark.parametrize("successor", [b"short", DATA[::-1]], ids=["shorter", "as long"])
def test_no_byte_of_a_file_that_overwrites_it_is_given_out(tmp_path, successor):
    (path := tmp_path / "file").write_bytes(DATA)
    with path.open("rb") as file:
        chunks = shard_chunks(FileSource(file), 0, [len(DATA)], 0)
        assert next(chunks) == DATA[:CHUNK_BYTES]
        path.write_bytes(successor)
        with pytest.raises(Overwritten):
            next(chunks)


def test_the_earliest_shard_that_can_be_sent_has_the_turn(monkeypatch):
    monkeypatch.setattr(turns, "PATIENCE_S", 0)
    queue = turns.Queue()
    first, second, third = shards = [turns.Turn(queue, (rank,)) for rank in range(3)]

    def holders():
        return [shard for shard in shards if shard in queue.ready and shard._first.is_set()]

    for shard in third, first, second:
        shard.wait()
    assert holders() == [first]
    first.stand_aside()
    assert holders() == [second]
    first.wait()
    assert holders() == [first]


@pytest.mark.parametrize("is_far", [False, True])
def test_only_a_far_sender_asks_for_bbr(put, monkeypatch, is_far):
    options, setsockopt = [], ssl.SSLSocket.setsockopt
    monkeypatch.setattr(Link, "is_far", is_far)
    monkeypatch.setattr(
        ssl.SSLSocket, "setsockopt", lambda *call: options.append(call[-1]) or setsockopt(*call)
    )
    assert put(reply(200, b"kept")) == b"kept" and (b"bbr" in options) == is_far
