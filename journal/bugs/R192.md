# R192: an export with a long name outside ASCII fails

- **Found by** an independent tester of the readers, as a lead.
- **How it showed:** An export to a name of 80 Chinese letters ended with "File name too long", though the name is allowed.
- **Cause:** The hidden name of the unfinished file kept 200 characters of it, and a name's limit is 255 bytes.
- **Fix:** It keeps 200 bytes.
- **Cost:** None.
- **Test:** `test_a_long_name_of_letters_that_take_several_bytes_can_be_written`, in `tests/exports/test_pairs.py`.
