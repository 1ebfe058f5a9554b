# C25: a new coordinator took a tap's sign-off while the tap's upload was under way

- **Found by** an independent tester of the cluster's core.
- **How it showed:** A slow upload was open, and the coordinator was killed. The next one took the sign-off, and published the day with half of its packets and no note.
- **Cause:** A lease that was loaded from the catalog did not count as under way until its sender renewed it.
- **Fix:** It counts for the first 10 s of the term, in which a live sender finds the new coordinator.
- **Cost:** After a failover, a tap with an abandoned upload waits up to 10 s to sign off.
- **Test:** `test_a_new_coordinator_takes_an_upload_to_be_under_way_until_its_sender_could_have_asked`, in `tests/upload/test_leases.py`.
