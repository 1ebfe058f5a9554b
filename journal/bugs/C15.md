# C15: a copy that couldn't be opened counted as sound for ever

- **Found by** an independent tester of the cluster's core.
- **How it showed:** A node's blobs had the wrong owner. The scrub was refused 455 times, `health` said ok, and two further losses destroyed captures.
- **Cause:** Only `EIO` counted as damage, and audits go by names.
- **Fix:** A blob that can't be read is left out of the inventory, and so is made again. It stays on the disk, and is tried again at each audit's interval. Errors of the process, such as too many open files, blame no blob.
- **Cost:** None.
- **Test:** `test_copies_that_cannot_be_opened_are_named_and_made_again`, in `tests/placement/test_bad_disks.py`.
