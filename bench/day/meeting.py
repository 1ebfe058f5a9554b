"""Where machines wait for each other. The client gathers their reports, and says when a step starts.

Only times and measurements pass. What a machine does is fixed by its own command line.
"""

import socket
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from bench.day import reports
from bench.day.job import Machine
from bench.day.reports import Report
from hypersum.errors import HypersumError

PORT_OFFSET = 3
PATIENCE_S = 900


class Go(msgspec.Struct, frozen=True):
    at_s: float
    coordinator: int  # Its machine, if the step needs to know.


def sleep_until(at_s: float) -> None:
    time.sleep(max(0, at_s - time.time()))


def _lines(connection: socket.socket) -> BinaryIO:
    connection.settimeout(PATIENCE_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)  # An idle tunnel is slow to wake.
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 15)
    return connection.makefile("rwb")


def _write(link: BinaryIO, value: object) -> None:
    link.write(msgspec.json.encode(value) + b"\n")
    link.flush()


def _read(link: BinaryIO, who: str) -> bytes:
    if not (line := link.readline()):
        raise HypersumError(f"{who} has left the run: see its output")
    return line


def _connect(address: tuple[str, int]) -> socket.socket:
    give_up_s = time.time() + PATIENCE_S
    while time.time() < give_up_s:
        with suppress(OSError):
            return socket.create_connection(address, timeout=5)
        time.sleep(0.5)
    raise HypersumError(f"the client at {address[0]} has not started")


class Meeting:
    """Every machine makes the same calls, in the same order."""

    def __init__(self, machine: Machine, report_file: Path) -> None:
        self._machine, self._report_file = machine, report_file
        self._links: dict[int, BinaryIO] = {}
        client = machine.job.client
        address = machine.host(client), machine.port + PORT_OFFSET
        if not machine.is_client:
            self._links[client] = _lines(_connect(address))
            _write(self._links[client], machine.index)
            return
        with socket.create_server(address, backlog=client) as server:
            server.settimeout(PATIENCE_S)
            while len(self._links) < client:
                link = _lines(server.accept()[0])
                self._links[int(_read(link, "a machine"))] = link

    def gather(self, own: Iterable[Report] = (), among: Iterable[int] | None = None) -> None:
        """Hand in reports. Only the client waits, for all machines or for those named."""
        machine = self._machine
        if not machine.is_client:
            if among is None or machine.index in among:
                _write(self._links[machine.job.client], list(own))
            return
        lines = [
            _read(self._links[index], f"machine {index}")
            for index in (self._links if among is None else among)
        ]
        reports.append(self._report_file, lines)
        self.note(*own)

    def note(self, *own: Report) -> None:
        reports.append(self._report_file, [msgspec.json.encode(own) + b"\n"])

    def release(self, lead_s: float = 0, coordinator: int = -1) -> Go:
        """Wait for the client to get here. It names a time that is `lead_s` ahead."""
        machine = self._machine
        if not machine.is_client:
            return msgspec.json.decode(_read(self._links[machine.job.client], "the client"), type=Go)
        go = Go(time.time() + lead_s, coordinator)
        for index in sorted(self._links, reverse=True):  # Taps first.
            _write(self._links[index], go)
        return go
