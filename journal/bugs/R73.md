# R73: `diff today --so-far --against today` advised `--so-far`

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** It failed with the advice to use an option that was given.
- **Cause:** The other side is the day's publication, and the error for a missing one is the same in every command.
- **Fix:** `diff` says that there is no publication to compare with, and what else to give.
- **Cost:** None.
- **Test:** `test_a_snapshot_without_a_publication_has_nothing_to_differ_from` in `tests/analysis/test_commands.py`.
