"""Judges what `keeper` saw on the disks, and how the nodes answered the tokens of `steward`."""

import math
from collections import defaultdict

CUT_OFF_S = 60  # For so long a node that a revocation couldn't reach may still take the token.


def tokens(history, during):
    """Yield each broken promise, with its event and a text."""
    for event in history.of("token-use"):
        where = f"{event['address']} {event['what']}"
        if not event["revocation"]:
            if event.get("status") in (401, 403):
                yield "tokens", event, f"{where} refused a valid token"
        elif "reply" in event:
            start_s, end_s = event["revocation"]
            if (late_s := event["start"] - end_s) > CUT_OFF_S or not during("fault", start_s, end_s):
                yield "tokens", event, f"{where} took a token {late_s:.1f} s after its revocation"


def captures(history, deleted):
    """A capture stays until its day is deleted, or for `keep_captures_s` after its publication."""
    vanished, acknowledged, listings = defaultdict(list), {}, defaultdict(list)
    for event in history.of("vanished"):
        for blob in event["blobs"]:
            vanished[blob].append(event)
    for event in history.answered("send"):
        acknowledged.setdefault(event["id"], event["end"])
    for event in history.answered("named"):
        if event["end"] < deleted.get(event["of"], math.inf):
            listings[event["of"]].append(event)
    for day, events in listings.items():
        keep_s, named = history.of("keeping")[0]["keep_s"], {}
        endings = []
        for event in events:
            for number, receipt, blobs in event["reply"]["changed"]:
                if blobs:  # A re-send may give a receipt other blobs, and then the first ones go.
                    is_first = number not in named
                    since_s = min(event["end"], acknowledged.get(receipt, math.inf) if is_first else math.inf)
                    named[number] = since_s, blobs
                else:
                    endings.append((number, event, "its capture has expired"))
        for number, (since_s, blobs) in named.items():
            gone = ((blob, e) for blob in blobs for e in vanished[blob] if e["start"] > since_s)
            endings += [(number, event, f"the last copy of {blob} was deleted") for blob, event in gone]
        for number, event, text in endings:
            unpublished_s = max((e["start"] for e in events if e["reply"]["published"] < number), default=0)
            if event["end"] < min(deleted.get(day, math.inf), unpublished_s + keep_s):
                yield "kept", event, f"receipt {number} of {day} is still due to be kept, but {text}"
