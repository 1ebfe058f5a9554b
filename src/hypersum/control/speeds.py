"""Which machines are slow, by how long each takes over the same small computation."""

from collections.abc import Mapping
from statistics import median

from hypersum.protocol.api import NodeReport

SLOW = 1.1  # One core takes the whole of a last file, so the slowest that gets one sets the close time.
VERY_SLOW = 1.5  # Then a file is done sooner elsewhere, although it has to travel.
STALLING = 4  # More than a node's own work slows the probe. Others would only wait for such a node.


def slower_than(factor: float, reports: Mapping[str, NodeReport]) -> set[str]:
    """Return the nodes that take over `factor` times as long as the median one."""
    limit_s = factor * median([report.probe_s for report in reports.values()] or [0])
    return {node for node, report in reports.items() if report.probe_s > limit_s}
