"""Which machines are slow, by how long each takes over the same small computation."""

from collections.abc import Mapping
from statistics import median

from hypersum.protocol.api import NodeReport

STALLING = 4  # More than a node's own work slows the probe. Others would only wait for such a node.


def slowness(reports: Mapping[str, NodeReport]) -> dict[str, float]:
    """Return how many times as long as the median one each node takes."""
    usual_s = median([report.probe_s for report in reports.values()] or [0])
    return {node: report.probe_s / usual_s if usual_s else 1 for node, report in reports.items()}


def slower_than(factor: float, reports: Mapping[str, NodeReport]) -> set[str]:
    return {node for node, times in slowness(reports).items() if times > factor}
