"""A standby tells a coordinator that is gone from one that is starved, by real sockets."""

import asyncio
import socket
import ssl
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from hypersum.etcd import absence
from hypersum.protocol.config import Control
from tests.simulation.loop import simulate

REFUSED, SILENT = ConnectionRefusedError(), TimeoutError()


def test_a_knock_tells_a_closed_port_from_a_process_that_stands_still():
    context = ssl.create_default_context()
    with ExitStack() as stack:
        closed, unserved = (stack.enter_context(socket.socket()) for _ in range(2))
        closed.bind(("127.0.0.1", 0)), unserved.bind(("127.0.0.1", 0)), unserved.listen()
        knocks = (closed, None), (unserved, None), (unserved, context)
        found = [asyncio.run(absence.knock(*one.getsockname(), tls)) for one, tls in knocks]
    assert list(map(type, found)) == [ConnectionRefusedError, type(None), TimeoutError]


@pytest.mark.parametrize(
    ("port", "member", "own_s", "stall_s", "is_gone"),
    [
        pytest.param(REFUSED, None, 0.01, 0, True, id="killed"),
        pytest.param(None, SILENT, 0.01, 0, True, id="paused"),
        pytest.param(SILENT, SILENT, 0.01, 0, True, id="without power"),
        pytest.param(None, None, 0.01, 0, False, id="busy"),
        pytest.param(SILENT, None, 0.01, 0, False, id="too busy to accept"),
        pytest.param(None, REFUSED, 0.01, 0, False, id="its etcd restarts"),
        pytest.param(None, SILENT, 0.3, 0, False, id="all machines are starved"),
        pytest.param(None, SILENT, 0.01, 0.3, False, id="the asker stood still"),
    ],
)
def test_only_a_refusal_or_a_silence_of_that_machine_alone_shows_it_gone(
    monkeypatch, port, member, own_s, stall_s, is_gone
):
    async def knock(host, number, _context):
        failure = None if host == "own" else port if number == 1 else member
        await asyncio.sleep(own_s if host == "own" else (absence.KNOCK_S + stall_s) * (failure is SILENT))
        return failure

    monkeypatch.setattr(absence, "knock", knock)
    config = SimpleNamespace(etcd_members=[Control(name, f"{name}:1", 2, 3) for name in ("own", "theirs")])
    assert (
        simulate(absence.is_gone(config, SimpleNamespace(etcd_context=None), "own", "theirs"), 0) == is_gone
    )
