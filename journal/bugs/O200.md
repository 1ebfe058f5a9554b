# O200: a sound member that catches up by itself after a partial start passes for a rival for good

Rank 2, hang. It is a side effect of the fix of [O173](O173.md).

- **Found by** an independent tester of the operator's tools.
- **Promise:** If a majority is back, "the catalog goes on after 15 s" (docs/operations.md, CORE-6).
- **How it showed:** One of three control nodes is paused, while the other two restart and go on without it. One of those falls silent for good, and the paused one wakes and catches up. The power fails within about a second of that. The two sound control nodes return with the workers, and never start etcd: "it needs 2 control nodes whose etcd folders are neither old nor empty". No disk was old, and no commit lost. Their folders' records were at the same revision, one with a partial start and one with none. From such records 57bde9bf serves, and so does this commit if the power fails 5 s later. Replacing the third machine with an empty one doesn't end the wait, as it does on 57bde9bf: the log then says to delete all the etcd folders and restore.
- **Cause:** `_leads_to` in `etcd/gate.py` takes a folder for a rival if it has reached the revision of a partial start that it doesn't count. But `_keep_recording` in `etcd/member.py` took the revision from etcd every 0.1 s, and the count from adverts that `_watch` fetches every 0.5 s, or 1.5 s with a silent member. So it saved a revision of the new history with the old count.
  By reading, a crash of the woken node alone does the same. So may a power cut just after any partial start whose members count differently, as when the later one adds to the earlier one's new count. That was tried six times, and not met.
- **Fix:** Before a member records a higher revision, it reads the `branch/` keys of its own copy, and records their names and count with it (`applied_branches` in `etcd/upkeep.py`). The read comes after the status, so it has every name up to that revision. If it fails, nothing is recorded. The names are those that the member would have been given a moment later, and the gate's rules are unchanged.
- **Cost:** One local read for each write of a higher revision, so at most ten a second. By reading, a paused member whose few lost commits leave the name at the same revision is no longer caught by the luck of a late advert. That is the case that O173 doesn't cover.
- **Test:** `test_a_member_that_catches_up_past_a_partial_start_before_it_hears_of_it_is_no_rival`, in `tests/ops/test_etcd_member.py`. The tester's script passes in the form that met the moment in every run.
