"""Sums up for an operator what the janitor is doing, and what it is waiting for. No I/O."""

from collections import Counter
from collections.abc import Mapping

from hypersum.control.audit.compare import Trouble
from hypersum.control.state.machine import State
from hypersum.node.repair import SLOW_SHARE
from hypersum.protocol.copies import Upkeep


def upkeep(state: State, troubles: Mapping[str, Trouble]) -> Upkeep:
    settings, repairs, seconds = state.settings, Counter[str](), dict[str, float]()
    for trouble in troubles.values():
        repairs.update(trouble.repairs)
        for node, size in trouble.inflow.items():
            rate = settings.repair_bytes_per_s * (1 if trouble.repairs[node] else SLOW_SHARE)
            seconds[node] = seconds.get(node, 0) + size / rate
    stuck = sum(repairs[node] for node in state.full)
    # An audit can find a node silent before a heartbeat has. Then all of the wait is still to come.
    silent = (node for node in state.down | state.quiet if state.members[node].state == "in")
    waiting_s = max(0, max(map(state.patience_s, silent), default=settings.give_up_node_s))
    return Upkeep(
        repairing_copies=repairs.total() - stuck,
        waiting_copies=sum(trouble.waiting for trouble in troubles.values()),
        waiting_s=None if state.mostly_silent else waiting_s,
        stuck_copies=stuck,
        moving_bytes=sum(trouble.inflow.total() for trouble in troubles.values()),
        moving_s=max(seconds.values(), default=0),
        wrong_clocks=state.clock.errors_s(state.reports.keys() - state.down),
        doubted=tuple(sorted(state.doubted)),
        clocks_agree=state.clock.agreed,
        other_settings=tuple(sorted(n for n, own in state.wished_settings().items() if own != settings)),
    )
