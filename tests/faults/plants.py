"""Errors planted in a sound history, to show that the checker would notice them.

Each takes a history, changes what some client was told, and returns the promise that it breaks.
"""

from collections import Counter

from tests.faults import model
from tests.faults.judge import Judge


def _whole_reads(history):
    """Yield the unfiltered reads that are pinned past a day's first receipts, with the day's truth."""
    checker = Judge(history)
    for event in checker.live("cells"):
        if event.get("cutoff", 0) > 3 and event["hour"] is None and not event["src"] and not event["dst"]:
            yield event, checker.days[event["day"]]


def _answer(history, event, matrix):
    history.extra["planted"] = "src,dst,packets\n" + "".join(f"{cell},{n}\n" for cell, n in matrix.items())
    event["reply"] = "planted"


def double_count(history):
    """One capture is added twice."""
    event, day = next(_whole_reads(history))
    _answer(history, event, day.matrix(event["cutoff"]) + day.matrix(1))
    return "P2"


def moved_packet(history):
    """One packet is lost and another counted twice, so that every total is still right."""
    event, day = next(_whole_reads(history))
    matrix = day.matrix(event["cutoff"])
    (first, _), (second, _) = matrix.most_common(2)
    matrix.update({first: 1, second: -1})
    _answer(history, event, matrix)
    return "P2"


def lost_capture(history):
    """A capture is acknowledged, and no receipt, manifest or matrix ever holds it."""
    files, acknowledged = model.files_of(history), {event["id"] for event in history.answered("send")}
    event = next(e for e in history.of("send") if e["spoiled"] and e["id"] not in acknowledged)
    packets = files[event["id"]].last["packets"]
    del event["error"], event["status"]
    event["spoiled"] = None
    event["reply"] = {"receipt": event["id"], "packets": packets, "windows": 1}
    event["reply"] |= {"duplicate": False, "cut_short": False}
    return "P1"


def sound_file_refused(history):
    """A file is refused for a counted one, of whose packets it has none."""
    acknowledged = [event["id"] for event in history.answered("send")]
    event = next(e for e in history.of("send") if e["spoiled"] and e["id"] not in acknowledged)
    event.update(spoiled=None, status=422, error=f"it is a copy of a/b (receipt {acknowledged[0]})")
    return "refusal"


def mixed_read(history):
    """The low keys come from one snapshot, and the high keys from an older one."""
    event, day = next(_whole_reads(history))
    new, old = day.matrix(event["cutoff"]), day.matrix(event["cutoff"] // 2)
    mixed = {cell: n for cell, n in new.items() if cell < "2"} | {c: n for c, n in old.items() if c >= "2"}
    _answer(history, event, mixed)
    return "P3"


def false_progress(history):
    """Progress includes one receipt too many, with packets to match, and the next snapshot lacks it."""
    checker = Judge(history)
    snapshots = [event for event in checker.live("manifest") if event["so_far"]]
    for event in checker.live("day"):
        status, day = event["reply"], checker.days[event["day"]]
        later = next((e for e in snapshots if e["day"] == day.name and e["start"] > event["end"]), None)
        if later and later["reply"]["cutoff"] < len(day.order):
            count = later["reply"]["cutoff"] + 1
            packets = day.packets(count)
            status.update(receipts=count, packets=packets, included=count, included_packets=packets)
            return "P4"
    raise LookupError("the history has no progress report to falsify")


def incomplete_publication(history):
    """After `publish` has returned, an export is a true snapshot, but lacks the last capture."""
    checker = Judge(history)
    for event in checker.live("cells"):
        if "cutoff" not in event and not event["so_far"] and (floor := checker.floor(event)) > 1:
            day = checker.days[event["day"]]
            if day.packets(floor - 1) < day.packets(floor):
                event.update(hour=None, src=None, dst=None)
                _answer(history, event, day.matrix(floor - 1))
                return "P5"
    raise LookupError("the history has no export to falsify")


def shared_start_counted_twice(history):
    """A receipt of a fork, or of a grown file, adds the packets that an earlier one has added."""
    files = model.files_of(history)
    for event, day in _whole_reads(history):
        for receipt, added in zip(day.order[: event["cutoff"]], day.added, strict=False):
            alone = model.Day(day.name, [receipt], [""], files).matrix(1)
            if shared := alone - sum(added.values(), Counter()):
                _answer(history, event, day.matrix(event["cutoff"]) + shared)
                return "P2"
    raise LookupError("the history has no files that start alike")


def version_goes_back(history):
    """Progress names an earlier version than a finished `publish` did."""
    checker = Judge(history)
    for done in checker.live("publish"):
        for event in checker.live("day"):
            if event["day"] == done["day"] and event["start"] > done["end"]:
                event["reply"]["version"] = done["reply"]["version"] - 1
                return "P3"
    raise LookupError("the history has no progress report after a publication")


def append_counted_twice(history):
    """A growing file's day has its first packets again."""
    event = next(event for event in history.answered("live-read") if event["published"])
    matrix = model.parse_csv(history.body(event["reply"]))
    _answer(history, event, matrix + Counter(dict(matrix.most_common(1))))
    return "P2"


def named_blob_deleted(history):
    """A shard goes just after its receipt was listed, and before its publication."""
    changes = ((e, *change) for e in reversed(history.answered("named")) for change in e["reply"]["changed"])
    event, blobs = next((e, blobs) for e, number, _, blobs in changes if number > e["reply"]["published"])
    at_s = event["end"] + 1e-6
    history.events.append({"kind": "vanished", "start": at_s, "end": at_s, "blobs": blobs[-1:]})
    return "kept"


def revoked_token_taken(history):
    event = next(e for e in history.of("token-use") if e["revocation"])
    event.update(reply=None, revocation=(-100, -100))
    return "tokens"


def valid_token_refused(history):
    next(e for e in history.of("token-use") if not e["revocation"])["status"] = 403
    return "tokens"


PLANTS = (
    *(double_count, moved_packet, shared_start_counted_twice, append_counted_twice, lost_capture),
    *(mixed_read, version_goes_back, false_progress, incomplete_publication, sound_file_refused),
)
WATCHED_PLANTS = named_blob_deleted, revoked_token_taken, valid_token_refused
