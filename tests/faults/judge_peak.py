"""Judges the history of a tap in a peak, which has compared its reads with the truth itself."""

from collections import Counter

from tests.faults.model import is_outlived


def violations(history):
    for event in history.events:
        if event["kind"] == "expect" and not event["met"]:
            yield event["promise"], event["start"], event["text"]
        elif "error" in event and (event["status"] == 500 or "Traceback" in event["error"]):
            yield "errors", event["start"], event["error"][-600:]
        elif event["kind"] == "peak-read" and event.get("status") == 404 and not is_outlived(event["error"]):
            yield "P3", event["start"], f"a published day wasn't found: {event['error']}"
    sent, read = (Counter(e["of"] for e in history.answered(kind)) for kind in ("peak-send", "peak-read"))
    if not sent or sent != read or not history.of("finished"):
        yield "P1", 0, f"the run didn't finish, or it sent {dict(sent)} and read back {dict(read)}"
