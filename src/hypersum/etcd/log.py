"""How far a stopped etcd member's write-ahead log reaches, and which etcd cluster it belongs to.

The log decides, not the revision, because a committed write may be logged and not yet applied.
Reading stops at the first record that is torn or fails its checksum, so a tail is never overstated.
"""

from collections.abc import Iterator
from pathlib import Path

import google_crc32c

Tail = tuple[int, int]  # The term and index of the last entry. Raft orders logs as these tuples.
EMPTY: Tail = (0, 0)

METADATA, ENTRY, STATE, CRC, SNAPSHOT = 1, 2, 3, 4, 5
HEAD_BYTES = 4096  # Every segment opens with a checksum and the metadata.


def read_cluster_id(data_dir: Path) -> int:
    """Return the number that etcd derived from its founding's token, or 0 if no log states it."""
    for segment in data_dir.glob("member/wal/*.wal"):
        with segment.open("rb") as file:
            for kind, data in _records(file.read(HEAD_BYTES)):
                if kind == METADATA:
                    return _fields(data)[0][2]
    return 0


def read_tail(data_dir: Path) -> Tail:
    last_entry, commit = EMPTY, 0
    snapshots: list[Tail] = []
    for segment in sorted(data_dir.glob("member/wal/*.wal"), reverse=True):
        for kind, data in _records(segment.read_bytes()):
            if kind == ENTRY:
                numbers, _ = _fields(data)
                last_entry = numbers[2], numbers[3]  # A later entry overwrites, even at a lower index.
            elif kind == STATE:
                commit = max(commit, _fields(data)[0][3])
            elif kind == SNAPSHOT:
                numbers, _ = _fields(data)
                snapshots.append((numbers[2], numbers[1]))
        if last_entry != EMPTY:
            break
    # etcd ignores a snapshot that no later state commits.
    return max([last_entry, *(tail for tail in snapshots if tail[1] <= commit)])


def _records(segment: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield each record's type and data. A frame is a length word, a record, and padding."""
    offset, crc = 0, 0
    while word := int.from_bytes(segment[offset : offset + 8], "little"):
        size, padding = word & (2**56 - 1), (word >> 56) & 7
        try:
            numbers, data = _fields(segment[offset + 8 : offset + 8 + size])
            kind, stated_crc = numbers[1], numbers[2]
        except (IndexError, KeyError):
            return
        # The checksum runs on from record to record, and a segment's first record carries it over.
        crc = stated_crc if kind == CRC else google_crc32c.extend(crc, data)
        if crc != stated_crc:
            return
        yield kind, data
        offset += 8 + size + padding


def _fields(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return a protobuf's integers by field, and its first byte string, which here follows them all."""
    numbers: dict[int, int] = {}
    offset = 0
    while offset < len(message):
        tag, value, shift = message[offset], 0, 0
        while True:
            offset += 1
            value |= (message[offset] & 127) << shift
            shift += 7
            if message[offset] < 128:
                break
        offset += 1
        if tag & 7:
            return numbers, message[offset : offset + value]
        numbers[tag >> 3] = value
    return numbers, b""
