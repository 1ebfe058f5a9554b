# T65: a watcher stopped sending when nothing read its output

- **Found by** reading the watcher.
- **How it showed:** With standard output on a full pipe, the watcher stood still after its first file, and its spool grew.
- **Cause:** It outlasted a write that failed, but not one that waited.
- **Fix:** A line waits up to 5 s for room. After that, lines are dropped until the reader goes on, and the watcher says so once (`cli/unblocked.py`).
- **Cost:** A reader that stops for longer misses lines.
- **Test:** `test_a_watcher_goes_on_when_nothing_reads_its_output`, in `tests/client/test_watcher_troubles.py`.
