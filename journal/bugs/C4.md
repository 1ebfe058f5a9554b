# C4: a rebuild that was too large wedged the cluster

- **Found by** an independent tester of the cluster's core.
- **How it showed:** On disks that were 80% full it overran the quota, and uploads were still refused a minute later. A rebuild that waited for one lost file did the same.
- **Cause:** Leaves were written without a check of room. The round was tried every second and counted everything each time, and nothing could call it off.
- **Fix:** Leaves claim their room. A rebuild that fails while disks are short of room is called off, with the reason in the day's record. A try first counts the captures that the last one missed. After three failures a day rests for twice its last try, and no longer holds the janitor up.
- **Cost:** One optional field in a day's record. Uploads may stop while the one try runs. A round that keeps failing is tried up to 30 s later, unless a node returns or somebody asks. An operator still can't call off a rebuild that is merely slow.
- **Test:** `test_a_rebuild_that_cannot_fit_ends_with_its_reason_and_uploads_go_on` and `test_a_rebuild_that_waits_for_one_capture_does_not_count_the_others_again_and_again`, in `tests/placement/test_room.py`.
