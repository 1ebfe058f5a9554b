"""The whole catalog in parts of a bounded size, while its writer goes on. Checkpoints and backups use it.

Each page of keys is read at a moment of its own, and is followed by the commits that were made meanwhile.
So no part is a state of the catalog, but all of them in turn make that of the commit in the last one's head.
"""

from collections import deque
from collections.abc import AsyncGenerator, Iterator, Mapping
from math import inf

from hypersum.plan import records
from hypersum.plan.changes import Changes, in_turn, size_of
from hypersum.store.catalog import HEAD
from hypersum.store.commits import Commits

PART_BYTES = 2**23  # A part ends with the page or the commit that takes it past this.


async def read_parts(commits: Commits) -> AsyncGenerator[tuple[Changes, bool]]:
    """Yield each part, and whether it is the last. Close it, or it goes on collecting the commits."""
    made = deque[Changes]()
    commits.listeners.add(listener := lambda changes: made.append(changes))
    try:
        start = ""
        while size_of(page := await commits.catalog.read_from(start, PART_BYTES)) >= PART_BYTES:
            yield Changes(page), False
            start = max(page) + "\0"
            # They must come before the next page is read, which may be older than the later ones.
            while sum(one.size for one in made) >= PART_BYTES:
                yield _first_of(made), False
        last = Changes(page)
        if start:
            yield last, False
            await commits.flush()  # A page may show a commit of which the writer has yet to hear.
            while (part := _first_of(made)) and made:
                yield part, False
            last = part.then(Changes({HEAD: records.encode(commits.head)}))
    finally:
        commits.listeners.remove(listener)
    yield last, True


def _first_of(made: deque[Changes]) -> Changes:
    run, size = [], 0
    while made and size < PART_BYTES:
        run.append(made.popleft())
        size += run[-1].size
    return in_turn(run)


def pages_of(
    entries: Mapping[str, bytes], page_bytes: int, page_keys: float = inf
) -> Iterator[dict[str, bytes]]:
    """Cut records into runs. Only a single record may make one larger than asked."""
    page, size = dict[str, bytes](), 0
    for key, value in entries.items():
        if page and (size + len(key) + len(value) > page_bytes or len(page) == page_keys):
            yield page
            page, size = {}, 0
        page[key], size = value, size + len(key) + len(value)
    if page:
        yield page
