# C14: a lowered quota had every day's captures expired, and nothing freed

- **Found by** an independent tester of the cluster's core.
- **How it showed:** With `disk_bytes` 2% under what the nodes held, five days' captures expired in 90 s, and the cluster answered nothing.
- **Cause:** The journal couldn't be written, so nothing was deleted, and one more day expired every 10 s.
- **Fix:** The journal passes the quota. A day expires early only after the journal is written, and only if that can make room. A disk with no free byte was not filled by the cluster, so it is no reason.
- **Cost:** Such a cluster refuses uploads until the quota is raised or an operator deletes something.
- **Test:** `test_a_quota_below_what_the_disks_hold_costs_no_capture_and_an_operator_can_make_room`, in `tests/placement/test_room.py`.
