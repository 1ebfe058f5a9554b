"""Judges which files were refused, and which were taken, by the rule of docs/captures.md#shared-packets."""

import re
from collections import defaultdict
from itertools import combinations

SHARE = 3 / 4


def overlap(one, other):
    """Yield two fractions for each of two files, if it has packets in the time that both cover.

    They are how much of its own time that is, and how many of those packets the other has too.
    """
    ours, theirs = one.times_us, other.times_us
    first_us, last_us = max(min(ours), min(theirs)), min(max(ours), max(theirs))
    for times in ours, theirs:
        if within := sum(count for time_us, count in times.items() if first_us <= time_us <= last_us):
            yield (last_us - first_us) / (max(times) - min(times) or 1), (ours & theirs).total() / within


def begin_alike(one, other):
    """Whether they have a beginning that counts once."""
    return one.segments[0]["key"] == other.segments[0]["key"]


def violations(checker):
    listed = {tap for event in checker.history.of("listed") for tap in event["taps"]}
    gone, senders = {receipt for _, receipt in checker.expired()}, defaultdict(set)
    for event in checker.history.of("send"):
        senders[event["id"]].add(event["tap"])

    def is_due(event):
        """A refusal names a receipt, and what it says of that one must be true."""
        named, file = re.search(r"\(receipt (\w+)\)", event["error"]), checker.files[event["id"]]
        if not named or (receipt := named[1]) not in senders or receipt == event["id"]:
            return False
        other, is_gone = checker.files[receipt], receipt in gone and "no longer kept" in event["error"]
        if "starts like" in event["error"]:
            return is_gone and other.family == file.family
        if event["tap"] in listed and senders[receipt] <= listed - {event["tap"]}:
            return False  # Two listed taps are never compared.
        shares = [share for _, share in overlap(file, other)]
        if "covers the same time as" in event["error"]:
            return is_gone and bool(shares)
        repeats = not begin_alike(file, other) and max(shares, default=0) >= SHARE
        return repeats and "shares packets" in event["error"]

    acknowledged = {event["id"] for event in checker.acks}
    for event in checker.history.of("send"):
        is_refused = event.get("status") == 422 and not event["spoiled"]
        if is_refused and (event["id"] in acknowledged or not is_due(event)):
            yield "refusal", event, f"a sound file was refused: {event['error']}"
    for day in checker.days.values():
        yield from _taken_twice(day, checker.files)


def _taken_twice(day, files):
    """Only forks have packets in common. An overlap of up to half of a file's time may go unseen."""
    families = defaultdict(list)
    for receipt in filter(files.__contains__, day.order):
        families[files[receipt].family].append(receipt)
    for ids in (pair for family in families.values() for pair in combinations(family, 2)):
        pair = [files[receipt] for receipt in ids]
        if not begin_alike(*pair) and any(time > 1 / 2 and share >= SHARE for time, share in overlap(*pair)):
            yield "P2", {"start": 0, "day": day.name}, f"{' and '.join(ids)} share packets, and both count"
