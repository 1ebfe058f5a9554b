"""The old layers that a round reads."""

from tests.rounds.memory import Site


def old_layers_read(day, monkeypatch, packets):
    """Add to the day, and return how many of its layers that read."""
    read, original = set(), Site.slice
    old = {ref for page in day.pages.values() for tile in page.tiles for ref in tile.refs}
    monkeypatch.setattr(Site, "slice", lambda site, ref, *keys: read.add(ref) or original(site, ref, *keys))
    day.add(packets, merge=False)
    day.check()
    return len(read & old)
