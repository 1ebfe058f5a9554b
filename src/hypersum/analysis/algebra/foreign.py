"""Matrices from files and from other libraries, as arrays that combine with a day. They stay in memory."""

import json
import os
import re
import shutil
import stat
import tarfile
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import IO, Any, Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

from hypersum.analysis.algebra.assoc import Assoc
from hypersum.analysis.algebra.tars import matrices_of_tar
from hypersum.analysis.algebra.terms import Held, Values, check_size, collected, in_range, valued
from hypersum.analysis.export.notes import notes_of, parse_notes, read_notes
from hypersum.analysis.export.pairs import digest_of, find_rest, is_leftover, rest_of
from hypersum.analysis.export.provenance import (
    CAVEATS_KEY,
    D4M_MARK,
    REST_SUFFIX,
    UNIT_NOTES,
    is_own,
    noted_digest,
    noted_rest,
    noted_rollup,
    noted_unit,
)
from hypersum.analysis.reader.records import extra
from hypersum.analysis.shared.addresses import Words, words_of
from hypersum.analysis.shared.notation import V4, V6, parse_range, prefix_length
from hypersum.analysis.shared.rows import join
from hypersum.analysis.shared.selection import Lengths, Rollup, parse_lengths
from hypersum.capture.formats import is_graphblas
from hypersum.errors import HypersumError
from hypersum.matrix.keys import Section, reason_text
from hypersum.paths import exists, is_dir, is_link, real_path

ByteOrder = Literal["numeric", "reversed"]

_VALUES = "packets", "value", "opens", "accepts", "bytes"  # Of a table, the first that it has is read.
_HEAD_BYTES = 4096
_SIDE = 1 << 32


def read(source: object, byte_order: ByteOrder | None, max_cells: int) -> Assoc:
    if byte_order not in (None, "numeric", "reversed"):
        raise HypersumError(f'byte_order={byte_order!r}: use "numeric" or "reversed"')
    reader, names = _Reader(byte_order, max_cells), []
    sources = source if isinstance(source, list | tuple | Iterator) else [source]
    for each in _rests_last(sources):
        is_path = isinstance(each, str | os.PathLike)
        names.append(str(each) if is_path else f"a {type(each).__name__}")
        try:
            reader.add_path(Path(each).expanduser()) if is_path else reader.add_object(each)  # type: ignore[arg-type]
        except MemoryError:
            raise
        except (HypersumError, ValueError, OSError, pa.ArrowException, tarfile.TarError) as error:
            raise HypersumError(f"{names[-1]}: {error}") from None
    return Assoc(reader.held(names[0] if len(names) == 1 else f"{len(names)} matrices"), max_cells)


def _matrices_in(folder: Path, root: Path) -> Iterator[Path]:
    """`Path.rglob` would pass over a linked or unreadable folder, and so leave its packets out."""
    for path in folder.iterdir():
        if path.name.endswith((".tar", ".grb")):
            yield path
        elif stat.S_ISLNK(mode := path.lstat().st_mode):
            if not exists(path) or (is_dir(path) and not real_path(path).is_relative_to(real_path(root))):
                raise HypersumError(f"{path} leads out of this folder: name the folders that are meant")
        elif path.name != "lost+found" and stat.S_ISDIR(mode):
            yield from _matrices_in(path, root)


def _distinct_matrices(folder: Path) -> list[Path]:
    """Return one name for each: the one that has its rest file and its caveats beside it."""

    def rank(path: Path) -> tuple[object, ...]:
        return (
            *(not exists(find(path), follow_links=False) for find in (rest_of, notes_of)),
            is_link(path),
            path,
        )

    names = dict[tuple[int, int], Path]()
    for path in sorted(_matrices_in(folder, folder), key=rank):
        if any(part.startswith(".") for part in path.relative_to(folder).parts):
            raise HypersumError(f"{path} is hidden, and may be a copy: name the folders that are meant")
        names.setdefault(((status := path.stat()).st_dev, status.st_ino), path)
    return sorted(names.values())


def _rests_last(sources: Iterable[object]) -> Iterator[object]:
    """By then it is known whether their matrices have brought them. Only a matrix brings a hidden rest."""
    rests, leftover, is_alone = [], None, True
    for each in sources:
        path = Path(each) if isinstance(each, str | os.PathLike) else None
        if path and is_leftover(path):  # `Path.glob` lists hidden files.
            leftover = path
            continue
        is_alone = False
        if path and REST_SUFFIX in path.name:
            rests.append(each)
        else:
            yield each
    if leftover and is_alone:
        raise HypersumError(f"{leftover} is left from an export that didn't finish: export again")
    yield from rests


class _Reader:
    """Adds up whatever it is given."""

    def __init__(self, byte_order: ByteOrder | None, max_cells: int) -> None:
        self._byte_order, self._max_cells = byte_order, max_cells
        self._parts: dict[Section, list[tuple[Words, Values]]] = defaultdict(list)
        self._lengths: dict[tuple[int, int], int] = {}  # By end and by width of address.
        self._size = self._total = 0  # Cells that are held, and the sum of all whole numbers.
        self._caveats: list[str] = []
        self._units: set[str] = set()  # Of each thing that was added.
        # A bare UINT64 matrix may be an export of an earlier release, which nothing marks.
        self._unmarked: list[Path] = []
        self._has_foreign = False
        self._rests: set[Path] = set()  # Those that came with their matrices.
        # Bare matrices that have a rest beside them, by its name. Only the caller can say that it is theirs.
        self._unproven: dict[Path, list[Path]] = defaultdict(list)

    def held(self, name: str) -> Held:
        for matrix, *_ in self._unproven.values():
            raise HypersumError(
                f"{matrix} doesn't say whether {rest_of(matrix).name} is a part of it: if 0.4.0 exported "
                "them together, name both in a list, and otherwise move that file away"
            )
        if self._byte_order == "reversed" and self._unmarked and self._has_foreign:
            raise HypersumError(
                f"{self._unmarked[0]} may be an export, whose addresses aren't reversed: "
                "read it by itself, and add the arrays"
            )
        self._settle()
        kind = np.result_type(np.int64, *(parts[0][1] for parts in self._parts.values()))
        cells = [
            valued(at, parts[0][0], parts[0][1].astype(kind)) for at, parts in sorted(self._parts.items())
        ]
        ends = (
            Lengths(self._lengths.get((end, V4), 32), self._lengths.get((end, V6), 128)) for end in (0, 1)
        )
        unit, caveats = min(self._units, default="packets"), tuple(self._caveats)
        if kind.kind != "i" or len(self._units) > 1:
            unit = "value"
        return Held(list(filter(len, cells)), name, Rollup(*ends), kind, unit, caveats)

    def add_path(self, path: Path) -> None:
        if matrices := self._unproven.pop(real_path(path), None):
            for matrix in matrices:
                self._add_csv(find_rest(matrix, ""))
            self._rests.add(real_path(path))
            return
        if is_dir(path):
            if not (files := _distinct_matrices(path)):
                raise HypersumError("this folder has no .tar or .grb file: for a store, use hypersum.open")
            for file in files:
                self.add_path(file)
            return
        with path.open("rb") as stream:
            head = stream.read(_HEAD_BYTES)
        self._caveats += read_notes(path)
        if head.startswith(b"PAR1"):
            self._add_parquet(path)
        elif head.startswith(b"%%MatrixMarket"):
            matrix = extra("scipy.sparse").coo_array(extra("scipy.io").mmread(path))
            self._add_indexed(matrix.shape, (*matrix.coords, matrix.data), head)
            self._add_rest(path, head)
        elif is_graphblas(head):
            may_be_own = self._add_serialized(data := path.read_bytes(), foreign=False)
            if is_own(notes := data[-_HEAD_BYTES:]):
                self._add_rest(path, notes)
            elif may_be_own:
                self._unmarked.append(path)
                if exists(find_rest(path, "")):
                    self._unproven[real_path(rest_of(path))].append(path)
        elif head.startswith(b"ustar", 257):
            self._add_tar(path)
        elif real_path(path) not in self._rests:
            self._add_csv(path)

    def add_object(self, source: Any) -> None:
        notes = UNIT_NOTES.get(str(getattr(source, "name", "")), "").encode()
        if type(source).__module__.startswith("graphblas."):
            matrix = source.new() if hasattr(source, "new") else source
            self._add_indexed(matrix.shape, matrix.to_coo(), notes)
        elif hasattr(source, "tocoo"):
            matrix = source.tocoo()
            self._add_indexed(matrix.shape, (*matrix.coords, matrix.data), notes)
        elif hasattr(source, "__arrow_c_stream__"):
            batches = pa.RecordBatchReader.from_stream(source)
            self._caveats += _caveats_in(batches.schema) or getattr(source, "attrs", {}).get("caveats", [])
            self._add_batches(batches)
        else:
            raise HypersumError("give a path, an Arrow or pandas table, or a GraphBLAS or SciPy matrix")

    def _add_parquet(self, path: Path) -> None:
        with pyarrow.parquet.ParquetFile(path) as file:
            metadata = file.schema_arrow.metadata or {}
            selection = metadata.get(b"hypersum.selection", b"").decode()
            self._caveats += _caveats_in(file.schema_arrow)
            if len(ends := re.findall(r'"rollup_(?:src|dst)":"([0-9,]+)"', selection)) == 2:
                self._note(Rollup(*map(parse_lengths, ends)))
            self._add_batches(file.iter_batches(1 << 20))

    def _add_csv(self, path: Path) -> None:
        with pa.input_stream(path) as stream:  # It unpacks by the name's ending, as the reader does.
            head = stream.read(_HEAD_BYTES)
        if not head:  # An empty `d4m` export.
            return
        if b"\0" in head:
            raise HypersumError("this is no CSV, Parquet, Matrix Market, GraphBLAS or tar file")
        unit = next((at for at in UNIT_NOTES if head.startswith(f"{D4M_MARK}{at}".encode())), "packets")
        names = None if b"src" in head.partition(b"\n")[0] else ["src", "dst", unit]
        if is_labelled := head.startswith(D4M_MARK.encode()):
            self._units.add(unit)  # It may have no other line.
        options = pyarrow.csv.ReadOptions(column_names=names, skip_rows=is_labelled, block_size=16 << 20)
        # By default a group called NA would be taken for an empty cell, and one called 007 for a number.
        as_text = pyarrow.csv.ConvertOptions(
            column_types={"src": pa.string(), "dst": pa.string()}, null_values=[""], strings_can_be_null=True
        )
        self._add_batches(pyarrow.csv.open_csv(path, read_options=options, convert_options=as_text))

    def _add_rest(self, path: Path, notes: bytes) -> None:
        """A file of that name may be left from another export, so the matrix's own note decides."""
        expected, digest, before = noted_rest(notes), noted_digest(notes), self._total
        rest = find_rest(path, digest)
        if expected and not exists(rest):
            raise HypersumError(f"its IPv6 and unaddressed packets are in {rest.name}: put that beside it")
        if expected:
            self._add_csv(rest)
            self._rests.add(real_path(rest))
        if expected and (found := self._total - before) != expected:
            raise HypersumError(
                f"{rest.name} has {found:,} packets, where its own had {expected:,}: export both files again"
            )
        if digest and digest_of(rest) != digest:
            raise HypersumError(
                f"{rest.name} is of another export, or has been changed: export both files again"
            )

    def _add_tar(self, path: Path) -> None:
        for name, data, rest, caveats in matrices_of_tar(path):
            self._caveats += parse_notes(caveats.read()) if caveats else []
            may_be_own = self._add_serialized(data, foreign=not rest)
            if noted_rest(notes := data[-_HEAD_BYTES:]):
                self._add_packed_rest(Path(name).name, rest, notes)
            elif may_be_own and not is_own(notes):
                raise HypersumError(
                    f"{name} doesn't say whether its {REST_SUFFIX} file is a part of it: "
                    "unpack them, and name both in a list if 0.4.0 exported them together"
                )

    def _add_packed_rest(self, name: str, packed: IO[bytes] | None, notes: bytes) -> None:
        with tempfile.TemporaryDirectory() as folder:
            if packed:
                with Path(folder, name + REST_SUFFIX).open("wb") as file:
                    shutil.copyfileobj(packed, file)
            self._add_rest(Path(folder, name), notes)

    def _add_serialized(self, data: bytes, *, foreign: bool) -> bool:
        """Return whether it may be an export."""
        gb = extra("graphblas")
        try:
            matrix = gb.Matrix.ss.deserialize(np.frombuffer(data, np.uint8))
        except gb.exceptions.GraphblasException as error:
            raise HypersumError(
                f"GraphBLAS can't read it ({type(error).__name__}): it may be cut short"
            ) from None
        # Nothing in such a file tells, and the wrong guess gives plausible addresses.
        foreign = not is_own(notes := data[-_HEAD_BYTES:]) and (foreign or matrix.dtype != "UINT64")
        self._has_foreign |= foreign
        if self._byte_order is None and foreign:
            raise HypersumError(
                'say how its addresses are numbered: byte_order="reversed" for what pcap2grb and trace2grb '
                'write by default, or byte_order="numeric" for pcap2grb -S'
            )
        self._add_indexed(matrix.shape, matrix.to_coo(), notes)
        return not foreign

    def _add_indexed(self, shape: Any, cells: tuple[Any, ...], notes: bytes = b"") -> None:
        rows, columns, numbers = cells
        if tuple(shape) != (_SIDE, _SIDE):
            raise HypersumError(
                f"its shape is {tuple(shape)}, and an index by IPv4 address needs 2^32 square"
            )
        ends = [end.astype(np.uint32)[:, None] for end in (rows, columns)]
        if self._byte_order == "reversed" and not is_own(notes):
            ends = [end.byteswap() for end in ends]
        self._note(noted_rollup(notes))
        self._units.add(noted_unit(notes))
        self._add(Section.SRC4, join(*(end.astype(np.uint64) for end in ends)), numbers)

    def _add_batches(self, batches: Iterable[pa.RecordBatch]) -> None:
        for batch in filter(len, batches):
            value = next((name for name in _VALUES if name in batch.schema.names), None)
            if value is None or not {"src", "dst"} <= set(batch.schema.names):
                raise HypersumError("a table needs the columns src, dst, and packets or value")
            if any(batch[name].null_count for name in ("src", "dst", value)):
                raise HypersumError("a row has an empty cell")
            self._units.add("packets" if value == "value" else value)
            src, dst = (_as_text(batch[name]) for name in ("src", "dst"))
            numbers = _as_numbers(batch[value]).to_numpy(zero_copy_only=False)
            is_ipv6 = [pc.match_substring(end, ":").to_numpy(zero_copy_only=False) for end in (src, dst)]
            if (mixed := np.flatnonzero(is_ipv6[0] != is_ipv6[1])).size:
                raise HypersumError(f"{src[mixed[0]]} and {dst[mixed[0]]} are not of one family")
            lost = pc.equal(src, "unaddressed").to_numpy(zero_copy_only=False)
            codes = [_reason_code(reason) for reason in dst.filter(lost).to_pylist()]
            self._add(Section.UNADDRESSED, np.array(codes, np.uint64)[:, None], numbers[lost])
            for section, kept in (Section.SRC4, ~is_ipv6[0] & ~lost), (Section.SRC6, is_ipv6[0]):
                ends = (self._addresses(end.filter(kept), n, section) for n, end in enumerate((src, dst)))
                self._add(section, join(*ends), numbers[kept])

    def _addresses(self, column: pa.Array, end: int, section: Section) -> Words:
        encoded, width, firsts = column.dictionary_encode(), section.address_size, bytearray()
        for word in encoded.dictionary.to_pylist():
            first, last = parse_range(word)
            if (
                len(first) != width
                or (bits := 8 * width if first == last else prefix_length(first, last)) is None
            ):
                raise HypersumError(f"{word!r} is not one address or prefix")
            self._require(end, width, bits)
            firsts += first
        return np.asarray(words_of(bytes(firsts), width)[encoded.indices.to_numpy()])

    def _note(self, rollup: Rollup) -> None:
        for end, lengths in enumerate((rollup.src, rollup.dst)):
            for width in V4, V6:
                self._require(end, width, lengths.bits(width))

    def _require(self, end: int, width: int, bits: int) -> None:
        if (known := self._lengths.setdefault((end, width), bits)) != bits:
            raise HypersumError(f"one end has prefixes of /{known} and /{bits}: an array has one length")

    def _add(self, section: Section, keys: Words, numbers: Values) -> None:
        if numbers.dtype.kind not in "biuf" or not np.isfinite(numbers).all():
            raise HypersumError("its values must be numbers")
        if len(keys):
            exact = numbers.dtype.kind != "f"
            self._parts[section].append(
                (keys, in_range(numbers).astype(np.int64) if exact else numbers.astype(float))
            )
            self._size += len(keys)
            self._total += int(numbers.sum()) if exact else 0
            if self._size > 1.25 * self._max_cells:  # Windows and hours repeat each other's cells.
                self._settle()

    def _settle(self) -> None:
        for section, parts in self._parts.items():
            cells = collected(section, *(np.concatenate(column) for column in zip(*parts, strict=True)))
            parts[:] = [(cells.keys, cells.counts)]
        self._size = sum(len(parts[0][0]) for parts in self._parts.values())
        check_size(self._size, self._max_cells)


def _as_text(column: pa.Array) -> pa.Array:
    """Arrow can't cast a dictionary of string views in one step, and Polars' categories are such."""
    if pa.types.is_dictionary(column.type):
        return column.dictionary.cast(pa.string()).take(column.indices)
    return column.cast(pa.string())


def _as_numbers(column: pa.Array) -> pa.Array:
    """SQL's sums of integers are decimals without a fraction, and stay exact."""
    if not pa.types.is_decimal(column.type):
        return column
    return column.cast(pa.float64() if column.type.scale > 0 else pa.int64())


def _caveats_in(schema: pa.Schema) -> list[str]:
    return list(map(str, json.loads((schema.metadata or {}).get(CAVEATS_KEY.encode(), b"[]"))))


def _reason_code(text: str) -> int:
    """Undo `reason_text`."""
    details = [0, *(int(number, 0) for number in re.findall(r"0x[0-9a-f]{1,8}|[1-9][0-9]{0,9}", text))]
    for code in (reason << 32 | detail for reason in range(256) for detail in details):
        if reason_text(code) == text:
            return code
    raise HypersumError(f"{text!r} is no reason for which a packet is unaddressed")
