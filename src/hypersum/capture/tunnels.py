"""Mirror tunnels, which carry a copy of some link's traffic to a collector.

Only the outermost IP header counts, so a capture taken at the collector has the tunnel's two ends
for addresses. That is right by the rule and useless to an analyst, so it is said aloud.
"""

from collections.abc import Mapping

# The native walk knows this order. GRE counts only where it carries whole Ethernet frames.
KINDS = ("ERSPAN", "TZSP", "VXLAN", "Geneve", "GRE", "HP ERM")


def tunnel_notice(tunnelled: Mapping[str, int], packets: int, fragments: int = 0) -> str | None:
    """What to tell the user, if most of `packets` are in one kind of tunnel. It follows a name.

    Only a packet's first fragment shows what it carries, so the later `fragments` are left out.
    """
    packets = max(packets - fragments, sum(tunnelled.values()))  # A file's may be of several days.
    for kind, inside in tunnelled.items():
        if 2 * inside > packets:
            return (
                f"{100 * inside // packets}% of its packets are {kind}, so their addresses are the tunnel's "
                "and not those of the mirrored traffic: capture on an interface that ends the tunnel"
            )
    return None
