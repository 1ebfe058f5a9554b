# D1201: A restore dropped the last change if two of its copies had rotted and the third was off

- **Found by** a simulated test, once a change of the heartbeats' timing had taken away its luck. It was not shown on real processes.
- **How it showed:** A deletion was answered, and the catalog was lost before the next heartbeat. Two holders of that batch quarantined it, and the third was off. The restore called the journal whole without it.
- **Cause:** A node that lists a newer batch and can't give it counts as absent. A quarantined batch was no longer listed.
- **Fix:** A restore also asks each node for its quarantine. That is emptied after a day, but for the name of the journal's latest blob in it.
- **Test:** `test_a_restore_waits_for_the_last_holder_when_two_disks_are_spoiled` in `tests/simulation/test_restores.py`, and `test_the_journals_latest_rotten_blob_keeps_its_name_and_no_room` in `tests/store/test_bad_disks.py`.
