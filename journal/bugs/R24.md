# R24: `hypersum.read` added a stale `FILE.rest.csv`

Status: open in part. A `grb` without a note, as 0.4.0 wrote it, still gets whatever rest file lies beside it. `test_a_grb_of_an_earlier_release_does_not_get_the_rest_of_another_export`, in `tests/exports/test_pairs.py`, is expected to fail.

- Found by: an independent tester of the readers and exports.
- How it showed: An export of 10 packets read as 17.
- Cause: The file was added whenever it existed.
- Fix: It is read only if the matrix's note names it, and its sum must be the note's. A `grb` of an earlier release that has no note at all still gets its rest, since 0.4.0 wrote none.
- Cost: Every `grb` export has a name that marks it.
- Test: `test_a_rest_file_of_another_export_is_never_added` in `tests/exports/test_foreign.py`.

## Why the rest can't be fixed

0.4.0 was run on a day with IPv6 packets, once as it is and once with `--src 0.0.0.0/0`. The two matrices were the same, byte for byte, and only the first had a rest file.
Copy the second over the first, and the folder has the very bytes of the whole export. So any reader that opens 0.4.0's whole exports also adds that rest to the wrong matrix.

| Option | Why not |
| --- | --- |
| Check the rest against the matrix | They share no cell, and neither has a day, a total or a selection |
| Compare the files' times | A plain copy gives each file a new time. True pairs would be refused, and false ones that were copied together would pass |
| Never add the rest, or refuse unless both files are named | Every sound export of 0.4.0 that has a rest would be short, or would no longer open. Stored data must open whole |

No release makes such a pair unless 0.4.0 was killed between its two files, or somebody replaces one of them. Exporting again with this release ends the doubt.
