# W1115: The test of a flood failed when both its cases ran in one process

- **Found by** the tests.
- **How it showed:** `test_recording_resumes_after_a_flood_has_filled_the_disk_within_one_file[5]` never saw tcpdump's second run.
- **Cause:** Both cases had one state folder and one path for their spools, with a cluster each. So the second rightly kept its file for the first's cluster. A wrong guess came first: that root's watcher saw a few blocks which the recorder couldn't use. That could happen too, so the watcher allows for it.
- **Fix:** Each test has a state folder. In one process the second case failed before that, and passed after.
- **Test:** The same.
