# R427: An export through a link has no `FILE.caveats.txt`

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** `latest.csv` is a link to a file in another folder. An export of a week that lacks six days to that name leaves no `latest.csv.caveats.txt`, so a program that looks for it takes the week for complete. If that name is a link to the real file's caveats, the export deletes the link. Release 0.7.0 leaves the caveats under that name in both cases. By reading, it is the same for `FILE.rest.csv`, which has a matrix's IPv6 cells.
- **Promise:** docs/exports.md and docs/caveats.md say that such an export has `FILE.caveats.txt` beside it, now as in 0.7.0.
- **Cause:** Since the fix of [R405](R405.md), `beside` in `analysis/export/output.py` names only the file beside the link's target. `move_beside_real_file` removes or moves whatever has the documented name.
- **Suggested fix:** Keep a link under the documented name to the file beside the target, and remove both together.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r427_an_export_through_a_link_has_no_caveats_beside_it.py`.
