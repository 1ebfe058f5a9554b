"""A shard's bytes reach the disk whole, and leave their connection fit for the next request."""

import asyncio
import random
import ssl
import time
from contextlib import asynccontextmanager
from unittest.mock import Mock

import pytest
import uvloop
from aiohttp import StreamReader, web
from xxhash import xxh3_128_digest, xxh3_128_hexdigest

from hypersum.errors import Corrupt, Unavailable
from hypersum.node.fetching import receive
from hypersum.node.receiving import WRITE_BYTES
from hypersum.protocol.tls_issue import Authority
from hypersum.server import bodies
from hypersum.server.bodies import BLOCK_BYTES
from hypersum.server.node import start
from hypersum.store.blob_names import new_owner
from hypersum.store.blobs import Blobs
from hypersum.store.payload import TRAILER_BYTES, trailer

DATA = random.Random(0).randbytes(5 * BLOCK_BYTES)


@asynccontextmanager
async def connected(folder, outcomes):
    """Yield a TLS connection to a server that answers with a body's digest, or gives up on it."""

    async def put(request):
        got = bytearray()

        async def on_block(block):
            await asyncio.sleep(0.005)
            if request.path == "/refused":
                raise web.HTTPConflict(text=32 * "-")
            got.extend(block)

        try:
            await asyncio.sleep(0.05 * (request.path == "/late"))  # So aiohttp has paused the connection.
            got.extend(await bodies.read_body(request, on_block))
        except BaseException as error:
            outcomes.put_nowait(type(error))
            raise
        return web.Response(text=xxh3_128_hexdigest(got))

    authority, context = Authority.create("test"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    (pem := folder / "pem").write_bytes(
        authority.issue("127.0.0.1", None, now_s=time.time(), lifetime_s=9000)
    )
    context.load_cert_chain(pem)
    (app := web.Application()).router.add_put("/{way}", put)
    runner = await start(app)
    async with await asyncio.get_running_loop().create_server(
        runner.server, "127.0.0.1", 0, ssl=context
    ) as at:
        trust = ssl.create_default_context(cadata=authority.to_pem()[0].decode())
        reader, writer = await asyncio.open_connection(*at.sockets[0].getsockname(), ssl=trust)
        yield reader, writer
        writer.transport.abort()
        await runner.cleanup()


def request(path, size):
    return f"PUT {path} HTTP/1.1\r\nHost: node\r\nContent-Length: {size}\r\n\r\n".encode() + DATA[:size]


async def reply(reader):
    await reader.readuntil(b"\r\n\r\n")
    return (await reader.readexactly(32)).decode()


@pytest.mark.parametrize("path", ["/prompt", "/late", "/refused"])
def test_bodies_of_any_size_follow_each_other_on_one_connection(tmp_path, path):
    sizes = [blocks * BLOCK_BYTES + extra for blocks in (2, 1, 4) for extra in (0, 1, -1)]

    async def scenario():
        async with connected(tmp_path, asyncio.Queue()) as (reader, writer):
            for size in sizes:
                writer.write(request(path, size) + request("/prompt", 5))
                refused = path == "/refused" and size >= WRITE_BYTES
                assert await reply(reader) == (32 * "-" if refused else xxh3_128_hexdigest(DATA[:size]))
                assert await reply(reader) == xxh3_128_hexdigest(DATA[:5])

    uvloop.run(scenario())


@pytest.mark.parametrize(("cut", "outcome"), [(True, asyncio.CancelledError), (False, TimeoutError)])
def test_a_body_that_stops_ends_its_handler(tmp_path, monkeypatch, cut, outcome):
    monkeypatch.setattr(bodies, "SENDER_SILENCE_S", 60 if cut else 0.2)

    async def scenario():
        async with connected(tmp_path, outcomes := asyncio.Queue()) as (_, writer):
            writer.write(request("/prompt", len(DATA))[: 3 * BLOCK_BYTES])
            await asyncio.sleep(0.1)
            if cut:
                writer.close()
            assert await outcomes.get() is outcome

    uvloop.run(scenario())


@pytest.mark.parametrize("extra", [-TRAILER_BYTES - 1, -TRAILER_BYTES, -1, 0, 1, 5000])
def test_a_copy_is_kept_and_loaded_whole_wherever_its_trailer_falls(tmp_path, extra):
    (blobs := Blobs(tmp_path)).prepare()
    name, data = f"captures/{new_owner(0)}.stripe", DATA[: 2 * BLOCK_BYTES + extra]

    async def copy(sent):
        async def chunks():
            for at in range(0, len(sent), 70_001):
                yield sent[at : at + 70_001]

        with blobs.draft() as draft:
            await receive(draft, chunks())
            draft.commit(name)

    with pytest.raises(Unavailable):
        asyncio.run(copy(data + trailer(bytes(16))))
    asyncio.run(copy(data + trailer(checksum := xxh3_128_digest(data))))
    assert blobs.is_sound(name) and blobs.load(name, checksum, len(data)) == data
    with blobs.path(name).open("r+b") as file:
        file.write(b"rot")
    with pytest.raises(Corrupt):
        blobs.load(name, checksum, len(data))
    assert (blobs.inventory("captures"), blobs.damaged) == ({}, 1)


def test_a_body_that_ends_after_a_stopping_server_has_cancelled_it_raises_nothing():
    async def scenario():
        content = StreamReader(Mock(), BLOCK_BYTES, loop=asyncio.get_running_loop())
        body = bodies._Body(Mock(content=content), transport := Mock(), BLOCK_BYTES)
        content.set_exception(asyncio.CancelledError())  # As aiohttp's shutdown does.
        body.get_buffer(0)[:] = DATA[:BLOCK_BYTES]
        body.buffer_updated(BLOCK_BYTES)
        assert await body.next_block() == DATA[:BLOCK_BYTES]
        transport.set_protocol.assert_called_with(transport.get_protocol())

    uvloop.run(scenario())
