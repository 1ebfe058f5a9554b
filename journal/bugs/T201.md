# T201: once a tap's clock is set back, dumpcap's numbers hide a gap, or show one that isn't there

Status: fixed in 0.7.0.

- **Found by** an independent tester of the taps. It is a variant of [T172](T172.md), and by reading no side effect of its fix.
- **How it showed:** A real dumpcap ran under `faketime`, with the same clock in its packets' and files' times, and rsync brought its files.
  - The clock was two days ahead as file 2 began, and right from then on. File 4 never came. The watcher named nothing, and signed the day off.
  - The clock was two hours ahead, and was set right during file 2 of an hour each. Every file was acknowledged. The watcher said that "file number 00003 … was never seen", and didn't sign the day off.
- **Cause:** One clock gives both a file's name and its first packet's time, so two of the three signs in `_Place.follows` (`client/gaps.py`) fail together. `_Series.with_file` ignores every file until the clock has passed that of `last` again, and the notes keep `last`. Meanwhile no gap is seen. Then all the ignored numbers pass for one.
- **First fix, since removed:** Files whose names go back in time begin a stretch of their own, as in [T200](T200.md). It has no gap before it if its first file has the number after another stretch's last, and was modified no earlier. Gaps after it are found as usual.
- **Its cost:** If the file before the step was last written under the old time, and copies keep that time, the step passes for a gap.
- **What that left open:** If the clock goes back to before the first file that the watcher found, and a file just at that step is lost, the later ones are just like an earlier run's. If dumpcap is also started again within the time that repeats, names and times no longer tell the runs apart, and a gap can be missed or imagined. dumpcap puts no mark of its run in its files' names.
- **Fix:** Names no longer decide what is called complete: the receipts do ([coverage](../coverage.md)). A file that is lost around the step leaves a stretch that no file covers, whatever its name, unless the repeated time has files from both sides of the step.
- **Test:** `test_losses_that_the_names_of_files_hide`, in `tests/plan/test_coverage.py`, and for the readers `tests/analysis/test_caveats.py`.
