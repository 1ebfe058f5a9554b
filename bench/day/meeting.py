"""Where machines wait for each other. The client gathers their reports, and says when a step starts.

Only times and measurements pass. What a machine does is fixed by its own command line.
"""

import select
import socket
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from bench.day import reports
from bench.day.job import Machine
from bench.day.reports import Report
from hypersum.errors import HypersumError

PORT_OFFSET = 3
PATIENCE_S = 900
LOST_AFTER_S = 90  # Of silence from a machine's kernel. A planned partition must be shorter.


class Go(msgspec.Struct, frozen=True):
    at_s: float
    coordinator: int  # Its machine, if the step needs to know.
    lost: tuple[int, ...]


def sleep_until(at_s: float) -> None:
    time.sleep(max(0, at_s - time.time()))


def _lines(connection: socket.socket) -> BinaryIO:
    connection.settimeout(PATIENCE_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)  # An idle tunnel is slow to wake.
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 15)
    return connection.makefile("rwb")


def _accept(server: socket.socket) -> socket.socket:
    connection, _ = server.accept()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, LOST_AFTER_S * 1000)
    return connection


def _write(link: BinaryIO, value: object) -> None:
    link.write(msgspec.json.encode(value) + b"\n")
    link.flush()


def _read(link: BinaryIO, who: str) -> bytes:
    if not (line := link.readline()).endswith(b"\n"):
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
    """Every machine makes the same calls, in the same order. The run goes on without a lost worker."""

    def __init__(self, machine: Machine, report_file: Path) -> None:
        self._machine, self._report_file = machine, report_file
        self._links: dict[int, BinaryIO] = {}
        self._descriptors: dict[int, int] = {}
        self.lost: set[int] = set()  # The others learn of these at each `release`.
        client = machine.job.client
        address = machine.host(client), machine.port + PORT_OFFSET
        if not machine.is_client:
            self._links[client] = _lines(_connect(address))
            _write(self._links[client], machine.index)
            return
        with socket.create_server(address, backlog=client) as server:
            while len(self._links) < client:
                missing = set(range(client)) - self._links.keys()
                only_workers = missing <= set(machine.job.workers)
                server.settimeout(LOST_AFTER_S if only_workers else PATIENCE_S)
                try:
                    link = _lines(connection := _accept(server))
                except TimeoutError:
                    if not only_workers:
                        raise HypersumError(f"machines {sorted(missing)} have not started") from None
                    self.lost = missing
                    break
                index = int(_read(link, "a machine"))
                self._links[index], self._descriptors[index] = link, connection.fileno()

    @contextmanager
    def _outlasting(self, index: int) -> Iterator[None]:
        try:
            yield
        except (HypersumError, OSError):
            if index not in self._machine.job.workers:
                raise
            del self._links[index]
            self.lost.add(index)
            self.note(reports.Lost(index))

    def check_lost(self) -> set[int]:
        """Return the lost machines, with those whose connections have ended since the client last waited."""
        poll, indexes = select.poll(), {self._descriptors[index]: index for index in self._links}
        for descriptor in indexes:
            poll.register(descriptor, select.POLLRDHUP)
        return self.lost | {indexes[descriptor] for descriptor, _ in poll.poll(0)}

    def gather(self, own: Iterable[Report] = (), among: Iterable[int] | None = None) -> None:
        """Hand in reports. Only the client waits, for all machines or for those named."""
        machine = self._machine
        if not machine.is_client:
            if among is None or machine.index in among:
                _write(self._links[machine.job.client], list(own))
            return
        lines = []
        for index in list(self._links if among is None else among):
            with self._outlasting(index):
                lines.append(_read(self._links[index], f"machine {index}"))
        reports.append(self._report_file, lines)
        self.note(*own)

    def note(self, *own: Report) -> None:
        reports.append(self._report_file, [msgspec.json.encode(own) + b"\n"])

    def release(self, lead_s: float = 0, coordinator: int = -1) -> Go:
        """Wait for the client to get here. It names a time that is `lead_s` ahead."""
        machine = self._machine
        if not machine.is_client:
            go = msgspec.json.decode(_read(self._links[machine.job.client], "the client"), type=Go)
            self.lost = set(go.lost)
            return go
        go = Go(time.time() + lead_s, coordinator, tuple(sorted(self.lost)))
        for index in sorted(self._links, reverse=True):  # Taps first.
            with self._outlasting(index):
                _write(self._links[index], go)
        return go
