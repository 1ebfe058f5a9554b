"""What `status` and `health` say of how many machines a cluster can lose."""

from collections import Counter
from dataclasses import dataclass

from hypersum.protocol import api
from hypersum.protocol.machines import catalog_survived, most_survived
from hypersum.protocol.placement import Layout


@dataclass(frozen=True)
class Survival:
    machines: int  # Those that are up.
    data: int  # How many of them may be lost, whichever they are, with no data lost.
    is_counted: bool  # Otherwise an audit is owed, and `data` may be too high.
    is_doubled: bool  # Some machine runs several nodes, and the machines would allow more than `data`.
    catalog: int  # How many machines may be lost, with the catalog still serving.
    control_sharing: list[str]  # The machines that lower that, by running several control nodes.

    def data_text(self) -> str:
        if not self.is_counted:
            return f"the data survives the loss of at most {_machines(self.data)} (still being counted)"
        return f"the data survives the loss of {self.data} of {_machines(self.machines)}"

    def catalog_text(self) -> str:
        return (
            f"control nodes share {' and '.join(self.control_sharing)}, "
            f"so the catalog keeps serving through the loss of only {_machines(self.catalog)}"
        )


def survival(status: api.ClusterStatus) -> Survival:
    members, down = [member for member in status.roster.members if not member.drained], status.roster.down
    layout, data = Layout(members), status.upkeep.machines_survived
    is_counted = not data or not (status.upkeep.unchecked or status.halted)
    control = [member for member in members if member.control]
    shared = [machine for machine, count in Counter(m.machine for m in control).items() if count > 1]
    catalog = catalog_survived(control)
    return Survival(
        machines=len({member.machine for member in members if member.id not in down}),
        data=data,
        is_counted=is_counted,
        is_doubled=data < most_survived(layout, down) and max(layout.machines.values()) > 1,
        catalog=catalog,
        control_sharing=sorted(shared) if catalog < (len(control) - 1) // 2 else [],
    )


def _machines(count: int) -> str:
    return f"{count} machine{'s' * (count != 1)}"
