# O41: a small cluster with one control node serves an old catalog without hearing any other node

Status: open. Rank 2, security.

An independent tester of the operator's tools found it.

- Promise: A catalog that has just been started answers only after enough nodes have been heard without an objection (docs/architecture.md, invariant 6). A revoked token stays revoked.
- How it shows: `cluster init` is given one control machine, and there are three workers. After a restart the control machine comes back on an old image, before the workers. It serves at once: a revoked token is told that version 1, with 1,500 packets, is the newest, though version 2 had 3,000. With four workers it waits.
- Cause: Under five nodes, `unheard_witnesses` in `control/proving.py` waits for the control nodes instead of the others. With one control node that is only the coordinator itself, so one old disk is enough.
- Suggested fix: In a small cluster, require the control nodes and also the rule for large ones, with at least one node besides the coordinator. Correct the word "instead" in docs/operations.md.
- Script: `tests/finds/operator/o41_lone_control_node_serves_an_old_catalog.py`. It takes about 30 s.
