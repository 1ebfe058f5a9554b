"""Every selection on every column of made-up tables, against plain sums. Tiles are cut within links."""

import random
from collections import Counter
from functools import partial
from ipaddress import ip_address, ip_network

import pytest

from hypersum.analysis.export import text
from hypersum.analysis.jobs import (
    key_spans,
    row_choice,
    scan,
    scan_plans,
    scan_slices,
    sweep,
)
from hypersum.analysis.jobs.reductions import Take
from hypersum.analysis.jobs.row_choice import service_numbers
from hypersum.analysis.jobs.scan_plans import TileList
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.kept.drill import as_rows, drill
from hypersum.analysis.lists.reader import entries
from hypersum.analysis.query import breakdown, minutes, stats
from hypersum.analysis.query.diff import largest_changes
from hypersum.analysis.query.host import host
from hypersum.analysis.query.seen import seen
from hypersum.analysis.query.series import series
from hypersum.analysis.query.top import top
from hypersum.analysis.reader import table
from hypersum.analysis.reader.columns import as_links, listed_apart
from hypersum.analysis.reader.sites import Here
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import ends_of
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.services import service_text
from hypersum.errors import HypersumError, NotFound
from hypersum.matrix import tile
from hypersum.matrix.keys import LAST, Section
from hypersum.matrix.table import Fields, column_of
from tests.analysis.stores import ARP
from tests.matrix.oracle import items
from tests.support.analysis.tables import COLUMNS, HEAVY, Tables, facts, sums

ONE, TWO, OLD, MIXED, THIN = (f"2027-01-0{n}" for n in range(1, 6))
BUSY = HEAVY[1], "2001:db8:1::1"
FACTS = {
    ONE: facts(ONE, ["east", "west", "north"], 900),
    TWO: facts(TWO, ["south", "west", "east"], 500),
    OLD: facts(OLD, ["east"], 400),
    MIXED: facts(MIXED, ["east", "west"], 400),
    THIN: facts(THIN, ["east", "west"], 300),
}
LATE = next(one for one in FACTS[THIN] if one.dst == "10.0.0.3")  # A late minute of a quiet destination.
OLDER = {*FACTS[OLD], *FACTS[MIXED][:250]}


@pytest.fixture(scope="module")
def store():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(tile, "BLOCK_CELLS", 8)
        made = Tables().add(FACTS[ONE]).add(FACTS[TWO]).add([], FACTS[OLD])
        made.add(FACTS[MIXED][250:], FACTS[MIXED][:250])
    return made.add(
        FACTS[THIN], without=["quiet minutes"], has_minutes=lambda one: one.dst in BUSY or one is LATE
    )


@pytest.fixture(params=[False, True], ids=["whole", "cut small"])
def limits(request, monkeypatch):
    if request.param:
        monkeypatch.setattr(scan, "SCAN_CELLS", 70)
        monkeypatch.setattr(scan_slices, "HELD_BYTES", 300)
        monkeypatch.setattr(scan_plans, "MAX_TILES", 3)
        monkeypatch.setattr(sweep, "REPLY_BYTES", 1500)
        monkeypatch.setattr(row_choice, "decode", in_small_chunks)
        monkeypatch.setattr(row_choice, "batched", iter)


def in_small_chunks(*arguments, **options):
    chunks = tile.decode(*arguments, **options)
    return (cells[at : at + 7] for cells in chunks for at in range(0, len(cells), 7))


def opened(store, days, **options):
    return View.open(store, Selection.parse(days, **options))


def inside(address, prefixes):
    return address not in ARP and any(ip_address(address) in ip_network(one) for one in prefixes)


def chosen(days, hour=None, tap=None, service=None, src=None, dst=None, either=None, new_since=None, **_):
    """Return the facts that a selection adds up."""
    old = {(one.src, one.dst) for one in FACTS[ONE]} | {ARP} if new_since else ()
    return [
        one
        for day in days.split(",")
        for one in FACTS[day]
        if (not hour or str(one.hour) in hour.split(",")) and (not tap or one.tap in tap)
        if not service or (service == one.service if one in OLDER else one.has(service))
        if (not src or inside(one.src, src)) and (not dst or inside(one.dst, dst))
        if not either or inside(one.src, either) or inside(one.dst, either)
        if (one.src, one.dst) not in old
    ]


def link_of(one, rollup=None, **_):
    if not rollup or (one.src, one.dst) == ARP:
        return one.src, one.dst
    return tuple(str(ip_network((end, 48 if ":" in end else 24), strict=False)) for end in (one.src, one.dst))


def links(days, count="packets", min_packets=1, **options):
    found = sums(chosen(days, **options), lambda one: link_of(one, **options), [count])
    return {link: value for link, (value,) in found.items() if value >= min_packets}


def ends_in(view, cells):
    return zip(
        *map(text.to_list, text.key_text(as_links(cells, "packets"), view.selection.rollup)), strict=True
    )


def cells_of(view):
    found = [
        pair
        for cells in view.cells()
        for pair in zip(ends_in(view, cells), cells.counts.tolist(), strict=True)
    ]
    assert len(dict(found)) == len(found)
    return dict(found)


def drawn(seed):
    """Return some days and a selection that they can answer."""
    rng = random.Random(seed)
    days = rng.choice([ONE, TWO, f"{ONE},{TWO}", f"{ONE},{TWO}", OLD, MIXED, f"{TWO},{OLD},{MIXED}"])
    is_new = not {OLD, MIXED} & {*days.split(",")}
    some = {
        "count": COLUMNS if is_new else COLUMNS[:2],
        "service": ["tcp/30003", "tcp/443", "udp/none", "icmp", "tcp/0"],
        "hour": ["5", "0,23", "6,7"],
        "tap": [["east"], ["west", "east"]] if is_new else [None],
        rng.choice(["src", "dst", "either"]): [[HEAVY[0]], [HEAVY[1]], ["10.0.1.0/24", "2001:db8:1::/48"]],
        "rollup": ["24,48"],
        "min_packets": [3, 2**34],
        "new_since": ["1d" if days == TWO else None],
    }
    options = {name: rng.choice(values) for name, values in some.items() if rng.random() < 0.45}
    if options.get("service") == "tcp/30003" and not is_new:
        options["service"] = "tcp/443"
    return days, options | ({"hour": None} if "service" in options and not is_new else {})


@pytest.mark.parametrize("seed", range(60))
def test_a_selection_has_the_sums_of_its_column(store, limits, seed):
    days, options = drawn(seed)
    view, expected = opened(store, days, **options), links(days, **options)
    assert cells_of(view) == expected
    addressed = {link: value for link, value in expected.items() if link != ARP}
    assert [link.value for link in top(view, "links", 3)] == sorted(addressed.values(), reverse=True)[:3]
    found = stats.stats(view)
    assert (found.n_packets, found.n_links) == (sum(addressed.values()), len(addressed))
    assert found.n_destinations == len({dst for _, dst in addressed})


@pytest.mark.parametrize("seed", range(100, 160))
def test_rows_have_the_sums_of_their_fields(store, limits, seed):
    (days, options), rng = drawn(seed), random.Random(-seed)
    view, kept = opened(store, days, **options), links(days, **options)
    is_new = not view.lack("taps")
    fields = (
        ["service", "tap", "hour"]
        if is_new
        else ["hour"] * (not options.get("service"))
        if seed % 2
        else ["service"] * (not options.get("hour"))
    )
    by, columns = [name for name in fields if rng.random() < 0.7], COLUMNS[: 4 if is_new else 2]

    def key(one):
        own = one._asdict() | {"service": options.get("service") or one.service, "hour": one.hour}
        return *link_of(one, **options), *map(own.get, by)

    is_picked = options.get("min_packets")
    own = [one for one in chosen(days, **options) if not is_picked or link_of(one, **options) in kept]
    found, keys, taps = {}, [], [None, *table.tap_names(view)]
    for rows in table.rows(view, by, columns):
        keys += map(rows.key, range(len(rows)))
        values = {
            "service": map(service_text, service_numbers(rows).tolist()),
            "tap": map(taps.__getitem__, Fields(rows).tap),
            "hour": Fields(rows).time.tolist(),
        }
        named = (
            (*ends, *rest) for ends, *rest in zip(ends_in(view, rows), *map(values.get, by), strict=True)
        )
        found |= zip(
            named, zip(*(column_of(rows, name).tolist() for name in columns), strict=True), strict=True
        )
    assert keys == sorted(set(keys))
    assert found == sums(own, key, columns)


def test_rows_keep_both_ports(store, limits):
    view = opened(store, f"{ONE},{TWO}", src=[HEAVY[0]])
    found = {
        (*ends, source, destination): (packets,)
        for rows in table.rows(view, ["ports"])
        for ends, protocol, source, destination, packets in zip(
            ends_in(view, rows),
            *(Fields(rows)[name].tolist() for name in ("protocol", "source_port", "destination_port")),
            rows.counts.tolist(),
            strict=True,
        )
        if protocol == 6
    }
    own = [one for one in chosen(f"{ONE},{TWO}", src=[HEAVY[0]]) if one.protocol == 6]
    assert found == sums(own, lambda one: (one.src, one.dst, *one.ports), ["packets"])


@pytest.mark.parametrize(
    "options",
    [{"count": "opens"}, {"tap": ["west"], "service": "tcp/30003"}, {"count": "bytes", "rollup": "24,48"}],
)
def test_each_hour_has_its_own_sums(store, limits, options):
    days = f"{ONE},{TWO}"
    for point in series(opened(store, days, **options), "hour"):
        expected = links(point.day, hour=str(point.hour), **options)
        assert (point.packets, point.links) == (sum(expected.values()), len(expected.keys() - {ARP}))


@pytest.mark.parametrize(
    "options", [{"count": "opens"}, {"tap": ["east"], "new_since": "1d", "rollup": "24,48"}]
)
def test_each_hour_is_listed_apart(store, limits, options):
    view = opened(store, TWO, **options)
    points = series(view, "hour")
    for ((_, hour), chunks), point in zip(
        listed_apart(view, [view.selection.column], "hour"), points, strict=True
    ):
        rows = (as_links(cells, view.selection.column) for cells in chunks)
        found = [pair for own in rows for pair in zip(ends_in(view, own), own.counts.tolist(), strict=True)]
        assert (
            len(found) == len(expected := links(TWO, hour=str(hour), **options)) and dict(found) == expected
        )
        assert point.packets == sum(expected.values())


@pytest.mark.parametrize(
    "ask",
    [
        lambda view: series(view, "hour"),
        lambda view: series(view.new_since("1d"), "hour"),
        lambda view: [[*own] for _, own in listed_apart(view, ["opens", "bytes"], "hour")],
    ],
)
def test_the_hours_of_a_table_share_one_reading(store, ask):
    def bytes_read(ask):
        view = opened(store, TWO, count="opens")
        view.pages()
        store.read.clear()
        ask(view)
        return sum(store.read[blob] for blob in store.of_tables)

    bytes_read(ask)  # The lists of tiles are read only once, perhaps by an earlier test.
    assert 0 < bytes_read(ask) < 2 * bytes_read(lambda view: view.totals())


def test_host_seen_and_diff_read_any_column(store, limits):
    options = {"count": "opens", "tap": ["west"]}
    view = opened(store, f"{ONE},{TWO}", **options)
    own = chosen(f"{ONE},{TWO}", **options)
    profile = host(view, HEAVY[0])
    sent = sums(
        [one for one in own if one.src == HEAVY[0]], lambda one: (one.day, one.hour), ["opens", "bytes"]
    )
    assert {
        (one.day, one.hour): (one.sent, one.sent_bytes) for one in profile.hours if one.sent or one.sent_bytes
    } == sent
    ((sighting,),) = seen(view, ends_of(entries([HEAVY[1]])), ("src", "dst"), unseen=False)
    opens = [one for one in own if HEAVY[1] in (one.src, one.dst) and one.opens]
    times = sorted(f"{one.day}T{one.hour:02}:00:00Z" for one in opens)
    assert (sighting.packets, sighting.first, sighting.last) == (len(opens), times[0], times[-1])
    now, before = links(TWO, **options), links(ONE, **options)
    changes, _ = largest_changes(view.where(days=(TWO,)), view.where(days=(ONE,)), 1000)
    differ = {link: now.get(link, 0) - before.get(link, 0) for link in (now.keys() | before.keys()) - {ARP}}
    assert {(one.src, one.dst): one.change for one in changes} == {link: n for link, n in differ.items() if n}


@pytest.mark.parametrize("days", [ONE, f"{ONE},{OLD},{MIXED}"])
@pytest.mark.parametrize("options", [{}, {"dst": [HEAVY[1]]}])
def test_stats_have_each_hours_bytes(store, days, options):
    parts = opened(store, days, **options).split("hour")
    own = [one for one in chosen(days, **options) if one.src != ARP[0]]
    expected = sums(own, lambda one: (one.day, one.hour), ["bytes"])
    assert stats.sizes_of([*parts.values()]) == [expected.get(period, [0])[0] for period in parts]


def test_a_plain_question_about_links_reads_nothing_of_the_table(store):
    store.read.clear()
    view = opened(store, f"{ONE},{TWO}", hour="5,6", either=["10.0.1.0/24"], min_packets=2)
    assert cells_of(view) and top(view, "fan-in") and series(view, "hour") and stats.stats(view).n_links
    assert store.read and not store.read.keys() & store.of_tables
    assert top(view.where(min_packets=1), "src-opens")
    assert store.read.keys() & store.of_tables


def test_bands_that_share_a_link_reach_no_lower_than_their_request(store):
    link = Section.SRC4_ROWS.prefix + bytes(7) + b"\5"
    lists = TileList(link[:1], key_spans.after(link), b""), TileList(link, LAST, b"")
    job = sweep.Sweep(scan.Recipe(Section.SRC4_ROWS, Take()), ((lists,),), lo=link + b"\x80")
    steps = job._bands(Here(store, store.teams), [(job.lo, LAST)])
    assert [(step.rest.lo, step.rest.hi) for step in steps] == [(job.lo, LAST)]


@pytest.mark.parametrize("most", [70, 400])
def test_a_reduction_of_rows_gets_each_link_whole_unless_no_scan_could_hold_it(store, monkeypatch, most):
    def apply(self, layers, real=Take.apply):
        parts.update(set(ends_in(view, layers[0])))
        return real(self, layers)

    view, parts = opened(store, ONE), Counter()
    read = partial(table.rows, view, ["ports", "tap", "hour"])
    monkeypatch.setattr(table, "tap_names", lambda _: [])  # The stored numbers stay, and nothing is folded.
    expected = items(read())
    monkeypatch.setattr(Take, "reads_rows", True)
    monkeypatch.setattr(Take, "apply", apply)
    monkeypatch.setattr(scan, "SCAN_CELLS", most)
    monkeypatch.setattr(scan_slices, "BLOCK_CELLS", 8)
    assert items(read()) == expected
    assert parts.keys() == links(ONE).keys()
    assert [link for link, count in parts.items() if count > 1] == [HEAVY] * (most == 70)


def test_a_huge_link_is_added_up_without_holding_its_tiles(store, monkeypatch):
    monkeypatch.setattr(scan_slices, "HELD_BYTES", 1)
    monkeypatch.setattr(scan_slices, "FETCHED_FIRST", 1)
    most, choose = [0], scan_slices.ScanSlices._choose
    monkeypatch.setattr(
        scan_slices.ScanSlices, "_choose", lambda own, one: (most.append(len(own._held)), choose(own, one))
    )
    options = {"count": "opens", "src": HEAVY[:1], "dst": HEAVY[1:]}
    assert cells_of(opened(store, ONE, **options)) == links(ONE, **options)
    assert len(most) > 4 and max(most) == 1


@pytest.mark.parametrize("by", ["service", "tap,hour", "src,tap", "dst,proto", "hour,service,src,dst"])
def test_lists_by_tap_and_by_service(store, limits, by):
    days, fields = f"{ONE},{TWO}", by.split(",")

    def key(one):
        named = {"hour": f"{one.day}T{one.hour:02}:00:00Z", "proto": None if one.protocol < 0 else one.proto}
        return tuple(named[name] if name in named else getattr(one, name) for name in fields)

    with drill(opened(store, days), fields, Conditions(), "opens") as found:
        rows = list(found.rows)
    assert {tuple(map(row.get, fields)): tuple(map(row.get, COLUMNS)) for row in rows} == sums(
        chosen(days), key
    )
    assert [row["opens"] for row in rows] == sorted((row["opens"] for row in rows), reverse=True)


@pytest.mark.parametrize("by", ["src,dst,service", "dst,minute"])
def test_the_largest_rows_are_found_without_holding_the_others(store, monkeypatch, by):
    def listed(n):
        view = opened(store, f"{ONE},{TWO}", dst=["0.0.0.0/0", "::/0"])
        with drill(view, by.split(","), Conditions(), "accepts", n) as found:
            return list(found.rows), found.count, found.packets

    rows, *totals = listed(None)
    monkeypatch.setattr(breakdown, "MAX_ROWS", len(rows) // 3)
    assert listed(3) == (rows[:3], *totals)
    with pytest.raises(HypersumError, match="give -n"):
        listed(None)


def minutes_of(view, by=(), conditions=None, on_lack=pytest.fail):
    names = minutes.names_of(by)
    rows = [
        row
        for own in minutes.minutes(view, names, conditions or Conditions(), on_lack)
        for row in as_rows(own)
    ]
    assert [row["time"] for row in rows] == sorted(row["time"] for row in rows)
    return {tuple(map(row.get, names[:-4])): tuple(map(row.get, COLUMNS)) for row in rows}


def by_minute(found, by=()):
    def key(one):
        return f"{one.day}T{one.hour:02}:{one.minute % 60:02}:00Z", *(getattr(one, name) for name in by)

    return sums([one for one in found if "dst" not in by or one.src != ARP[0]], key)


@pytest.mark.parametrize("by", [(), ("tap",), ("dst", "tap")])
@pytest.mark.parametrize(
    "options", [{}, {"tap": ["west"], "hour": "5,23"}, {"dst": ["10.0.1.0/24", BUSY[1]]}]
)
def test_minutes_of_taps_and_destinations(store, limits, by, options):
    days = f"{ONE},{TWO}"
    assert minutes_of(opened(store, days, **options), by) == by_minute(chosen(days, **options), by)


def test_minutes_between_two_times(store):
    conditions = Conditions.parse([ONE], start="05:01", end=f"{ONE}T06:01:00Z")
    own = [one for one in FACTS[ONE] if 301 <= one.minute < 361]
    assert minutes_of(opened(store, ONE), (), conditions) == by_minute(own)


def test_a_destination_has_minutes_only_if_they_are_whole(store):
    lacks, late = [], LATE.dst
    assert late not in BUSY and len([one for one in FACTS[THIN] if one.dst == late]) > 1
    found = minutes_of(opened(store, THIN), ["dst"], on_lack=lacks.append)
    assert found == by_minute([one for one in FACTS[THIN] if one.dst in BUSY], ["dst"])
    quiet = {one.dst for one in FACTS[THIN]} - {*BUSY, ARP[1]}
    assert len(lacks) == 1 and f" {len(quiet)} selected" in lacks[0]
    assert minutes_of(opened(store, THIN, dst=BUSY, tap=["east"])) == by_minute(
        chosen(THIN, dst=BUSY, tap=["east"])
    )
    for dst in [late], ["10.0.0.0/8"]:
        with pytest.raises(NotFound, match="only busy destinations"):
            minutes_of(opened(store, THIN, dst=dst))
    with pytest.raises(HypersumError, match="by tap and by destination"):
        minutes_of(opened(store, ONE, src=[HEAVY[0]]))


def test_a_day_on_which_a_destination_was_quiet_does_not_hide_its_other_days(store):
    lacks, view = [], opened(store, f"{ONE},{THIN}", dst=[LATE.dst])
    found = minutes_of(view, ["dst"], on_lack=lacks.append)
    assert found and found == by_minute(chosen(ONE, dst=[LATE.dst]), ["dst"])
    assert [lack.split()[0] for lack in lacks] == [THIN]
    with pytest.raises(NotFound, match=THIN):
        minutes_of(view)


@pytest.mark.parametrize(
    ("service", "told"),
    [("tcp/1023", [OLD, MIXED]), ("udp/1", [OLD, MIXED]), ("tcp/0", []), ("udp/none", []), ("icmp", [])],
)
def test_readers_of_a_low_port_are_told_which_days_have_only_lower_ports(store, service, told):
    view = opened(store, f"{ONE}..{THIN}", service=service)
    notes = [note for note in view.notes() if note.kind == "lower_port"]
    assert [note.day for note in notes if note.is_doubt] == told
    # These make an empty answer end with status 3, so that it can't pass for a quiet service.
    assert [note.day for note in notes if note.text in view.warnings()] == told


@pytest.mark.parametrize("day", [OLD, MIXED])
@pytest.mark.parametrize(
    ("column", "ask"),
    [
        ("opens", lambda view: top(view, "src-opens")),
        ("accepts", lambda view: view.counting("accepts")),
        ("taps", lambda view: view.of_taps(["east"]).in_bytes()),
        ("taps", lambda view: table.rows(view, ["tap"], ["bytes"])),
        ("ports of both ends", lambda view: table.rows(view, ["ports"], ["bytes"])),
        ("ports of both ends", lambda view: view.reading(service=7 << 17 | 1025)),
        ("ports of both ends", lambda view: opened(view.source, max(view.manifests), service="udp/65535")),
        ("services by hour", lambda view: view.reading(service=7 << 17).where(hours=(5,)).totals()),
        ("services by hour", lambda view: table.rows(view, ["service", "hour"], ["bytes"])),
        ("minutes", minutes_of),
    ],
)
def test_an_older_day_names_the_column_that_it_lacks(store, day, column, ask):
    with pytest.raises(NotFound, match=f"{day} has no {column}, .*rebuild"):
        ask(opened(store, f"{ONE},{day}"))
