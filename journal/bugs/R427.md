# R427: An export through a link has no `FILE.caveats.txt`

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** `latest.csv` is a link to a file in another folder. An export of a week that lacks six days to that name leaves no `latest.csv.caveats.txt`, so a program that looks for it takes the week for complete. If that name is a link to the real file's caveats, the export deletes the link. Release 0.7.0 leaves the caveats under that name in both cases. By reading, it is the same for `FILE.rest.csv`, which has a matrix's IPv6 cells.
- **Promise:** docs/exports.md and docs/caveats.md say that such an export has `FILE.caveats.txt` beside it, now as in 0.7.0.
- **Cause, before the fix:** Since the fix of [R405](R405.md), `beside` in `analysis/export/output.py` names only the file beside the link's target. `move_beside_real_file` removes or moves whatever has the documented name.
- **Fix:** The documented name is a link to the file beside the target, and goes when that does. A reader ignores such a link once `FILE` leads to another export.
- **Cost:** None.
- **Test:** `test_it_is_found_under_the_name_that_was_given_too` in `tests/exports/test_links_and_tars.py`.
