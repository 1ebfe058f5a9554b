"""A node with kept captures, and a query for it."""

from types import SimpleNamespace

from hypersum.node import precedence

QUERY = "0123456789abcdef"


def node_with(run_job, **storage):
    storage = SimpleNamespace(
        precedence=precedence.Precedence(),
        follower=SimpleNamespace(heartbeat=None, stands_back=False),
        **storage,
    )
    return SimpleNamespace(run_job=run_job, storage=storage, me=SimpleNamespace(id="a", cores=1))
