# T80: a watcher of a folder under `/proc/PID/root` sends each closed file for ever

- **Found by** an independent tester of the fixes to taps and captures. It came with the fix of [T68](T68.md).
- **How it showed:** A watcher was given a spool by that path, as a container's is reached from its host. It sent each closed file again about twice a second, removed none, and said only "already counted". It notes no day of them, so it can't sign off.
- **Cause:** `_names_a_descriptor` in `client/sending.py` takes everything under `/proc` for a descriptor, so the outcome has no stamp. `Watcher._on_outcome` then does nothing, and the file stays new.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t80_watcher_under_proc_sends_for_ever.py`.
