"""Lets a test give a question stale receipts, which it can't do in a node's process."""

from hypersum.analysis.kept import jobs
from hypersum.analysis.kept.planning import Plan
from hypersum.analysis.reader.sites import Nodes


def plan_in_this_process(monkeypatch):
    def try_all(site, some, **options):
        if some and isinstance(some[0][0], Plan):
            return [job.run(site) for job, _ in some]
        return on_nodes(site, some, **options)

    on_nodes = Nodes.try_all
    monkeypatch.setattr(jobs, "INLINE_BYTES", 2**24)
    monkeypatch.setattr(Nodes, "try_all", try_all)
