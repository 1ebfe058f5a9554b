"""Words what a day's captures say of themselves, for the selected hours and taps. See `plan/drops.py`."""

from collections.abc import Collection, Mapping, Sequence

from hypersum.periods import DAY_S
from hypersum.plan.manifest import Drop, Manifest

TAPS_SHOWN = 3


def drops_of(manifest: Manifest, hours: Collection[int], taps: Collection[str] = ()) -> dict[str, Drop]:
    """Return the sum of each tap's drops. Those whose time reaches beyond the hours are only doubtful."""
    found = {}
    for tap, drops in manifest.drops.items():
        if own := [cut for drop in drops if (not taps or tap in taps) and (cut := _within(drop, hours))]:
            times_s = min(drop.start_s for drop in own), max(drop.end_s for drop in own)
            found[tap] = Drop(*times_s, sum(d.packets for d in own), sum(d.doubtful for d in own))
    return found


def _within(drop: Drop, hours: Collection[int]) -> Drop | None:
    spanned = range(drop.start_s // 3600, (drop.end_s - 1) // 3600 + 1)
    if not (selected := [hour for hour in spanned if hour in hours]):
        return None
    if len(selected) == len(spanned):
        return drop
    times_s = max(drop.start_s, 3600 * selected[0]), min(drop.end_s, 3600 * (selected[-1] + 1), DAY_S)
    return Drop(*times_s, 0, drop.packets + drop.doubtful)


def drops_text(drops: Mapping[str, Drop]) -> str:
    """Name the taps that dropped most."""

    def text(tap: str) -> str:
        drop = drops[tap]
        number = f"at least {_packets(drop.packets)}" if drop.packets else f"up to {_packets(drop.doubtful)}"
        number += f", and up to {drop.doubtful:,} more," * bool(drop.packets and drop.doubtful)
        times = (f"{at // 3600:02}:{at // 60 % 60:02}:{at % 60:02}" for at in (drop.start_s, drop.end_s))
        return f"{tap}'s captures say that they dropped {number} between {' and '.join(times)} UTC"

    worst = sorted(drops, key=lambda tap: (-drops[tap].packets, -drops[tap].doubtful))
    return "; ".join(map(text, worst[:TAPS_SHOWN])) + _others(worst[TAPS_SHOWN:])


def merged_of(manifest: Manifest, hours: Collection[int], taps: Collection[str] = ()) -> dict[str, int]:
    """Return each tap's packets that are too long for Ethernet."""
    sums = {tap: sum(own.get(hour, 0) for hour in hours) for tap, own in manifest.merged.items()}
    return {tap: packets for tap, packets in sums.items() if packets and (not taps or tap in taps)}


def merged_text(merged: Mapping[str, int]) -> str:
    """Name the taps that have most, and the remedy."""
    worst = sorted(merged, key=lambda tap: -merged[tap])
    counts = ", ".join(f"{merged[tap]:,} at {tap}" for tap in worst[:TAPS_SHOWN])
    more = f", and some at {len(worst) - TAPS_SHOWN:,} more" * (len(worst) > TAPS_SHOWN)
    return (
        f"packets that are too long for Ethernet: {counts}{more}. Offloading merges several segments "
        "into such a packet, which counts as one: turn it off with `ethtool -K`, as docs/tap-setup.md does"
    )


def _packets(count: int) -> str:
    return f"{count:,} packet{'s' * (count != 1)}"


def _others(taps: Sequence[str]) -> str:
    return f"; so {'does' if len(taps) == 1 else 'do'} {len(taps):,} more" * bool(taps)
