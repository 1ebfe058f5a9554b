# T1403: A watcher didn't offer a copy again after its source was retracted

Status: fixed.

- **Found by** the project's own records.
- **How it showed:** The copy's packets were in no day until somebody ran `send` on it.
- **Cause:** A copy is judged once, and nothing told a watcher of a retraction.
- **Fix:** A watcher's report names the days of its copies, and the reply has a number for each that changes with a retraction. It then offers that day's copies again. One number for the whole cluster would have been simpler, but old copies would then refill deleted days. A copy is asked about under its first day and the next.
- **Test:** `test_a_watcher_offers_a_copy_again_once_its_source_is_retracted` in `tests/client/test_copies_on_taps.py`.
