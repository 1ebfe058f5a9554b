"""Nodes may share a file system, or *volume*, as all do under `cluster up`. No I/O.

Each then reports all of its free bytes, and gains from what any of them deletes. So whoever adds up
or compares the room of several nodes does it through these functions.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping
from math import inf

from msgspec.structs import replace

from hypersum.protocol.api import NodeReport

Reports = Mapping[str, NodeReport]


def _sums(reports: Reports, sizes: Mapping[str, float]) -> dict[str, float]:
    sums = defaultdict[str, float](int)
    for node, report in reports.items():
        sums[report.volume] += sizes.get(node, 0)
    return sums


def after(reports: Reports, freed: Mapping[str, float]) -> dict[str, NodeReport]:
    """Return how much room each would have, with so many bytes gone from each node."""
    sums, result = _sums(reports, freed), {}
    for node, report in reports.items():
        own = freed.get(node, 0)
        free = volume_free = report.free_bytes + own
        left = None if report.quota_left_bytes is None else report.quota_left_bytes + own
        if report.volume:
            volume_free = report.volume_free_bytes + sums[report.volume]
            free = min(volume_free, inf if left is None else left)
        spare = report.spare_bytes + free - report.free_bytes
        result[node] = replace(
            report, free_bytes=free, spare_bytes=spare, volume_free_bytes=volume_free, quota_left_bytes=left
        )
    return result


def sharing(reports: Reports) -> set[str]:
    """Return the nodes that have another on their file system."""
    counts = Counter(report.volume for report in reports.values() if report.volume)
    return {node for node, report in reports.items() if counts[report.volume] > 1}


def passing(reports: Reports) -> dict[str, int]:
    """Return the bytes of each node's unfinished files, where other nodes count those as taken."""
    return {node: reports[node].passing_bytes for node in sorted(sharing(reports))}


def left_to_nodes(reports: Reports) -> dict[str, int]:
    """Return all of each one's file system that other programs don't take, whatever the quotas."""
    taken = {node: report.used_bytes + report.passing_bytes for node, report in reports.items()}
    sums = _sums(reports, taken)
    return {
        n: int(
            min(
                r.volume_bytes,
                r.volume_free_bytes - r.passing_bytes + (sums[r.volume] if r.volume else taken[n]),
            )
        )
        for n, r in reports.items()
    }


def with_other_file(reports: Reports, beside: NodeReport, size: float) -> dict[str, NodeReport]:
    """Return how much room each would have, with a file that is in no quota on some node's file system."""
    result = after({**reports, "": beside}, {"": -size})
    del result[""]
    return result


def wholes(reports: Reports) -> dict[str, NodeReport]:
    """Count as used by each all that the cluster keeps in its room. With the free bytes, that is its size."""
    emptied = after(reports, {node: report.used_bytes for node, report in reports.items()})
    return {n: replace(r, used_bytes=emptied[n].free_bytes - r.free_bytes) for n, r in reports.items()}


def rooms(reports: Reports) -> dict[str, int]:
    """Return how much each could hold before it is full."""
    return {node: report.used_bytes + report.spare_bytes for node, report in wholes(reports).items()}


def free_shares(reports: Reports) -> dict[str, float]:
    """Return the free bytes of each, cut down to what they could all take at once."""
    return _shares(reports, {node: report.free_bytes for node, report in reports.items()})


def spare_shares(reports: Reports) -> dict[str, float]:
    """The same for the bytes that uploads may take."""
    return _shares(reports, {node: max(0, report.spare_bytes) for node, report in reports.items()})


def _shares(reports: Reports, sizes: dict[str, float]) -> dict[str, float]:
    sums = _sums(reports, sizes)
    for node, report in reports.items():
        if report.volume and sizes[node]:
            there = report.volume_free_bytes - (report.free_bytes - sizes[node])
            sizes[node] *= min(1, there / sums[report.volume])
    return sizes
