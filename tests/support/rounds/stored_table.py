"""Reads a day's table straight from its tiles, without the readers' code."""

from hypersum.matrix.add import sum_tiles
from hypersum.plan import records
from hypersum.plan.pages import read_tiles
from tests.support.capture import columns


def table_in(root, read):
    """Return the rows and the minutes of the table with this manifest. `read` gives a `Ref`'s bytes."""
    manifest = records.decode_manifest(read(root.ref), root.ref)
    periods = manifest.periods.values()
    tiles = (tile for period in periods for tile in read_tiles(lambda part: read(part.ref), period))
    chunks = (cells for tile in tiles for cells in sum_tiles(list(map(read, tile.refs)), tile.lo, tile.hi))
    return columns.read_cells(chunks, manifest.tap_names)


def table_of(packets_by_tap, start_s=columns.START_S):
    """Return the same for each tap's `wire.Packet`s."""
    seen = {tap: columns.seen_in(packets) for tap, packets in packets_by_tap.items()}
    return columns.rows(seen, start_s), columns.minutes(seen, start_s)


def busy_only(minutes, least):
    """Return the minutes of the taps, and of the destinations that have at least so many packets."""
    totals = columns.summed((key.dst, values) for key, values in minutes.items())
    return {key: values for key, values in minutes.items() if not key.dst or totals[key.dst].packets >= least}
