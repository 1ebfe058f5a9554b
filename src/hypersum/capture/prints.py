"""Reads a piece for a print of each packet in some time, by which two captures are matched one by one."""

import numpy as np
import numpy.typing as npt

from hypersum.capture.census import WINDOW_PACKETS
from hypersum.capture.compression import Chunk, Stream
from hypersum.capture.cursor import Column, Cursor, describe
from hypersum.capture.ends import places_of
from hypersum.capture.formats import Format
from hypersum.capture.framing import INTERFACE
from hypersum.capture.records import DETAIL, Records
from hypersum.capture.sample import US, Query
from hypersum.capture.window import MARK_FIELDS, Sampler
from hypersum.native import _loops

PRINT = np.dtype(
    [
        ("number", "<i8"),
        ("time_us", "<i8"),
        ("frame", "<u8"),  # A hash of the interface's number, the link type, the wire length and the bytes.
        ("rank", "<u4"),  # This and the next are a mark's.
        ("content", "<u4"),
        ("interface", "<u4"),  # From 1, or 0 if its file describes only one.
        ("size", "<u2"),  # The last 16 bits of the captured length from the IP header on.
        ("is_broadcast", "?"),  # Or multicast.
        ("is_end", "?"),  # It is one of the query's `ends`.
    ]
)
_ETHERNET = 1
_PACKET_TYPE_AT = {113: 1, 276: 10}  # In Linux's cooked headers, where 1 is a broadcast and 2 a multicast.
Prints = npt.NDArray[np.void]
_Words = npt.NDArray[np.uint64]


def read_prints(stream: Stream, carry: bytes | None, query: Query, *, last: bool, is_ordered: bool) -> bytes:
    """Return, in order, the first prints that a query asks for, with those of the strays near them."""
    sampler = Sampler(WINDOW_PACKETS + 1, times_us=(query.first_us, query.last_us))
    cursor, room = Cursor(stream, carry, last=last, sampler=sampler), np.empty(WINDOW_PACKETS, DETAIL)
    found, count, waiting, latest = list[Prints](), 0, np.empty(0, PRINT), -WINDOW_PACKETS
    while count < query.prints and cursor.step(WINDOW_PACKETS, room):
        details, marks = room[: len(cursor.window)], np.frombuffer(sampler.marks, MARK_FIELDS)
        sampler.clear()
        own = _prints(cursor.records, details, cursor.window.packets - len(details), marks, query)
        waiting = np.concatenate([waiting[-WINDOW_PACKETS:], own])
        if ((query.first_us <= own["time_us"]) & (own["time_us"] <= query.last_us)).any():
            latest = cursor.window.packets
        if cursor.window.packets - len(details) < latest + WINDOW_PACKETS:
            found.append(waiting)
            count, waiting = count + len(waiting), waiting[:0]
        if is_ordered and cursor.window.latest_s >= query.last_us // US + 2:
            break
    return np.concatenate(found or [waiting])[: query.prints].tobytes()


def _prints(records: Records, details: Prints, first: int, marks: Prints, query: Query) -> Prints:
    data, framing = records.data, records.framing
    times_us = describe(data, details)[Column.TIME_US].view(np.int64)
    is_within = (query.first_us <= times_us) & (times_us <= query.last_us)
    is_stray = (times_us < query.own_us[0]) | (query.own_us[1] < times_us)
    at = np.flatnonzero(is_within | is_stray)
    prints = np.zeros(len(at), PRINT)
    prints["number"], prints["time_us"], details = first + at, times_us[at], details[at]
    if framing.format == Format.PCAPNG:
        interfaces = _interfaces(data, details)
        prints["interface"] = interfaces + (len(framing.interfaces) > INTERFACE.size or interfaces.any())
    prints["frame"] = _hashes(data, details, prints["interface"].clip(min=1).astype(np.int64))
    _, own, marked = np.intersect1d(prints["number"], marks["number"], return_indices=True)
    prints["rank"][own], prints["content"][own] = marks["rank"][marked], marks["content"][marked]
    prints["size"] = details["frame"] + details["captured"] - details["ip"]
    prints["is_broadcast"] = _are_broadcasts(data, details, prints["content"] != 0)
    for end in query.ends:
        prints["is_end"][places_of(end, data, details, prints["time_us"])] = True
    return prints[prints["number"] >= query.first]


def _bytes_at(data: Chunk, starts: npt.NDArray[np.int64], *offsets: int) -> npt.NDArray[np.int64]:
    """Return a row for each offset."""
    places = np.add.outer(offsets, starts)
    return np.asarray(np.frombuffer(data, np.uint8).take(places, mode="clip"), np.int64)


def _interfaces(data: Chunk, details: Prints) -> npt.NDArray[np.int64]:
    """Return the interface of each pcapng block, whose type shows its byte order. A simple block has none."""
    little, big, *own = _bytes_at(data, details["start"], 0, 3, 8, 9, 10, 11)
    numbers = [own[1] << 8 | own[0], own[0] << 8 | own[1], own[2] << 8 | own[3]]
    return np.asarray(np.select([np.isin(little, (2, 6)), big == 2, big == 6], numbers))


def _are_broadcasts(data: Chunk, details: Prints, have_ip: npt.NDArray[np.bool_]) -> npt.NDArray[np.bool_]:
    version, to_ipv4, to_ipv6 = _bytes_at(data, details["ip"], 0, 16, 24)
    found = have_ip & np.where(version >> 4 == 6, to_ipv6 == 0xFF, to_ipv4 >= 224)
    found |= (details["link"] == _ETHERNET) & (_bytes_at(data, details["frame"], 0)[0] % 2 == 1)
    for link, at in _PACKET_TYPE_AT.items():
        found |= (details["link"] == link) & np.isin(_bytes_at(data, details["frame"], at)[0], (1, 2))
    return np.asarray(found)


def _hashes(data: Chunk, details: Prints, interfaces: npt.NDArray[np.int64]) -> _Words:
    """Each is a sum over the frame's words, mixed with their places. Its other fields make two more words."""
    if not len(details):
        return np.empty(0, np.uint64)
    sizes = 2 + (details["captured"] + 7) // 8
    starts, padded = np.cumsum(sizes) - sizes, bytearray(8 * int(sizes.sum()))
    copies = np.column_stack([details["frame"], 8 * (starts + 2), details["captured"]])
    _loops.gather(len(details), data, copies, padded)
    words = np.frombuffer(padded, np.uint64)
    words[starts] = interfaces << 32 | details["link"]
    words[starts + 1] = details["wire"] << 32 | details["captured"]
    places = (np.arange(1, len(words) + 1) - np.repeat(starts, sizes)).view(np.uint64)
    words += places * np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):  # SplitMix64
        words ^= words >> np.uint64(shift)
        words *= np.uint64(factor)
    return np.add.reduceat(words, starts)
