# C22: a file that was sent again was acknowledged and dropped, though its stored copies were damaged

- **Found by** an independent tester of the cluster's core.
- **How it showed:** One bit was flipped in each copy of a capture. The tap sent it again and was told that it was a duplicate, and `rebuild` then found no copy.
- **Cause:** The holders were asked only whether they could open the old copies.
- **Fix:** They read and check them, past the page cache. If any fails, the new bytes replace the old.
- **Cost:** A duplicate's acknowledgement waits while each holder reads its part of the stored file.
- **Test:** `test_a_file_that_is_sent_again_replaces_copies_that_have_rotted_unread`, in `tests/placement/test_bad_disks.py`.
