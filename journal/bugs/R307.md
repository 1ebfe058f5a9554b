# R307: `diff DAY --so-far --against DAY` is always empty

- **Found by** an independent tester of the readers.
- **How it showed:** It printed `[]` after a late file, though the manual offered it for just that.
- **Cause:** Every snapshot of a published day is a version, so both sides were one.
- **Fix:** It is refused, and names `--against-version`, as the manual now does. Taking version 1 unasked would be a guess, and that version expires.
- **Cost:** A command that printed an empty list now fails.
- **Test:** `test_a_snapshot_is_not_compared_with_itself` in `tests/analysis/test_one_version.py`.
