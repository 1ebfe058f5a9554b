"""The four sums of each minute, for all packets or by tap and destination."""

from collections.abc import Callable, Iterable, Iterator, Sequence

from msgspec.structs import replace

from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.query.breakdown import Breakdown, Columns, Sort
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import COLUMNS
from hypersum.errors import HypersumError

FIELDS = ("tap", "dst")
MINUTE_US = 60 * 10**6


def names_of(by: str | Iterable[str]) -> list[str]:
    """Return the columns of minutes that are listed by these fields, as users type them."""
    fields = [name.strip() for item in ([by] if isinstance(by, str) else by) for name in item.split(",")]
    if unknown := [name for name in fields if name not in FIELDS]:
        raise HypersumError(f"--by {unknown[0]!r}: minutes are kept by {' and by '.join(FIELDS)}")
    return ["time", *dict.fromkeys(fields), *COLUMNS]


def minutes(
    view: View,
    names: Sequence[str],
    conditions: Conditions,
    on_lack: Callable[[str], None],
    sort: Sort = "time",
    top: int | None = None,
) -> Iterator[Columns]:
    """Return batches of rows, with the columns that `names_of` gave. A minute without packets has no row.

    A minute that `conditions` cuts is given whole. `on_lack` is told if quiet destinations are left out.
    """
    if top is not None and not 0 < top < 2**63:
        raise HypersumError(f"-n {top}: ask for at least one row, or leave it out for all")
    conditions = replace(conditions, from_us=conditions.from_us // MINUTE_US * MINUTE_US)
    found = Breakdown(view, ["minute", *names[1 : -len(COLUMNS)]], conditions, sort, top, on_lack)
    return (dict(zip(names, columns.values(), strict=True)) for columns in found.batches())
