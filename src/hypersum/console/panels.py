"""What each part of the hunt, host, drill and comparison pages shows, as a function of a pinned view."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, islice
from typing import cast, get_args

from msgspec import to_builtins
from msgspec.structs import asdict, replace

from hypersum.analysis.hunt import search as hunt
from hypersum.analysis.hunt.site import Site
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.kept.drill import as_rows, drill, parse_fields
from hypersum.analysis.lists.reader import entries
from hypersum.analysis.query import host, minutes, stats, top
from hypersum.analysis.query.breakdown import Breakdown, Sort
from hypersum.analysis.query.contacts import contacts
from hypersum.analysis.query.diff import (
    has_same_hours,
    largest_changes,
    require_apart,
    scaling_note,
    unlike_sides,
)
from hypersum.analysis.query.groups import Grouped, Groups
from hypersum.analysis.query.seen import End, seen
from hypersum.analysis.query.series import series
from hypersum.analysis.reader.labels import LABEL_FIELDS, Labels
from hypersum.analysis.reader.view import Each, View, totals_of
from hypersum.analysis.shared.addresses import ends_of
from hypersum.analysis.shared.selection import COLUMNS
from hypersum.analysis.shared.times import hours_text
from hypersum.console.heat import heat
from hypersum.console.query import (
    FieldError,
    Query,
    in_a_pages_words,
    is_set,
    narrowed,
    one_of,
    prefix_of,
    read,
)
from hypersum.errors import HypersumError
from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Summary
from hypersum.periods import HOURS
from hypersum.plan.table import may_come

TOP_SHOWN = 10
MAX_SHOWN = 10_000
MAX_MINUTES = 100_000


@dataclass(frozen=True, kw_only=True)
class _Summarized(View):
    """A view whose summary is known, so that the seven readers of it cost one pass over the tiles."""

    known: Summary

    def stored_summary(self, sections: Sequence[Section], top: int) -> Summary:
        return Summary({at: self.known.sections[at] for at in sections if at in self.known.sections})


def overview(view: View, _: Query) -> object:
    view = _Summarized(**vars(view), known=view.summary())
    return {
        "totals": view.totals(),
        "stats": stats.stats(view),
        "degrees": stats.degrees(view),
        "top": {by: top.top(view, by, TOP_SHOWN) for by in get_args(top.Measure)},
    }


def hourly(view: View, _: Query) -> object:
    return totals_of([view.where(hours=(hour,)) for hour in HOURS])


def ranking(view: View, query: Query, groups: Callable[[str], Groups]) -> object:
    grouped, by, n = _grouped(view, query, groups), query.get("by", ""), _length(query)
    return {"entries": grouped.top(by, n) if grouped else top.top(view, by, n)}


def quantities(view: View, query: Query, groups: Callable[[str], Groups]) -> object:
    return grouped.stats() if (grouped := _grouped(view, query, groups)) else stats.stats(view)


def _grouped(view: View, query: Query, groups: Callable[[str], Groups]) -> Grouped | None:
    both, src, dst = (read(query, field, groups) for field in ("group", "group_src", "group_dst"))
    return Grouped(view, (src or both, dst or both)) if both or src or dst else None


def sightings(view: View, query: Query) -> object:
    if not (listed := read(query, "either", lambda text: ends_of(entries([text], files=False)))):
        raise FieldError("either", "give the addresses to look for")
    view, ends = view.where(filter=replace(view.selection.filter, either=None)), get_args(End)
    found = contacts(view, listed, ends) if is_set(query, "links") else seen(view, listed, ends, unseen=False)
    shown = list(islice(rows := chain.from_iterable(found), _length(query)))
    return {"entries": shown, "matched": len(shown) + sum(1 for _ in rows)}


def volumes(view: View, query: Query) -> object:
    """It waits for the table, so it has a page of its own. `by` asks for one list alone."""
    if (by := query.get("by")) in ("service", "tap"):
        found = Breakdown(view, [by], Conditions(), "bytes", _length(query))
        rows = [row for batch in found.batches() for row in as_rows(batch)]
        return {
            "fields": [by],
            "entries": [row | {"first": None, "last": None} for row in rows],
            "matched": found.count,
        }
    if by:
        return {"entries": top.top(view, by, _length(query))}
    view = view.requiring("bytes")
    sums: dict[str, int] = {
        name: view.counting(name).totals().packets for name in COLUMNS[1:] if not view.lack(name)
    }
    return {"totals": view.counting("packets").totals(), **sums, "lacks": view.lack("opens")}


def findings(view: View, query: Query, site: Site | None = None) -> object:
    notes: list[str] = []
    found = hunt.hunt(
        view,
        site=site,
        recurring=is_set(query, "all"),
        lists_largest=True,
        names_versions=bool(query.get("version")),
        on_note=notes.append,
        on_lack=notes.append,
        on_baseline=notes.append,
    )
    spans = [{"hours_text": hours_text(finding.hours)} for finding in found]
    answer = {"found": [asdict(one) | span for one, span in zip(found, spans, strict=True)], "notes": notes}
    return answer if found else answer | {"instead": hunt.no_findings(view)}


def one_host(view: View, query: Query) -> object:
    found = host.host(view, str(prefix_of(query.get("address", ""))), _length(query), _each(query))
    by = view.selection.filter
    selected = {"src": narrowed(by.src, found.address), "dst": narrowed(by.dst, found.address)}
    awaited = any(map(may_come, view.manifests.values()))
    lack = {"lack_of_bytes": view.lack_of_bytes, "awaits_bytes": awaited} if view.lack_of_bytes else {}
    return asdict(found) | {"selected": selected} | lack


def drilled(view: View, query: Query) -> object:
    by, sort = (
        read(query, "fields", parse_fields) or ("proto", "dport"),
        one_of(query, "sort", get_args(Sort)),
    )
    with drill(view, by, _conditions(view, query), sort, _length(query)) as found:
        return {"fields": by, "entries": list(found.rows), "matched": found.count}


def by_minute(view: View, query: Query) -> object:
    names, notes = read(query, "by", minutes.names_of) or minutes.names_of(()), list[str]()
    sort, n = one_of(query, "sort", get_args(Sort)), _length(query) if query.get("n") else None
    batches = minutes.minutes(view, names, _conditions(view, query), notes.append, sort or "time", n)
    rows = list(islice(chain.from_iterable(map(as_rows, batches)), MAX_MINUTES + 1))
    if len(rows) > MAX_MINUTES:
        raise HypersumError(f"these are over {MAX_MINUTES:,} rows: select less, or use `hypersum minutes`")
    return {"entries": rows, "notes": notes}


def _conditions(view: View, query: Query) -> Conditions:
    days = view.asked.days
    options = {"proto": "proto", "port": "port", "from": "start", "to": "end"}
    for field, option in options.items():  # One by one first, so that a mistake names its field.
        read(query, field, lambda text: Conditions.parse(days, **{option: text}))  # noqa: B023
    given = {option: read(query, field, str) for field, option in options.items()}
    try:
        return Conditions.parse(days, **given)
    except HypersumError as error:  # Each is right by itself, so the two times are in the wrong order.
        raise FieldError("to", in_a_pages_words(error)) from None


def changes(view: View, against: View, query: Query) -> object:
    if not has_same_hours(view.selection, against.selection):  # Those are two versions.
        require_apart(view.selection, against.selection)
    only, scaled = one_of(query, "only", ("new", "gone")), scaling_note(view, against)
    largest, matched = largest_changes(view, against, _length(query), new=only == "new", gone=only == "gone")
    return {"entries": largest, "matched": matched} | ({"scaled": scaled} if scaled else {})


def with_caveats(answer: object, sides: list[View]) -> object:
    """Add `caveats` as `--json` does: to the object, or to a list's first."""
    notes = [note for side in sides for note in side.notes() if note.is_doubt]
    notes += unlike_sides(*sides) if len(sides) > 1 else ()
    if not (notes and answer):
        return answer
    plain, told = to_builtins(answer), {"caveats": [*{note.text: note for note in notes}.values()]}
    return plain | told if isinstance(plain, dict) else [plain[0] | told, *plain[1:]]


def labelled(answer: object, labels: Labels) -> object:
    """Add `labels`: the name of each address in the answer that has one."""
    if not labels or not isinstance(answer, dict):
        return answer
    names = {text: labels.of(text) for text in set(_addresses(to_builtins(answer)))}
    return answer | {"labels": {text: name for text, name in names.items() if name}}


def _addresses(value: object) -> Iterator[str]:
    if isinstance(value, dict):
        yield from (value[field] for field in LABEL_FIELDS if isinstance(value.get(field), str))
        value = list(value.values())
    for item in value if isinstance(value, list | tuple) else ():
        yield from _addresses(item)


def _each(query: Query) -> Each:
    return cast(Each, query.get("each") or "hour")  # `View.split` checks it.


def _length(query: Query) -> int:
    if not 1 <= (n := read(query, "n", int) or TOP_SHOWN) <= MAX_SHOWN:
        raise HypersumError(f"a list has 1 to {MAX_SHOWN:,} rows here: use `hypersum export` for more")
    return n


PANELS: dict[str, Callable[[View, Query], object]] = {
    "overview": overview,
    "hourly": hourly,
    "heat": heat,
    "series": lambda view, query: series(view, _each(query)),
    "seen": sightings,
    "bytes": volumes,
    "findings": findings,
    "host": one_host,
    "drill": drilled,
    "minutes": by_minute,
}
