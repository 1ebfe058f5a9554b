# T722: A retired watcher's last file holds days that began after it was closed

Status: ended in 0.10.0 by [one ledger for a tap](../tap-ledger.md). Its test passes, in `tests/client/test_changed_watchers.py`. The rest is as it was written for 0.9.0.

- **Found by** an independent tester of the fixes to watchers. Release 0.8.0 doesn't have it, since it came with the fix of [T708](T708.md).
- **How it showed:** A tap had a watcher for each of two interfaces. One was stopped for good while its file was open, with every packet acknowledged. The file was closed and sent by hand with `--done`. The other watcher then refused to sign off a later day, since that file "is unsent in a folder that is not watched". Notes that release 0.8.0 left behind do the same after an upgrade, however old their file is: it holds the day of the first sign-off and the day before. Nothing is lost, but those days are published late and as unsigned.
- **Promise:** docs/taps.md says that a watcher holds "the days of the old folder's lost or unsent files". This file has no packet of the day, and was last written before it began.
- **Cause:** `Owed.look` in `client/spool/unsent_files.py` gives a taken debt today as its `gone_on`, since the file is not among its own. A debt is taken only at the next sign-off, so it always holds one day too many.
- **Fix:** The fix of T708 is undone, so a watcher that has run before takes no debt of a file that is still there.
- **Still open:** A new watcher takes it, and holds every day from the file's first up to its own start. Holding only up to the folder's last change was built and passed its tests, but was dropped, since no time was left for an independent test. It is left to try.
- **Test:** `test_a_retired_watchers_file_holds_no_day_after_it_was_closed` in `tests/client/test_joined_notes.py`. One case is expected to fail.
