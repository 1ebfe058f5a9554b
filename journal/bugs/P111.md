# P111: the capture of a tap's second boot is refused as a copy of the first's, if both begin at time 0

- **Found by** an independent tester of the rule for copies.
- **How it showed:** Two files began with the same packet at time 0, and four more between the same addresses at different times. Each then had 400 packets of its own, on different days. After the captures of 1970-01-01 had been let go, the second was refused. The advice, `editcap IN OUT 1-405`, drops all its packets, of which none had been counted.
- **Cause:** A first second of 0 makes `Segment.may_be_form_of` true. `_has_cells_of` in `work/rewritten_copies.py` then compares only the one day that the two share, though the receipt's `other_days` differ from the upload's. The first file is still kept for its real day, but only the upload's days are asked.
- **Fix:** A census has a hash of its first 100 frames, which no copy changes. A file is taken for a copy of one that has gone only if that hash agrees, and one of the two has something to rewrite. The advice is [checked too](P130.md). A boot of under 100 packets may truly be a beginning of the one that has gone, so it is still refused, but is told how to go on.
- **Cost:** A census has the new field `start_frames`, and each file's first 100 packets are also read in Python.
- **Test:** `test_the_next_boot_is_taken_even_if_the_one_that_it_greets_as_has_gone`, in `tests/client/test_copy_histories.py`.
