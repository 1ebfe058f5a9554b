"""Judges which files were refused, and which were taken, by docs/captures.md#what-counts-once."""

import re
from collections import defaultdict
from itertools import permutations


def cross(one, other):
    ours, theirs = one.times_us, other.times_us
    return min(max(ours) - min(theirs), max(theirs) - min(ours)) > 10**6


def begin_alike(one, other):
    """Whether they have a beginning that counts once."""
    return one.segments[0]["key"] == other.segments[0]["key"]


def is_part(one, other):
    """Whether one would be a copy after the other, and would make that a merge before it."""
    return not begin_alike(one, other) and one.times_us <= other.times_us and cross(one, other)


def violations(checker):
    listed = {tap for event in checker.history.of("listed") for tap in event["taps"]}
    gone, senders = {receipt for _, receipt in checker.expired()}, defaultdict(set)
    for event in checker.history.of("send"):
        senders[event["id"]].add(event["tap"])
    acknowledged_s = {event["id"]: event["end"] for event in sorted(checker.acks, key=lambda e: -e["end"])}

    def is_due(event):
        """A refusal names a receipt, and what it says of that one must be true."""
        named, file = re.search(r"\(receipt (\w+)\)", event["error"]), checker.files[event["id"]]
        if not named or (receipt := named[1]) not in senders or receipt == event["id"]:
            return False
        other, is_copy = checker.files[receipt], "is a copy" in event["error"]
        # Only a copy may be taken after all, once its source is no longer kept.
        if event["id"] in acknowledged_s and not (
            is_copy and receipt in gone and event["start"] < acknowledged_s[event["id"]]
        ):
            return False
        if "starts like" in event["error"]:
            return receipt in gone and "no longer kept" in event["error"] and other.family == file.family
        if event["tap"] in listed and senders[receipt] <= listed - {event["tap"]}:
            return False  # Two listed taps are never compared.
        return (
            is_part(file, other) if is_copy else "every packet of" in event["error"] and is_part(other, file)
        )

    for event in checker.history.of("send"):
        if event.get("status") == 422 and not event["spoiled"] and not is_due(event):
            yield "refusal", event, f"a sound file was refused: {event['error']}"
    listings = [{row[0]: row[1] for row in checker.listing(event)} for event in checker.live("receipts")]

    def went_first(whole, part):
        """Most captures expire in the end, so this one must never have been seen kept beside its part."""
        return whole in gone and all(
            states.get(whole, "expired") == "expired" for states in listings if part in states
        )

    for day in checker.days.values():
        yield from _taken_twice(day, checker.files, went_first)


def _taken_twice(day, files, went_first):
    """A file and a part of it both count only if the part came when the file was no longer kept."""
    families = defaultdict(list)
    for receipt in filter(files.__contains__, day.order):
        families[files[receipt].family].append(receipt)
    for part, whole in (pair for family in families.values() for pair in permutations(family, 2)):
        is_later = day.order.index(whole) < day.order.index(part)
        if is_part(files[part], files[whole]) and not (is_later and went_first(whole, part)):
            yield "P2", {"start": 0, "day": day.name}, f"{part} is a part of {whole}, and both count"
