# T96: `send --remove-sent --done`, run again, leaves a linked tap unsigned in silence

- **Found by** an independent tester of the clients and connectors. It is a variant of [T71](T71.md).
- **How it showed:** As there, but `spool/east` was a link to a folder on another disk. The second run signed off west alone, said nothing of east, and exited 0.
- **Cause:** `_without_captures` in `client/sending.py` uses `os.walk`, which doesn't enter links, though `find_captures` does.
- **Fix:** It enters links too, but for one that leads back to a folder above it.
- **Cost:** None.
- **Test:** `test_done_names_a_tap_whose_folder_has_no_captures`, in `tests/client/test_sign_off.py`.
