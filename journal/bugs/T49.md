# T49: After a `build` has failed on one day's damaged manifest, the folder takes no file of any other day

Status: open. Rank 2, hang.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: CLI-5. No failed run makes a folder worse.
- How it shows: One bit of a day's manifest or pages is flipped. Other days can still be built, until one late file of that day is. That run fails, and so does every later one, whatever its days. A folder has no `delete`. Release 0.5.0 went on building other days.
- Cause: The failed run leaves the day with `published < receipts`. `_mend` in `build.py` now sweeps such days before anything else, and `_sweep` reads their snapshots' manifests with no guard.
- Suggested fix: Leave a day unswept if its manifest can't be read, say so, and go on. Better still, make the day again from its receipts.
- Script: `tests/finds/taps/t49_one_damaged_day_stops_every_build.py`.
