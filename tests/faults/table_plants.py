"""More errors like those of `plants.py`, for the days of `judge_tables.py`."""

import json

from tests.faults import judge_tables

HOUR, SRC, DST, SERVICE, TAP, PACKETS, BYTES, OPENS, ACCEPTS = range(9)


def _reads(history):
    """Yield each sound read, with its day and how much it has of each file."""
    for day in judge_tables.days(history):
        for event in day.events["table-read"]:
            if shown := day.explain(event["reply"]):
                yield day, event, shown


def _answer(history, event, rows):
    history.extra["planted"], event["reply"] = json.dumps(list(rows)), "planted"


def _rows(day, shown):
    return [[*key, *sums] for key, sums in day.table(shown).items()]


def _moved(column):
    def plant(history):
        """One unit of a sum goes to another row of the same file, so that every total is right."""
        day, event, shown = next(read for read in _reads(history) if sum(read[2].values()) > 1000)
        rows = _rows(day, shown)
        giver = next(row for row in rows if row[column])
        taker = next(row for row in rows if row is not giver and row[SERVICE] == giver[SERVICE])
        giver[column] -= 1
        taker[column] += 1
        _answer(history, event, rows)
        return "table"

    return plant


def _swapped(column):
    def plant(history):
        """Two rows have each other's value of one key."""
        day, event, shown = next(read for read in _reads(history) if sum(read[2].values()) > 1000)
        first, *rest = rows = _rows(day, shown)
        other = next(row for row in rest if row[column] != first[column] and row[BYTES] != first[BYTES])
        first[column], other[column] = other[column], first[column]
        _answer(history, event, rows)
        return "table"

    return plant


def wrong_minute(history):
    event = next(iter(history.answered("table-minutes")))
    first, *rest = json.loads(history.body(event["reply"]))
    _answer(history, event, [[first[0] + 1, *first[1:]], *rest])
    return "table"


def batch_counted_twice(history):
    """The last ten packets of each of a tap's files, which may still have more to come, are added again."""
    day, event, shown = next(read for read in _reads(history) if max(read[2].values()) > 100)
    tap = day.files[max(shown, key=shown.get)].tap
    again = (
        [minute // 60, src, dst, service, tap, 1, *sums]
        for name, file in day.files.items()
        for minute, src, dst, service, *sums in file.packets[: shown[name] * (file.tap == tap)][-10:]
    )
    _answer(history, event, [*_rows(day, shown), *again])
    return "table"


def _left_out(reason, promise):
    def plant(history):
        """A publication lacks the last packet that was vouched for in this way."""
        for day, event, shown in _reads(history):
            doubted = day.named("table-retracting", event["end"])
            for name, (packets, why) in day.owed(event).items():
                if why == reason and name not in doubted and not day.files[name].borrows:
                    _answer(history, event, _rows(day, shown | {name: packets - 1}))
                    return promise
        raise LookupError(reason)

    return plant


def _retracted_back(archive):
    def plant(history):
        for day, event, shown in _reads(history):
            if event["archive"] == archive and (gone := day.named("table-retracted", event["start"])):
                _answer(history, event, _rows(day, shown | {min(gone): len(day.files[min(gone)].packets)}))
                return "retract"
        raise LookupError("no read follows a retraction")

    return plant


def _borrower(history, name):
    return next(
        (day, event, shown, day.files[name]) for day, event, shown in _reads(history) if shown.get(name)
    )


def overlap_counted_once(history):
    """The frames that two writers both recorded are left out of the second's file."""
    day, event, shown, file = _borrower(history, "byhand/overlap")
    own = [packet for packet in file.packets if packet[3] == file.packets[-1][3]]
    day.files["byhand/overlap"] = file._replace(packets=own)
    _answer(history, event, _rows(day, shown))
    return "table"


def slice_counted(history):
    """A slice that was turned away counts too, beside the one that was sent as separate."""
    day, event, shown, file = _borrower(history, "byhand/separate")
    day.files["again"] = file
    _answer(history, event, _rows(day, shown | {"again": len(file.packets)}))
    return "table"


def table_goes_back(history):
    """A snapshot has one packet fewer of a file than an earlier read had."""
    for day, earlier, had in _reads(history):
        name = max((name for name in had if name not in day.named("table-retracting", 10**9)), key=had.get)
        for event in day.events["table-read"]:
            if had[name] and event["so_far"] and event["start"] > earlier["end"]:
                _answer(history, event, _rows(day, day.explain(event["reply"]) | {name: had[name] - 1}))
                return "P4"
    raise LookupError("no snapshot follows a read")


def _untold(kind):
    def plant(history):
        days = {event["of"] for event in history.of("tap-lost")}  # Others have no files in series.
        reads = (e for e in history.answered("table-read") if e["of"] in days and not e["so_far"])
        if not (told := [e for e in reads if kind in dict(e.get("caveats", ()))]):
            raise LookupError(kind)
        for event in told:
            event["caveats"] = [caveat for caveat in event["caveats"] if caveat[0] != kind]
        return "caveats"

    return plant


def signed_while_lost(history):
    found = next(iter(history.of("tap-found")))
    signed = next(e for e in history.of("tap-signed") if (e["of"], e["tap"]) == (found["of"], found["tap"]))
    signed.update(start=found["start"] - 1, end=found["start"] - 1)
    return "ledger"


def removed_before_the_archive(history):
    held = next(event for event in history.of("table-held") if event["why"] == "removed as archived")
    began = next(event for event in history.of("table-archiving") if event["of"] == held["of"])
    held.update(start=began["start"] - 1, end=began["start"] - 1)
    return "ledger"


TABLE_PLANTS = {
    **{
        f"{name}_in_the_wrong_row": _moved(at)
        for at, name in enumerate(("packet", "byte", "open", "accept"), PACKETS)
    },
    **{f"wrong_{name}": _swapped(at) for at, name in enumerate(("hour", "src", "dst", "service", "tap"))},
    "acknowledged_append_left_out": _left_out("acknowledged", "P5"),
    "removed_file_left_out": _left_out("removed", "ledger"),
    "retracted_file_back": _retracted_back(archive=False),
    "retracted_file_back_in_the_archive": _retracted_back(archive=True),
    **{f"{kind}_untold": _untold(kind) for kind in ("gaps", "overlap", "retracted")},
    **{
        plant.__name__: plant
        for plant in (
            *(wrong_minute, batch_counted_twice, overlap_counted_once, slice_counted, table_goes_back),
            *(signed_while_lost, removed_before_the_archive),
        )
    },
}
