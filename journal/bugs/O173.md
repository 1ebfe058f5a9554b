# O173: a member that missed a partial start starts cold beside those that made it, and their copies differ

Status: fixed. Rank 2, hang. It is the case that [O146](O146.md) left, and no side effect.

- **Found by** an independent tester of the operator's tools.
- **Promise:** "An absent member fetches a new copy when it returns", and one restore ends a halt (docs/operations.md).
- **How it showed:** Of five control nodes two lag, and one goes back to an image. Those three serve, as in [J4](J4.md). After a power cut all five start together, or one of the three starts first with the two that hold the lost commits. The members then serve different catalogs as one etcd cluster, and a restore's writes take effect on only some of them. `health` says ok. Later pauses of one node halt the cluster again, in spite of restores, and once `status` said halted while `cluster restore` found no halt. In another run the two members served nothing for over four minutes. In 2 of 11 runs with all five started together, no coordinator came within the two minutes or more that were watched. In the one whose logs were read, four members ran, and the imaged one kept waiting for them. Three control nodes diverged too, until the audit caught it. Without the power cut all ends well. No capture or revocation was lost, and no answer was wrong, also in one run under load.
- **Cause:** `_without_rivals` in `etcd/gate.py` takes a folder with no names for a beginning of every history, so it may start cold beside one that has made a partial start. It does so even with all five present: `rank` puts `sound` before `took_part`, and the lost history remembers the imaged member as further on. Raft takes the two logs for alike, by their terms. Each side then gives `branch/0` another name, and the adverts show that, but nothing compares them while etcd runs. A member that passed its audit in the split waits 600 s for the next.
- **Fix:** Only folders with equal numbers of partial starts start cold together, whatever their revisions (`_may_start_with` in `etcd/gate.py`). A running member that missed one stops, and fetches a new copy, once a majority runs with its name (`is_outvoted`).
  The first fix compared revisions, and so missed a member with under a second of lost commits. See [who-counts](../who-counts.md).
- **Cost:** A member that missed a partial start, a second outage before it has caught up, and the loss of a member that made the start together need a restore. A rival with as many partial starts is still believed ([O202](O202.md)).
- **Test:** `test_a_member_that_missed_a_partial_start_makes_no_majority_whatever_its_revision`, in `tests/ops/test_etcd_gate.py`, and `test_a_member_that_holds_lost_commits_makes_no_majority_with_one_that_went_on_without_them` and the one after it, in `test_etcd_member.py`.
