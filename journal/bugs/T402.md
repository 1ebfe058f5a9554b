# T402: `build DIR --out DIR` silently leaves out the captures in DIR/drafts

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A folder has captures in `east/` and in `drafts/`, and is also given as `--out`. The day is published with 300 of its 500 packets. Nothing is printed about the other file, and the exit status is 0.
- **Promise:** docs/captures.md says that a skipped file is always named, with its reason.
- **Cause:** `_is_stored_in` in `build.py` takes everything under `OUT/drafts` and `OUT/blobs` for the store's own, and `build` drops it from both the captures and the skipped files.
- **Fix:** In those two folders, it passes over only files that are named as a blob or a draft is.
- **Cost:** None.
- **Test:** `tests/build/test_shared_folder.py`.
