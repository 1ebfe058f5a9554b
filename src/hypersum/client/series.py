"""Tells a folder's writers apart by their files' names, where Linux won't say which files are open.

A writer closes one file before it opens the next, and its names differ only in a time or a counter.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from functools import lru_cache
from pathlib import Path

from hypersum.capture.files import uncompressed_name

MOST_LONE_NAMES = 8  # More names than this that are like no other are one writer's, as trace1.pcap and so on.
KNOWN_NAMES = 2**16
_TIME_WORD = re.compile(
    r"(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|(sep(tem)?|nov(em)?"
    r"|dec(em)?|octo?)(ber)?|(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?|[ap]m)(?![a-z])"
)
_DATE = r"(20\d\d(\d{4}|-\d\d-\d\d|_\d\d_\d\d|\.\d\d\.\d\d)|\d{10})"
# A writer's own number is caught. Any other is a time or a counter, as is one that ends a name.
_NUMBER = re.compile(
    rf"""(
        \d (?=\D(.*\D)?{_DATE})                                # port-1-20270104
        | (?<=[a-z]) (?<!\d[thm]) \d (?=\D)                    # eth0, but not 4T9
        | (?<=[a-z]{{2}}) \d{{2,3}} (?=[-_.]({_DATE}|[a-z]))   # vlan10.pcap, but not dump23-55
    ) | \d+""",
    re.VERBOSE,
)


def last_of_each_writer(modified_ns: Mapping[Path, int]) -> Iterator[Path]:
    """Yield the files that no newer one in their folder is named like."""
    writers = defaultdict[Path, defaultdict[str, list[Path]]](lambda: defaultdict(list))
    for path in modified_ns:
        writers[path.parent][_pattern_of(path.name)].append(path)
    for folder in writers.values():
        rotating = [paths for paths in folder.values() if len({_plain(path.name) for path in paths}) > 1]
        for paths in rotating if len(folder) - len(rotating) > MOST_LONE_NAMES else folder.values():
            newest_ns = max(modified_ns[path] for path in paths)
            yield from (path for path in paths if modified_ns[path] == newest_ns)


@lru_cache(maxsize=KNOWN_NAMES)
def _plain(name: str) -> str:
    return (uncompressed_name(Path(name)) or Path(name)).name


@lru_cache(maxsize=KNOWN_NAMES)
def _pattern_of(name: str) -> str:
    return _NUMBER.sub(r"\1", _TIME_WORD.sub("0000", _plain(name).lower())).replace(" ", "")
