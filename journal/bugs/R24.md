# R24: `hypersum.read` added a stale `FILE.rest.csv`

- Found by: an independent tester of the readers and exports.
- How it showed: An export of 10 packets read as 17.
- Cause: The file was added whenever it existed.
- Fix: It is read only if the matrix's note names it, and its sum must be the note's. A `grb` of 0.4.0 has no note, so it is refused beside a rest file unless the caller names both.
- Cost: Every `grb` export has a name that marks it. A program that reads a `grb` of 0.4.0 with a rest must name both files, and must unpack a tar of them. 0.4.0 had no `read`, and its manual has users load the two files themselves.
- Test: `test_a_rest_file_of_another_export_is_never_added` in `tests/exports/test_foreign.py`, and `test_a_grb_of_an_earlier_release_does_not_get_the_rest_of_another_export` in `tests/exports/test_pairs.py`.

## Why the caller must decide

0.4.0 was run on a day with IPv6 packets, once as it is and once with `--src 0.0.0.0/0`. The two matrices were the same, byte for byte, and only the first had a rest file.
Copy the second over the first, and the folder has the very bytes of the whole export. So any reader that adds the rest unasked is wrong for one of the two.

| Option | Why not |
| --- | --- |
| Check the rest against the matrix | They share no cell, and neither has a day, a total or a selection |
| Compare the files' times | A plain copy gives each file a new time. True pairs would be refused, and false ones that were copied together would pass |
| Never add the rest | Every sound export of 0.4.0 that has a rest would be short |
| Always add it, as the first fix did | It keeps the wrong count, also for a `grb` of 0.5.0 without a rest, which has no note either |
