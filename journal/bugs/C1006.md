# C1006: A followed filter that begins as its source does counts again

- **Found by** a tester of release 0.10.0.
- **How it showed:** A filter that first drops packet 6,005 of 30,000 was copied slowly into a watched folder. The day had 51,595 packets.
- **Cause:** An append wasn't compared with anything that has its first 100 packets. That was meant for its own earlier appends.
- **Fix:** Only captures that lie wholly in the append's own file are left out. Where files have forked, that follows its parents back.
- **Test:** `test_a_followed_filter_is_a_copy_though_it_begins_as_its_source_does` and `test_an_append_is_no_copy_of_its_own_file_but_may_be_of_a_shorter_fork` in `tests/client/test_whole_files.py`.
