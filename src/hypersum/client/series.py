"""Tells a folder's writers apart by their files' names, where Linux won't say which files are open.

A writer closes one file before it opens the next. Names are one writer's only if they differ in nothing but
a timestamp or a rotator's counter. Any other number may be a writer's own, as in port-1.pcap.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from functools import lru_cache
from pathlib import Path

from hypersum.capture.files import uncompressed_name

KNOWN_NAMES = 2**16
_WEEKDAY = r"(mon|tue|wed|thu|fri|sat|sun)"
_MONTH = r"(jan|feb|ma[ry]|apr|ju[nl]|aug|sep|oct|nov|dec)"
_ROTATION = re.compile(
    rf"""
    (_\d{{5}}_)?                                            # dumpcap's counter
    (   \d{{6,}}
        | 20\d\d([-_.]\d\d){{2}}
        | \d\d(?P<dash>[-_.])\d\d(?P=dash)20\d\d(?!\d|(?P=dash)\d\d(?P=dash))
        | ({_WEEKDAY}\W)?\d\d\W?{_MONTH}\W?20\d\d
        | (?<![\d:])[012]\d:[0-5]\d
    )
    ([-_.:t\ ]?\d\d([-_.:h]?\d\d([-_.:m]?\d\d)?)?(?!\d)([ap]m)?)?   # the time of day
    | (?<=\.pcap)\d+$ | (?<=\.cap)\d+$ | (?<=\.pcapng)\d+$  # tcpdump's counter
    """,
    re.VERBOSE,
)


def last_of_each_writer(modified_ns: Mapping[Path, int]) -> Iterator[Path]:
    """Yield the files that no newer one in their folder is named like."""
    writers = defaultdict[Path, list[Path]](list)
    for path in modified_ns:
        writers[writer_of(path)].append(path)
    for paths in writers.values():
        newest_ns = max(modified_ns[path] for path in paths)
        yield from (path for path in paths if modified_ns[path] == newest_ns)


def writer_of(path: Path) -> Path:
    """Return what the paths of one writer's files have in common."""
    return path.parent / _writer_of(path.name)


@lru_cache(maxsize=KNOWN_NAMES)
def _writer_of(name: str) -> str:
    return _ROTATION.sub("", (uncompressed_name(Path(name)) or Path(name)).name.lower())
