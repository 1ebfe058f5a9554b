# O170: two histories' deletions of different files are taken for one, if the files are equally long

Status: open. Rank 2, wrong answer. It is what the fix of [O166](O166.md) leaves, and no side effect.

- **Found by** an independent tester of the operator's tools.
- **Promise:** "A watcher whose files may have gone in either history leaves the day's sign-off to `send --done`" (docs/operations.md).
- **How it showed:** The lost history deletes a day with a file of 500 packets that was sent by hand. The old catalog deletes it with another file of 500, from the tap's watcher. After the restore the watcher sends its file again, and signs the day off without the first. If the first has 499 packets, the sign-off waits. Taps that rotate by packet count make such files.
- **Cause:** `_with_deletions` in `control/merging.py` takes counts that agree for the same files. By reading, `may_vouch` does so too.
- **Fix:** None yet. Always add the counts, or keep a digest of the deleted files' heads beside them.
- **Test:** `tests/finds/operator/o170_deletions_of_equal_size.py`.
