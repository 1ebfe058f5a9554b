# T1401: A lost state folder took the holds of lost files along

Status: fixed, unless the watcher can't write to its folder.

- **Found by** the project's own records.
- **How it showed:** A file went unsent in an outage, and the watcher's container was made again with only its spool. The new ledger took the old one's place, and signed the short day off.
- **Cause:** Only the state folder knew of the file. A ledger tells the cluster that it has lost one, but files are lost just when the cluster is out of reach.
- **Fix:** A watcher keeps a copy of its holds in its folder's hidden one (`tap/posted_holds.py`), and a ledger takes that once, before its first scan. So the hold is the same record, and the same file pays it.
- **Other options,** by reasoning: Having every replaced ledger wait for `tap retire` would stop each container that keeps no state. A mere flag in the folder could never be paid.
- **Cost:** One small write without a sync whenever the ledger is written, so every 3 s while a file grows. If files are removed other than by its user's `send --remove-sent` while the watcher is stopped, and its state is then lost, their days need `send --done` even if they were sent.
- **Test:** `tests/client/test_lost_state.py`.
