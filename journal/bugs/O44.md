# O44: a restore forgets the nodes whose ids begin with that of a node which joined during the halt

Status: open. Rank 3, promise.

An independent tester of the operator's tools found it.

- Promise: A restore brings the catalog back as it was, and `health` names a silent node (docs/operations.md).
- How it shows: The workers are w10 to w15, and w15 is off. A spare machine, w1, joins while the catalog is lost. After the restore the cluster has only its three control nodes. The running workers join again within seconds, but w15 is forgotten, and `health` exits 0. The day stayed exact.
- Cause: `Restored.write` in `control/recovery.py` deletes each key that only the halted catalog has, and a commit's deletions are prefixes. `member/w1` so takes `member/w10` to `member/w15`, which had just been written. The keys of taps have no closing slash either.
- Suggested fix: Delete the stale keys before writing the restored ones, and write every restored key that a deletion covers. Or keep the members that joined during the halt.
- Script: `tests/finds/operator/o44_restore_forgets_nodes_by_prefix.py`. It takes about 30 s.
