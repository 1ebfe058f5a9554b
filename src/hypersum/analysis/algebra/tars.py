"""The matrices in a tar, each once, as if it had been unpacked. A damaged one is refused."""

import posixpath
import tarfile
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import IO, NamedTuple

from hypersum.analysis.export.notes import SUFFIX
from hypersum.analysis.export.output import is_anothers
from hypersum.analysis.export.provenance import REST_SUFFIX, is_own
from hypersum.errors import HypersumError

MAX_LINKS = 40  # In a row, as in Linux.


class Packed(NamedTuple):
    name: str
    data: bytes
    rest: IO[bytes] | None
    caveats: IO[bytes] | None


def matrices_of_tar(path: Path) -> Iterator[Packed]:
    def has_own(name: str, suffix: str) -> bool:
        side = members.get(name + suffix)
        return bool(
            side and not (members[name].issym() and side.issym() and is_anothers(side.linkname, suffix))
        )

    def first_of(names: list[str], suffix: str) -> IO[bytes] | None:
        found = (_target(members, name + suffix) for name in names if has_own(name, suffix))
        return next(map(archive.extractfile, found), None)

    with tarfile.open(path) as archive:
        members = _members(archive)
        is_closed = _is_closed(path, archive.offset)
        matrices = defaultdict[tarfile.TarInfo, list[str]](list)
        for name in members:
            if name.endswith(".grb"):
                matrices[_target(members, name)].append(name)
        if not matrices:
            raise HypersumError("this archive has no .grb file")
        for member, names in matrices.items():
            if file := archive.extractfile(member):
                # `pcap2grb` writes no closing blocks, but any program that packs exports does.
                if is_own(data := file.read()) and not is_closed:
                    raise HypersumError("this archive is cut short or damaged at its end: get it again")
                yield Packed(names[0], data, first_of(names, REST_SUFFIX), first_of(names, SUFFIX))


def _members(archive: tarfile.TarFile) -> dict[str, tarfile.TarInfo]:
    """Return them by name. A hard link stands for the member that it shares."""

    def content(member: tarfile.TarInfo) -> bytes | str:
        return file.read() if member.isfile() and (file := archive.extractfile(member)) else member.linkname

    members = dict[str, tarfile.TarInfo]()
    for listed in archive.getmembers():
        member = members.get(posixpath.normpath(listed.linkname), listed) if listed.islnk() else listed
        name = posixpath.normpath(listed.name)
        if name.endswith(".grb") and name in members and content(members[name]) != content(member):
            raise HypersumError(
                f"it has two different {name}, which may replace or add: unpack those that count"
            )
        members[name] = member
    return members


def _target(members: Mapping[str, tarfile.TarInfo], link: str) -> tarfile.TarInfo:
    name = link
    for _ in range(MAX_LINKS):
        if not (member := members.get(name)) or member.islnk():
            break
        if not member.issym():
            return member
        name = posixpath.normpath(posixpath.join(posixpath.dirname(name), member.linkname))
    raise HypersumError(f"{link} is a link to something that this archive lacks: pack it with `tar -h`")


def _is_closed(path: Path, offset: int) -> bool:
    """Whether closing blocks follow the last member. `tarfile` takes a damaged header for the end too."""
    with path.open("rb") as file:
        file.seek(offset)
        if any(chunk.strip(b"\0") for chunk in iter(lambda: file.read(1 << 20), b"")):
            raise HypersumError(f"this archive is cut short or damaged at byte {offset:,}: get it again")
        return file.tell() >= offset + tarfile.BLOCKSIZE
