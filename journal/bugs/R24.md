# R24: `hypersum.read` added a stale `FILE.rest.csv`

Status: open in part. A `grb` without a note, as 0.4.0 wrote it, still gets whatever rest file lies beside it. `test_a_grb_of_an_earlier_release_does_not_get_the_rest_of_another_export`, in `tests/exports/test_pairs.py`, is expected to fail.

- Found by: an independent tester of the readers and exports.
- How it showed: An export of 10 packets read as 17.
- Cause: The file was added whenever it existed.
- Fix: It is read only if the matrix's note names it, and its sum must be the note's. A `grb` of an earlier release that has no note at all still gets its rest, since 0.4.0 wrote none.
- Cost: Every `grb` export has a name that marks it.
- Test: `test_a_rest_file_of_another_export_is_never_added` in `tests/exports/test_foreign.py`.
