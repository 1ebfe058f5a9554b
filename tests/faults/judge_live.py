"""Judges the days of `live`. Its tap does one thing at a time, so the history has them in order."""

from collections import Counter

from tests.faults import model


def violations(history):
    """Yield each broken promise, with its event and a text."""
    files = {day: event["cells"] for event in history.of("live-file") for day in event["days"]}
    seen = Counter()  # For each day, the segments that a read has shown.
    for event in history.of("live-append"):
        if event.get("status") in (409, 422):
            yield "refusal", event, f"a sound append or copy was refused: {event['error']}"
    for event in history.answered("live-read"):
        day, got = event["of"], model.parse_csv(history.body(event["reply"]))
        prefixes = [Counter()]
        for hours in files[day][: event["written"]]:
            own = (Counter(cells) for hour, cells in hours.items() if hour.startswith(day))
            prefixes.append(sum(own, prefixes[-1]))
        if got not in prefixes:
            yield "P2", event, f"{day} has {got.total()} packets, and is no beginning of its file"
        elif event["published"] and got != prefixes[-1]:
            yield "P5", event, f"{day} is published without appends that were acknowledged"
        elif (shown := prefixes.index(got)) < seen[day]:
            yield "P4", event, f"{day} shows {shown} appends, after {seen[day]}"
        else:
            seen[day] = shown
