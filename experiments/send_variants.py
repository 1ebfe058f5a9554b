"""`hypersum`, with one of a sender's choices changed.

    python -m experiments.send_variants own-parity|nodes-parity|as-planned send ...

With `own-parity` the sender makes all parity, and with `nodes-parity` none, unless a node fails. With
`as-planned` each shard goes to the node that the coordinator named, however busy, and no node makes parity.
"""

import sys
from math import inf

from hypersum.cli.main import main
from hypersum.client.upload import machine, parity_choice


def own_parity() -> None:
    parity_choice.IDLE_SHARE = parity_choice.FAR_IDLE_SHARE = inf


def nodes_parity() -> None:
    parity_choice.Delegation.is_worthwhile = lambda _, run, *__: run.may_delegate


def as_planned() -> None:
    jobs = machine.Spreading.jobs

    def all_bound(self: machine.Spreading, now_s: float) -> list[machine.Job]:
        for run in self.progress.runs:
            for shard in run.shards:
                shard.bound = True
        return jobs(self, now_s)

    machine.Spreading.jobs = all_bound


if __name__ == "__main__":
    {"own-parity": own_parity, "nodes-parity": nodes_parity, "as-planned": as_planned}[sys.argv.pop(1)]()
    main()
