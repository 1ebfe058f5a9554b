"""Lets a test give a question stale receipts, which it can't do in a node's process."""

from hypersum.analysis.kept import jobs
from hypersum.analysis.kept.planning import Plan
from hypersum.analysis.sites import _ThroughRoot


def plan_in_this_process(monkeypatch):
    def try_all(team, some, **options):
        if some and isinstance(some[0][0], Plan):
            return [job.run(team._ask.__self__) for job, _ in some]
        return on_nodes(team, some, **options)

    on_nodes = _ThroughRoot.try_all
    monkeypatch.setattr(jobs, "INLINE_BYTES", 2**24)
    monkeypatch.setattr(_ThroughRoot, "try_all", try_all)
