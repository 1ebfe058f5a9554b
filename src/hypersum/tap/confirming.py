"""Confirms that the cluster holds all of a closed file that was followed, so that it needn't be sent whole.

A *mark* records what was appended of a file. The file's content must be just that. Marks only save work: the
cluster must also say that it still holds the appends, since their day may have been deleted.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Protocol, TypeVar

import zstandard
from xxhash import xxh3_128

from hypersum.capture import names
from hypersum.client.net.transport import Untrusted
from hypersum.errors import Denied, DiskFull, HypersumError, Unavailable
from hypersum.plan.receipt import Parent
from hypersum.protocol.uploads import BUNDLE_FILES, Bundled
from hypersum.tap.book import Book
from hypersum.tap.disk.facts import Stamp
from hypersum.tap.file import File, Mark
from hypersum.tap.sender import Sender

T = TypeVar("T")
CHECK_BYTES = 2**27  # In one step, so that checking an hour's file holds up no append.
NO_RECORDS = zstandard.compress(b"")  # As an append, it asks whether the cluster holds its parent.


class Waiter(Protocol):
    def __call__(self, work: Callable[[], T]) -> T:
        """Do what may wait for the cluster, perhaps on another thread."""


@dataclass
class _Check:
    """Whether a closed file's content is what was appended."""

    file: File
    mark: Mark
    digests: Iterator[bytes]
    digest: bytes = b""


class Confirming:
    def __init__(self, sender: Sender, book_of: Callable[[str], Book], wait_for: Waiter) -> None:
        self._sender, self._book_of, self._wait_for = sender, book_of, wait_for
        self._checks: dict[Path, _Check] = {}

    @property
    def paths(self) -> Collection[Path]:
        """The files that are being checked."""
        return self._checks.keys()

    def begin(self, file: File, mark: Mark) -> None:
        self._checks[file.path] = _Check(file, mark, _digests(file.path))

    def keep_only(self, stamps: Mapping[Path, Stamp]) -> None:
        """Give up the files that are no longer among these, or have changed."""
        self._checks = {p: c for p, c in self._checks.items() if stamps.get(p) == c.file.stamp}

    def step(self) -> Iterator[tuple[File, Mark | None]]:
        """Read a bounded part of the files. Yield each that is done, with its mark if it is confirmed."""
        done = dict[Path, _Check]()
        for path, check in self._checks.items():
            try:
                check.digest = check.digest or next(check.digests)
            except (HypersumError, OSError):
                check.digest = b"unreadable"
            if not check.digest:
                break
            done[path] = check
        equal = {
            path: check.mark.parent for path, check in done.items() if check.digest == check.mark.content
        }
        held = self.held_together(equal)
        for path, check in sorted(done.items(), key=lambda pair: pair[0] not in held):
            is_held = path in held or (path in equal and self.is_held(path, equal[path]))
            del self._checks[path]
            yield check.file, check.mark if is_held else None

    def held_together(self, parents: Mapping[Path, Parent]) -> set[Path]:
        """Ask as `is_held` does, in one request for a tap. Each of its files would wait for a commit.

        Return those that are held. Of the others nothing is known, until `is_held` asks.
        """
        sender, by_tap, held = self._sender, defaultdict[str, list[Path]](list), set[Path]()
        for path in parents:
            by_tap[sender.tap_of(path)].append(path)
        for tap, paths in ((tap, own[:BUNDLE_FILES]) for tap, own in by_tap.items() if len(own) > 1):
            asks = [Bundled(names.name_of(path), NO_RECORDS, parents[path]) for path in paths]
            try:
                with sender.as_tap(tap) as cluster:
                    acks = self._wait_for(partial(cluster.upload_appends, tap, asks, sender.timeout_s))
            except HypersumError as error:
                if isinstance(error, Unavailable | Untrusted | Denied) and not isinstance(error, DiskFull):
                    raise
                continue
            pairs = zip(paths, acks, strict=True)
            held.update(path for path, ack in pairs if ack and ack.receipt == parents[path].identity.hex())
        return held

    def is_held(self, path: Path, parent: Parent) -> bool:
        """The cluster takes an append only if each of the file's days holds all the packets before it."""
        sender, tap = self._sender, self._sender.tap_of(path)
        try:
            with sender.as_tap(tap) as cluster:
                ask = partial(cluster.upload, tap, names.name_of(path), NO_RECORDS, parent=parent)
                ack = self._wait_for(partial(ask, timeout_s=sender.timeout_s))
        except (Unavailable, Untrusted, Denied):
            raise
        except HypersumError:
            self._book_of(tap).put_mark(parent.start, None)
            return False
        return ack.receipt == parent.identity.hex()


def _digests(path: Path) -> Iterator[bytes]:
    """Yield an empty value at each pause, and then the digest of a file's content."""
    from hypersum.capture.compression import Content

    digest, size = xxh3_128(), 0
    with path.open("rb") as file:
        for chunk in Content(file):
            digest.update(chunk)
            if (size := size + len(chunk)) >= CHECK_BYTES:
                size = 0
                yield b""
    yield digest.digest()
