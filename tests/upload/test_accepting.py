"""A node whose turns are long still keeps its queue of new connections short."""

import asyncio
import socket
from contextlib import ExitStack

import uvloop

from hypersum.server.door import accept

CALLERS = 100  # Linux queues at least 128.
FIN_WAIT2 = 5


def test_a_queue_is_taken_in_a_few_turns_without_the_callers_that_have_gone():
    async def scenario(stack):
        taken = []
        async with await accept(
            lambda link: taken.append(stack.enter_context(link)), "127.0.0.1", 0, 128
        ) as at:
            address = at.sockets[0].getsockname()
            links = [stack.enter_context(socket.create_connection(address)) for _ in range(CALLERS)]
            for gone in links[::2]:
                gone.shutdown(socket.SHUT_WR)
            while any(
                gone.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 1)[0] != FIN_WAIT2 for gone in links[::2]
            ):
                pass  # The loop gets no turn until the other ends know.
            for _ in range(10):
                await asyncio.sleep(0)
            assert {link.getpeername() for link in taken} == {link.getsockname() for link in links[1::2]}

    with ExitStack() as stack:
        uvloop.run(scenario(stack))
