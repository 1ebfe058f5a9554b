"""Find the captures among the files that a user points at.

Only a file found in a folder is ever skipped, and always with a reason. In any doubt it is kept,
so that reading it refuses it aloud: a damaged capture must not pass for somebody's notes. A folder
that can't be listed is kept for the same reason.
"""

import errno
import os
import re
import select
import stat
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from hypersum import paths
from hypersum.capture.formats import MAX_SNIFF_BYTES, format_of, is_text
from hypersum.errors import NotFound, Refused

_TEMPORARY = re.compile(r"(\.(tmp|temp|part|partial|filepart|crdownload|swp)|~)$", re.IGNORECASE)
# rsync writes x.pcap as .x.pcap.Qx81Lm.
_PARTIAL = re.compile(
    r"\.(.+)\.[a-z\d]{6}|\.?(.+?)(?:\.[a-f\d]{8})?\.(?:te?mp|part|partial|filepart|crdownload)", re.IGNORECASE
)
# What was once in a folder, and isn't on its way there. NFS keeps what is deleted.
_PAST = re.compile(
    r"\.(snapshots?|snap|zfs|stversions|git|Trash(es|-\d+)?|nfs[\da-f]+)|lost\+found|(?!\.~tmp~).*~"
)
_APPLE_DOUBLE = b"\0\5\x16\7"  # macOS keeps ._x beside x. But rsync writes _x as ._x.Qx81Lm.
_COMPRESSED = re.compile(r"\.(gz|zstd?|lz4|bz2|xz)$", re.IGNORECASE)
# tcpdump -C and other rotators put a number or a time after the suffix.
_CAPTURE = re.compile(r"\.(p?cap(ng)?|ntar|erf|dmp|dump)[-_.:\dTZ]*$", re.IGNORECASE)
_ARCHIVE = re.compile(r"\.(tar|tgz|zip|7z|rar)$", re.IGNORECASE)
# Unknown bytes are taken for a damaged capture, unless the name says what else they are.
_OTHER = re.compile(
    r"\.(txt|md|log|json|toml|ya?ml|xml|html?|csv|ini|conf|lock|pid|md5|sha\d*(sum)?|sig|asc|der|p12|pdf|rtf"
    r"|docx?|xlsx?|pptx?|od[pst]|png|jpe?g|gif|webp|heic|ico|mp[34]|db|sqlite3?|np[yz]|parquet|pyc|exe|lnk"
    r"|idx|index|inx|meta|crc|torrent|par2)$",
    re.IGNORECASE,
)
_UTF16 = (b"\xff\xfe", b"\xfe\xff")

POSTS = ".hypersum-claims"  # The watchers' own folder among the captures: see `tap/posts.py`.
DANGLING = "a link to nothing"
READ_ANYWAY = "a link to a file that is read anyway"

Place = tuple[str, int, int]
Entries = Callable[[Path], Iterable[Path]]  # Lists a folder.


def place_of(path: Path) -> Place:
    """Return what all links to a file or folder have in common.

    The real path isn't enough, since every /proc/PID/root reads as /. Nor are the numbers, which some
    network file systems repeat.
    """
    try:
        return os.path.realpath(path), (status := path.stat()).st_dev, status.st_ino
    except OSError:
        return os.fspath(path), 0, 0


def find_captures(
    given: Iterable[str | os.PathLike[str]], entries: Entries = lambda folder: folder.iterdir()
) -> tuple[list[Path], list[tuple[Path, str]]]:
    """Return the files to read, and those skipped with their reasons. `-` passes through."""
    captures: dict[Path, None] = {}
    skipped: list[tuple[Path, str]] = []
    folders: set[Place] = set()
    links: list[Path] = []
    # Links to folders come last, so that a tap is named for its real folder.
    waiting = deque((path, True) for path in sorted(map(Path, given), key=_is_link_to_folder))
    while waiting:
        path, is_named = waiting.popleft()
        if is_named and path != Path("-") and is_missing(path):
            raise NotFound(f"{path}: no such file or folder")
        for found, reason in _walk(path, folders, entries) if is_folder(path) else [(path, None)]:
            if reason:
                skipped.append((found, reason))
            elif found != path and _is_link_to_folder(found):
                waiting.append((found, False))
            else:
                captures[found] = None
                if found != path and is_link(found):
                    links.append(found)
    real = {place_of(path) for path in captures if not is_link(path)} if links else set()
    for link in links:
        if place_of(link) in real:
            captures.pop(link, None)
            skipped.append((link, READ_ANYWAY))
    return list(captures), [(path, reason) for path, reason in skipped if path not in captures]


def _is_link_to_folder(path: Path) -> bool:
    return is_link(path) and is_folder(path)


# What can't be asked about is no folder, no link and not missing. So it is kept, and reading it says why.


def is_folder(path: Path) -> bool:
    """Whether it is known to be a folder, or a link to one."""
    with suppress(OSError):
        return paths.is_dir(path)
    return False


def is_link(path: Path) -> bool:
    """Whether it is known to be a symbolic link."""
    with suppress(OSError):
        return paths.is_link(path)
    return False


def is_missing(path: Path) -> bool:
    """Whether it is known that nothing is there."""
    with suppress(OSError):
        return not paths.exists(path)
    return False


def _walk(folder: Path, seen: set[Place], entries: Entries) -> Iterator[tuple[Path, str | None]]:
    """Links to folders are yielded, and not entered."""
    if (real := place_of(folder)) in seen:  # Links may form a loop.
        if is_link(folder):
            yield folder, "a link to a folder that is read anyway"
        return
    seen.add(real)
    try:
        inside = sorted(path for path in entries(folder) if path.name != POSTS)
    except FileNotFoundError:
        return
    except OSError:
        yield folder, None
        return
    for path in inside:
        if is_folder(path) and not path.name.startswith(".") and path.name != "lost+found":
            yield from [(path, None)] if is_link(path) else _walk(path, seen, entries)
        else:
            yield path, reason_to_skip(path)


def reason_to_skip(path: Path) -> str | None:
    """Why a file that was found in a folder is not to be read, if there is a reason."""
    if path.name.startswith("."):
        return "hidden"
    if _TEMPORARY.search(path.name):
        return "temporary"
    try:
        if not stat.S_ISREG(path.stat().st_mode):
            return "not a regular file"
    except OSError as error:
        is_broken = error.errno in (errno.ENOENT, errno.ELOOP) and is_link(path)
        return DANGLING if is_broken else None
    name = _COMPRESSED.sub("", path.name)
    if _CAPTURE.search(name) or _ARCHIVE.search(name):
        return None
    try:
        head, whole = _head(path)
    except (OSError, Refused):
        return None
    if not whole:
        return None
    if not head:
        return "empty"
    if len(head) >= 4 and format_of(head) is not None:  # A lone newline is also how pcapng starts.
        return None
    if is_text(head) or head.startswith(_UTF16):
        return "text, not a capture"
    return "not a capture" if _OTHER.search(name) else None


def is_named_as_a_file(path: Path) -> bool:
    name = _COMPRESSED.sub("", path.name)
    names = name, re.sub(r"[-.]\d+$", "", name)  # As in snort.log.1799020800.
    return any(kind.search(one) for kind in (_CAPTURE, _ARCHIVE, _OTHER) for one in names)


def skipped_files(entry: Path, *, deep: bool) -> Iterator[Path]:
    """Yield a skipped entry, or the files in it if it is a hidden folder that can be listed."""
    if entry.name == POSTS or _PAST.fullmatch(entry.name) or is_link(entry):
        return
    if not is_folder(entry):
        yield entry
        return
    try:
        inside = sorted(entry.iterdir())
    except OSError:
        yield entry
        return
    for path in inside:
        if deep or not is_folder(path):
            yield from skipped_files(path, deep=deep)


def bound_for(path: Path) -> Path:
    """Return the name that a copier will give its temporary file."""
    match = _PARTIAL.fullmatch(path.name)
    return path.with_name(match[1] or match[2]) if match else path


def is_like_a_capture(path: Path) -> bool | None:
    """Whether a skipped file is named like a capture or begins like one. None if it is too short to tell."""
    if path.name.startswith("._"):
        with suppress(PermissionError), path.open("rb") as file:
            if file.read(len(_APPLE_DOUBLE)) == _APPLE_DOUBLE:
                return False
    match = _PARTIAL.fullmatch(path.name)
    names = [_COMPRESSED.sub("", name) for name in (path.name, *(match.groups("") if match else ()))]
    if any(map(_CAPTURE.search, names)):
        return True
    try:
        head, whole = _head(path)
    except Refused:
        return False
    except PermissionError:
        return False if any(map(_OTHER.search, names)) else None
    if len(head) >= 4 and format_of(head) is not None:
        return True
    if any(map(_OTHER.search, names)):
        return False
    return True if not whole else None if len(head) < 4 else False


def chunks_of(stream: BinaryIO, size: int) -> Iterator[bytes]:
    """Read an unbuffered stream to its end, even if its other users have made it non-blocking."""
    waiting = select.poll()
    while (chunk := stream.read(size)) != b"":
        if chunk is None:
            waiting.register(stream, select.POLLIN)
            waiting.poll()
        else:
            yield chunk


def uncompressed_name(path: Path) -> Path | None:
    """Return x.pcap for x.pcap.zst, and None for a name that isn't a compressor's."""
    return path.with_suffix("") if _COMPRESSED.search(path.name) else None


def _head(path: Path) -> tuple[bytes, bool]:
    """The start of a file's content, and whether its compression is whole as far as that."""
    from hypersum.capture.compression import Content  # A tenth of `send`'s start, which seldom needs it.

    head = b""
    with path.open("rb") as file:
        content = Content(file)
        for chunk in content:
            head += chunk[: MAX_SNIFF_BYTES - len(head)]
            if len(head) == MAX_SNIFF_BYTES:
                break
    return head, not content.cut_short
