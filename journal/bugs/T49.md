# T49: After a `build` has failed on one day's damaged manifest, the folder takes no file of any other day

- Found by: an independent tester of the fixes to taps and captures.
- Promise: CLI-5. No failed run makes a folder worse.
- How it showed: One bit of a day's manifest or pages is flipped. Other days can still be built, until one late file of that day is. That run fails, and so does every later one, whatever its days. A folder has no `delete`. Release 0.5.0 went on building other days.
- Cause: The failed run leaves the day with `published < receipts`. `_mend` in `build.py` now sweeps such days before anything else, and `_sweep` reads their snapshots' manifests with no guard.
- Fix: The sweep leaves alone whatever a damaged record could name, and says so. A day whose manifest, pages or tiles are damaged is added up again from its receipts when it gains a file. So is one whose list of receipts is damaged, since a folder now keeps its receipts in the catalog too.
- Cost: The damaged version's files stay until a later version of that day replaces it, an hour on. A folder's catalog is larger. If a damaged list is the only record of a day's files, because an earlier release archived them or a round changed one, nothing can tell whether a file was counted. That day's files are then refused, and the others go on.
- Test: `test_a_damaged_day_stops_no_other_and_is_made_again_when_it_gains_a_file` and the one after it, in `tests/build/test_mishaps.py`.
