"""The old layers that a round reads."""

from tests.rounds.memory import Site


def old_layers_read(day, monkeypatch, packets):
    """Add to the day, and return how many of its layers that read. `day.last_read` has them."""
    read, original = set(), Site.slice
    old = day.layers
    monkeypatch.setattr(Site, "slice", lambda site, ref, *keys: read.add(ref) or original(site, ref, *keys))
    day.add(packets, merge=False)
    day.check()
    day.last_read = read & old
    return len(day.last_read)
