# O200: a sound member that catches up by itself after a partial start passes for a rival for good

Status: open. Rank 2, hang. It is a side effect of the fix of [O173](O173.md).

- **Found by** an independent tester of the operator's tools.
- **Promise:** If a majority is back, "the catalog goes on after 15 s" (docs/operations.md, CORE-6).
- **How it showed:** One of three control nodes is paused, while the other two restart and go on without it. One of those falls silent for good, and the paused one wakes and catches up. The power fails within about a second of that. The two sound control nodes return with the workers, and never start etcd: "it needs 2 control nodes whose etcd folders are neither old nor empty". No disk was old, and no commit lost. Their folders' records were at the same revision, one with a partial start and one with none. From such records 57bde9bf serves, and so does this commit if the power fails 5 s later. Replacing the third machine with an empty one doesn't end the wait, as it does on 57bde9bf: the log then says to delete all the etcd folders and restore.
- **Cause:** `_leads_to` in `etcd/gate.py` takes a folder for a rival if it has reached the revision of a partial start that it doesn't count. But `_keep_recording` in `etcd/member.py` takes the revision from etcd every 0.1 s, and the count from adverts that `_watch` fetches every 0.5 s, or 1.5 s with a silent member. So it saves a revision of the new history with the old count.
  By reading, a crash of the woken node alone does the same. So may a power cut just after any partial start whose members count differently, as when the later one adds to the earlier one's new count. That was tried six times, and not met.
- **Fix:** None yet. Save a revision only with a count that is at least as new: read the `branch/` keys from the member's own etcd after its status, and before each write of the record.
- **Test:** `tests/finds/operator/o200_sound_member_passes_for_a_rival.py`. It tries up to four times to meet the moment, and met it in 2 of 19 tries. With `--stalled` the other survivor's node process is paused at the waking, and every run met it.
