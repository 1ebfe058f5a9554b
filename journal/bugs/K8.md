# K8: Two tests failed CI by chance

- **Found by** CI, on a commit that had passed the same run before.
- **How it showed:** `test_all_readers_agree_on_the_packets_that_count` found two stores' answers unequal, and `test_a_folder_is_kept_while_the_program_cannot_start` could not bind a port in its set-up.
- **Cause:** Both tests were wrong. The answers' caveats name the minute of publication, and the two stores were published on either side of a full minute. The rig waited for a killed supervisor, but not for its etcd, which keeps its ports while a thread is in a sync.
- **Fix:** The comparison leaves out that time and nothing else. The rig waits until every thread of the killed group has ended, which also keeps a dying etcd from writing to a disk that a test is about to change.
- **Test:** The first passes with a random number in each caveat's time. Beside a program that synced large files, the port was still taken after 4 of 15 kills without the wait, and after none of 15 with it.
