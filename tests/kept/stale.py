"""Lets a test give a question stale receipts, which it can't do in a node's process."""

from hypersum.analysis.kept import jobs
from hypersum.analysis.kept.planning import Plan
from hypersum.analysis.kept.sites import Nodes


def plan_in_this_process(monkeypatch):
    ask = Nodes.ask
    monkeypatch.setattr(jobs, "INLINE_BYTES", 2**24)
    monkeypatch.setattr(
        Nodes, "ask", lambda site, node, job: job.run(site) if isinstance(job, Plan) else ask(site, node, job)
    )
