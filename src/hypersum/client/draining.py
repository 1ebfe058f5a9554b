"""Waits for drains, and says what has become of each node.

A drain's answer says only that waiting will move nothing more. A node may restart into service after it, or
be silent with the last copies. So a node is freed only if one last status shows it up and drained.
"""

import time
from collections.abc import Callable, Sequence

from hypersum.client.cluster import Cluster
from hypersum.client.status import read_status
from hypersum.errors import HypersumError
from hypersum.protocol import api
from hypersum.protocol.placement import without_catalogs

POLL_S = 0.5
REPORT_S = 30.0
DAYS_SHOWN = 5

Say = Callable[[str], None]


def drain(cluster: Cluster, nodes: Sequence[str], timeout_s: float, say: Say) -> None:
    """Raises if a node that ran during the call may hold something that no other has."""
    deadline_s, report_s = time.monotonic() + timeout_s, time.monotonic() + REPORT_S
    if len(nodes := list(dict.fromkeys(nodes))) > 1:  # So that none is drained if they are too many.
        status = cluster.call(api.NODES_ONLY)
        holders = without_catalogs(list(status.roster.members))
        if sum(m.state == "in" and m.id not in nodes for m in holders) < status.copies:
            raise HypersumError(f"without these nodes too few are left for {status.copies} copies")
    have_run = set[str]()
    while True:
        waiting = {node for node in nodes if not cluster.call(api.Drain(node))}
        roster = (status := read_status(cluster, api.TROUBLES)).roster
        have_run |= status.reports.keys() - roster.down - roster.quiet
        unfinished = (member for member in roster.members if not member.drained)
        waiting.update(m.id for m in unfinished if m.state != "draining" or m.id not in roster.down)
        if not (left := [node for node in nodes if node in waiting]):
            return _conclude(status, nodes, have_run, say)
        if time.monotonic() > deadline_s:
            raise HypersumError(
                f"node {', '.join(left)} is still draining: don't switch it off, and run this again"
            )
        if time.monotonic() > report_s:
            _report(status, left, say)
            report_s = time.monotonic() + REPORT_S
        time.sleep(POLL_S)


def _report(status: api.ClusterStatus, left: Sequence[str], say: Say) -> None:
    if running := [node for node in left if node not in status.roster.down]:
        say(f"Leave node {', '.join(running)} on.")
    missing = sum(day.missing_copies for day in status.usage)
    say(f"The last audit left {missing:,} copies to be made.")
    if not missing:
        say("A drain also waits for moves, and for the uploads that were open when it began.")


def _conclude(status: api.ClusterStatus, nodes: Sequence[str], have_run: set[str], say: Say) -> None:
    members = {member.id: member for member in status.roster.members}  # Without those drained and off.
    days = [usage.day for usage in status.usage if usage.lost]
    lost = ", ".join(days[:DAYS_SHOWN]) + " and other days" * (len(days) > DAYS_SHOWN)
    risk = f"may hold the last copies of {f'parts of {lost}' if lost else 'some data'}"
    needed = [node for node in nodes if (not members[node].drained if node in members else lost)]
    if fallen := [node for node in needed if node in have_run]:
        raise HypersumError(
            f"node {', '.join(fallen)} has fallen silent, and {risk}: bring it back, and run this again. "
            "If it is gone for good, just run this again"
        )
    for node in nodes:
        if node in members and members[node].control:
            say(f"{node} is a control node: until it is back or replaced, the catalog can spare one fewer.")
        if node in needed:
            say(f"Node {node} is off, and {risk}. Keep its disk, and see `hypersum health`.")
        elif node in members:
            say(f"Node {node} can be switched off.")
        else:  # A replacement, or a migration that goes on without it, drains it before any copy has moved.
            say(
                f"Node {node} is off, and has left the cluster unless it is started again. "
                "Keep its disk until `hypersum health` says ok."
            )
