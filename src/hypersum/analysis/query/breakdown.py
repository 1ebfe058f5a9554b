"""Packets and bytes by address, protocol and service, from the stored matrices and with no capture read."""

from collections.abc import Collection, Iterator, Sequence
from typing import Any

import numpy as np

from hypersum.analysis.columns import Sized, sized
from hypersum.analysis.export import text
from hypersum.analysis.rows import largest
from hypersum.analysis.selection import Lengths, Rollup
from hypersum.analysis.services import NONE
from hypersum.analysis.view import View
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells, Words, count_keys
from hypersum.matrix.keys import Section
from hypersum.matrix.services import PORT_BITS

FIELDS = ("src", "dst", "proto", "service")
MAX_ROWS = 20_000_000  # They are held here, in about 1 GB.
BATCH_ROWS = 10_000


class Breakdown:
    def __init__(self, view: View, by: Sequence[str], protocols: Collection[int] = ()) -> None:
        chosen, whole, self._by = view.selection, Lengths(0, 0), by
        ends = (getattr(chosen.rollup, end) if end in by else whole for end in ("src", "dst"))
        self._rollup, held, count = Rollup(*ends), dict[Section, list[Words]](), 0
        kept = np.uint64(2**32 - 1 if "service" in by else 511 << PORT_BITS if "proto" in by else 0)
        for rows in sized(view.where(rollup=self._rollup, min_packets=1), with_bytes=True, by_service=True):
            cells, sizes, services = rows
            assert sizes is not None
            assert services is not None
            section, links = cells.section, cells.keys
            if "dst" not in by and ("src" not in by or section is Section.UNADDRESSED):
                section, links = Section.UNADDRESSED, np.zeros((len(cells), 1), np.uint64)
            table = np.column_stack([links, services & kept, cells.counts, sizes])
            table = table[np.isin(services >> PORT_BITS, [n + 1 for n in protocols])] if protocols else table
            held.setdefault(section, []).append(table)
            if (count := count + len(table)) > MAX_ROWS:
                raise HypersumError(
                    f"over {MAX_ROWS:,} rows would have to be ranked: select fewer, "
                    "or use `top --by link-bytes` or `export --by-service`"
                )
        sums = (_added(section, np.concatenate(held.pop(section))) for section in sorted(held))
        self._parts = [rows.part(rows.cells.counts >= chosen.min_packets) for rows in sums]
        self.count = sum(len(rows.cells) for rows in self._parts)
        self.packets = sum(int(rows.cells.counts.sum()) for rows in self._parts)

    def ranked(self, sort: str, top: int | None) -> Iterator[dict[str, list[Any]]]:
        """Yield batches of rows as columns, the largest first. A tie goes to the lower key."""
        each = [rows.cells.counts if sort == "packets" else rows.bytes for rows in self._parts]
        values = np.concatenate([np.empty(0, np.uint64), *(own for own in each if own is not None)])
        order = largest(values, top or len(values))
        order = order[np.argsort(~values[order], kind="stable")]
        for places in (order[at : at + BATCH_ROWS] for at in range(0, len(order), BATCH_ROWS)):
            columns = {name: np.empty(len(places), object) for name in (*self._by, "packets", "bytes")}
            for rows in self._parts:
                if (own := (places >= 0) & (places < len(rows.cells))).any():
                    named = self._named(rows.part(places[own]))
                    for name, column in columns.items():
                        column[own] = named[name]
                places = places - len(rows.cells)
            yield {name: column.tolist() for name, column in columns.items()}

    def _named(self, rows: Sized) -> dict[str, list[Any]]:
        src, dst, packets, sizes, services = map(
            text.to_list, (*text.key_text(rows.cells, self._rollup), *text.value_text(rows))
        )
        protocols = [None if name == NONE else name.partition("/")[0] for name in services]
        values = src, dst, protocols, services, list(map(int, packets)), list(map(int, sizes))
        return dict(zip((*FIELDS, "packets", "bytes"), values, strict=True))


def _added(section: Section, table: Words) -> Sized:
    """Add up the rows that have the same link and service."""
    wide, keys = (section or Section.SRC4).with_service, table[:, :-2]
    cells, sizes = (count_keys(wide, keys, table[:, column]) for column in (-2, -1))
    return Sized(Cells(section, cells.keys[:, :-1], cells.counts), sizes.counts, cells.keys[:, -1])
