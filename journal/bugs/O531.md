# O531: `health` says ok though a capture with waiting strays is lost

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It came with the fix of [P303](P303.md). Release 0.7.0 refused the file.
- **How it showed:** A file's own day has let its capture go, so it is kept only for its strays in an expired day. Every copy is then lost. `health` exits 0, so nobody has the tap send the file again, which would heal it. The loss shows only once a run has brought the day back, and its next version then waits.
- **Promise:** `health` exits 2 if acknowledged data is lost, and names the capture.
- **Cause:** The status has the usage only of `Days.present` in `control/calls/days.py`, which leaves out every day that is off the site.
- **Fix:** It is [J461](J461.md). Strays [no longer wait](../waiting-strays.md).
- **Cost:** An expired day refuses their file.
- **Test:** `test_an_expired_day_keeps_only_its_strays_out_and_acknowledges_none_until_it_is_back` in `tests/site/test_archive_home.py`.
