# C192: `health` said that copies had been read when they hadn't

- **Found by** a developer, by reading, and shown on the real programs.
- **How it showed:** A node was left without descriptors for 12 s, and its captures were damaged meanwhile. It then reported that it had read all its copies within 0.02 s.
- **Cause:** A pass of the scrub counted as whole though it had failed to list a folder or to open a blob.
- **Fix:** Such a pass doesn't count. And `health` says "written or read within about", since a new copy waits for the next pass, and the time is rounded.
- **Cost:** None.
- **Test:** `test_a_scrub_that_lacks_descriptors_does_not_claim_to_have_read_the_copies`, in `tests/placement/test_bad_disks.py`.
