# T80: a watcher of a folder under `/proc/PID/root` sends each closed file for ever

- **Found by** an independent tester of the fixes to taps and captures. It came with the fix of [T68](T68.md).
- **How it showed:** A watcher was given a spool by that path, as a container's is reached from its host. It sent each closed file again about twice a second, removed none, and said only "already counted". It notes no day of them, so it can't sign off.
- **Cause:** `_names_a_descriptor` in `client/sending.py` takes everything under `/proc` for a descriptor, so the outcome has no stamp. `Watcher._on_outcome` then does nothing, and the file stays new.
- **Fix:** Only a path that ends in `fd/NUMBER` or `stdin`, under `/dev` or `/proc`, names a descriptor.
- **Cost:** None.
- **Test:** `test_a_file_in_a_folder_that_is_reached_through_proc_is_a_file`, in `tests/client/test_removal.py`.
