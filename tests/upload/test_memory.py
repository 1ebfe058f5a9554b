"""What bounds a node's memory in a backlog, however many nodes and senders there are."""

import asyncio
import gc
import socket
import ssl
import weakref
from contextlib import suppress
from http.client import HTTPSConnection

import pytest

from hypersum.capture.loaded import prepared_bytes
from hypersum.client.cluster import Cluster
from hypersum.client.net.transport import MAX_IDLE, Transport
from hypersum.node import arrivals, memory
from hypersum.work.site import all_of


def test_a_loan_that_does_not_fit_is_declined_and_takes_nothing():
    loans, half = memory.Loans(), memory.LENT_BYTES // 2
    with loans.of(half) as first, loans.of(half + 1) as second, loans.of(half) as third:
        assert (first, second, third) == (True, False, True)
    with loans.of(2 * half) as whole, loans.of(1) as more:
        assert whole and not more


def test_a_piece_whose_carry_never_comes_is_freed_without_the_garbage_collector():
    pieces = weakref.WeakSet()

    async def no_carry():
        raise TimeoutError

    async def count():
        pieces.add(_piece := asyncio.Event())
        await all_of([asyncio.sleep(0), no_carry()])

    async def scenario():
        with suppress(TimeoutError):
            await count()
        await asyncio.sleep(0)
        assert not pieces

    gc.disable()
    try:
        asyncio.run(scenario())
    finally:
        gc.enable()


@pytest.mark.parametrize("end", ["taken", "failed", "never counted", "too slow"])
def test_an_arriving_piece_gives_its_memory_back_without_the_garbage_collector(monkeypatch, end):
    monkeypatch.setattr(memory, "LENT_BYTES", prepared_bytes(size := 2**21))
    monkeypatch.setattr(arrivals, "HOLD_S", 0 if end in ("never counted", "too slow") else 999)
    held = arrivals.Arrivals(loans := memory.Loans())

    async def scenario():
        with held.of(size, is_wanted=True) as arrival, held.of(size, is_wanted=True) as beyond_the_loans:
            piece = weakref.ref(arrival.piece)
            while end == "too slow" and arrival.piece:
                await asyncio.sleep(0)
            arrival.extend(memoryview(b"x" * size))
            arrival.blob = "name" * (end != "failed")
            assert not beyond_the_loans.piece
        while end == "never counted" and arrival.piece:
            await asyncio.sleep(0)
        assert not held.take("other") and bool(held.take("name")) == (end == "taken")
        with loans.of(memory.LENT_BYTES) as is_free:
            assert is_free and not piece()

    gc.disable()
    try:
        asyncio.run(scenario())
    finally:
        gc.enable()


def test_a_sender_keeps_only_its_latest_connections(cluster):
    with Cluster(cluster.client_file) as client:
        pool = Transport(client.config)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    links = [HTTPSConnection("127.0.0.1", context=context) for _ in range(MAX_IDLE + 9)]
    for number, link in enumerate(links):
        link.sock = socket.socket()
        pool.give_back(f"node{number}", link)
    assert [bool(link.sock) for link in links] == [False] * 9 + [True] * MAX_IDLE
    pool.close()
    assert not any(link.sock for link in links)
