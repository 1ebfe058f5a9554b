"""A large node gives back the holes between its buffers, and a small one keeps them."""

import subprocess
import sys

import pytest

PROGRAM = """
import asyncio, contextlib, sys
from hypersum.matrix.cells import reuse_memory
from hypersum.node import memory

reuse_memory()
memory.ROOMY_BYTES, memory.LOOK_S = int(sys.argv[1]) << 20, 0
buffers = [b"x" * 2**20 for _ in range(200)]
kept, buffers = buffers[9::10], None

async def look():
    task = asyncio.create_task(memory.give_back())
    for _ in range(5):
        await asyncio.sleep(0)
    task.cancel()

before = memory.resident_bytes()
asyncio.run(look())
print((before - memory.resident_bytes()) >> 20)
"""


@pytest.mark.parametrize(("roomy_mib", "freed_mib"), [(100, 180), (1000, 0)])
def test_freed_buffers_go_back_only_above_the_limit(roomy_mib, freed_mib):
    output = subprocess.check_output([sys.executable, "-c", PROGRAM, str(roomy_mib)])
    assert int(output) == pytest.approx(freed_mib, abs=10)


LINKED = """
import asyncio, os, ssl, sys, time
import aiohttp, uvloop
from aiohttp import web
from hypersum.node import memory
from hypersum.node.pool import Pool
from hypersum.protocol.tls_issue import Authority
from hypersum.server.door import Door, accept, admitted
from hypersum.server.node import start

async def main():
    authority, context = Authority.create("test"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    with open(sys.argv[1], "wb") as file:
        file.write(authority.issue("127.0.0.1", None, now_s=time.time(), lifetime_s=900))
    context.load_cert_chain(sys.argv[1])
    together, callers, body = asyncio.Barrier(100), set(), os.urandom(100_000)

    async def echo(request):
        with admitted(request, is_peer=True):
            callers.add(request.transport.get_extra_info("peername"))
            await together.wait()
            return web.Response(body=await request.read())

    async def call():
        async with session.put("https://%s:%d/" % server.sockets[0].getsockname(), data=body) as reply:
            assert await reply.read() == body

    (app := web.Application()).router.add_put("/", echo)
    server = await accept(Door(await start(app), context).take, "127.0.0.1", 0, 100)
    trust = ssl.create_default_context(cadata=authority.to_pem()[0].decode())
    session = aiohttp.ClientSession(connector=Pool(ssl=trust, limit=0, keepalive_timeout=300))
    await asyncio.gather(*(call() for _ in range(100)))
    for link in memory.connections:  # As if each had lain in reused memory.
        link.transport.get_extra_info("uvloop.sslproto").get_buffer(0)[:] = b"x" * 2**18
    memory._loops.release_freed_memory()
    memory.ROOMY_BYTES = memory.LOOK_S = 0
    memory.GROWTH_BYTES, before = -(2**40), memory.resident_bytes()
    giving = asyncio.create_task(memory.give_back())
    for _ in range(5):
        await asyncio.sleep(0)
    freed = before - memory.resident_bytes()
    await asyncio.gather(*(call() for _ in range(100)))
    print(freed >> 20, len(callers), flush=True)
    os._exit(0)

uvloop.run(main())
"""


def test_both_ends_of_a_connection_give_back_their_read_buffers_and_go_on_using_them(tmp_path):
    freed_mib, connections = subprocess.check_output([sys.executable, "-c", LINKED, tmp_path / "pem"]).split()
    assert (int(freed_mib), int(connections)) == (pytest.approx(200 / 4, abs=5), 100)
