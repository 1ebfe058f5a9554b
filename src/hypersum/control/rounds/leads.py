"""Which nodes the coordinator asks to lead a band, and in which order."""

from collections.abc import Collection, Iterator, Sequence

from hypersum.control.state.machine import State
from hypersum.plan.bands import Worker
from hypersum.protocol import api

TRIES = 4


def leads(team: Sequence[Worker], state: State, failing: Collection[str]) -> Iterator[api.Member]:
    """Yield a node to ask, and another whenever that one has failed.

    `failing` has the addresses to which the coordinator's own calls fail. Such a node may be up, since its
    heartbeats go through a relay, and the other nodes of its machine are behind the same link.
    """
    left = [state.members[worker.id] for worker in team if worker.id not in state.down]
    doubted: set[str] = set()  # Machines.

    def is_last(member: api.Member) -> bool:
        return member.address in failing or state.is_asked_last(member.id)

    for _ in range(min(TRIES, len(left))):
        doubted.update(member.machine for member in left if member.address in failing)
        lead = min(left, key=lambda member: (is_last(member), member.machine in doubted))
        if lead.machine in doubted:  # A team may be all on one machine, and any node can lead it.
            others = (one for one in state.layout.ring if one.machine not in doubted and not is_last(one))
            lead = next(others, lead)
        left = [member for member in left if member.id != lead.id]
        doubted.add(lead.machine)
        yield lead
