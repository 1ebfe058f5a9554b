# J460: A small cutting of an expired file counts twice in a merge

- **Found by** a developer, as a fault of the fix of [P303](P303.md). No release has it.
- **How it showed:** Under 100 packets were cut from a file that is no longer kept, and merged into a large file of another day. They counted again, silently. That file had been refused before.
- **Cause:** So few strays were let pass without a reading. The old file's sample has 64 packets, and seldom one of those.
- **Fix:** That rule is undone. Keeping it only for files whose times go backwards was considered, but `mergecap -a` makes such a file too.
- **Cost:** Wrong times that span over 2 s of an expired file get their own file refused again, until it comes with `--separate`. An unsampled overlap of up to 2 s with an expired file still counts twice, as the manual says of any file.
- **Test:** `test_a_cutting_that_was_merged_in_does_not_count_again` in `tests/client/test_strays_in_old_days.py`.
