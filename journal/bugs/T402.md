# T402: `build DIR --out DIR` silently leaves out the captures in DIR/drafts

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A folder has captures in `east/` and in `drafts/`, and is also given as `--out`. The day is published with 300 of its 500 packets. Nothing is printed about the other file, and the exit status is 0.
- **Promise:** docs/captures.md says that a skipped file is always named, with its reason.
- **Cause:** `_is_stored_in` in `build.py` takes everything under `OUT/drafts` and `OUT/blobs` for the store's own, and `build` drops it from both the captures and the skipped files.
- **Suggested fix:** Refuse to begin a store in a folder whose `drafts` or `blobs` has other files, or pass over only the names that a store gives its own.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/t402_build_passes_over_a_folder_named_drafts.py`.
