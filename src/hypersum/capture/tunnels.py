"""Mirror tunnels, which carry a copy of some link's traffic to a collector.

Only the outermost IP header counts, so a capture taken at the collector has the tunnel's two ends for
addresses, and that is said aloud. A tap that is declared a *mirror* is counted inside one tunnel header
(`native/walk_mirror.h`). The setting changes no packet's identity, hour or mark, so nothing counts twice for
it. Each receipt records it, and every later reading follows the receipt.
"""

from collections.abc import Iterable, Mapping, Sequence

from hypersum.capture.census import HourCount

# The native walk knows this order. GRE counts only where it carries whole Ethernet frames.
KINDS = ("ERSPAN", "TZSP", "VXLAN", "Geneve", "GRE", "HP ERM")


def added(counts: Iterable[Sequence[int]]) -> tuple[int, ...]:
    """Return the sum of some hours' `tunnelled`."""
    return tuple(map(sum, zip(*filter(any, counts), strict=True)))


def tunnelled_in(hours: Iterable[HourCount]) -> tuple[dict[str, int], int]:
    """Return their packets by kind of tunnel, and their later fragments."""
    *inside, fragments = added(hour.tunnelled for hour in hours) or (0,)
    return {kind: n for kind, n in sorted(zip(KINDS, inside, strict=False)) if n}, fragments


def tunnel_notice(tunnelled: Mapping[str, int], packets: int, fragments: int = 0) -> str | None:
    """What to tell the user, if most of `packets` are in one kind of tunnel. It follows a name.

    Only a packet's first fragment shows what it carries, so the later `fragments` are left out.
    """
    packets = max(packets - fragments, sum(tunnelled.values()))  # A file's may be of several days.
    for kind, inside in tunnelled.items():
        if 2 * inside > packets:
            remedy = (
                "capture on an interface that ends the tunnel"
                if kind in ("TZSP", "HP ERM")
                else "give --mirror to `hypersum tap add` or `build`, or capture where the tunnel has ended"
            )
            return (
                f"{100 * inside // packets}% of its packets are {kind}, so their addresses are the tunnel's "
                f"and not those of the mirrored traffic: {remedy}"
            )
    return None
