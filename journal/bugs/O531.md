# O531: `health` says ok though a capture with waiting strays is lost

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It came with the fix of [P303](P303.md). Release 0.7.0 refused the file.
- **How it showed:** A file's own day has let its capture go, so it is kept only for its strays in an expired day. Every copy is then lost. `health` exits 0, so nobody has the tap send the file again, which would heal it. The loss shows only once a run has brought the day back, and its next version then waits.
- **Promise:** `health` exits 2 if acknowledged data is lost, and names the capture.
- **Cause:** The status has the usage only of `Days.present` in `control/calls/days.py`, which leaves out every day that is off the site.
- **Suggested fix:** Report the days that have waiting receipts too, with their number.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o531_health_is_ok_though_waiting_strays_are_lost.py`.
