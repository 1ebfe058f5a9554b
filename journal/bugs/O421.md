# O421: A site that went back to old disks erases a withdrawal from its archive

- **Found by** an independent tester of the fixes to the archive and a day's life.
- **How it showed:** A tap's sign-off is withdrawn, and a run brings that to the archive. The site then goes back to disks from before the withdrawal. `archive --from` says that the cluster has the day already, and brings no caveat. The next `archive --to` exits 0, and the archive's readers lose the caveat too.
- **Promise:** "A withdrawal or a restore's caveat stands if either the cluster or the entry has it" (docs/archive.md). It is a variant of [O301](O301.md).
- **Cause:** `_copy` in `archive/copying.py` writes the cluster's version as its life's newest entry, without joining it with the last one. `goes_on_from` compares only files. `take_days_back` returns by the same test, before any marks are joined. By the code, a restore's doubt is lost in the same way.
- **Suggested fix:** Join each new entry with the last of its life, so that a withdrawal whose id the cluster doesn't know stands. Let `--from` bring marks to a day that the cluster has.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o421_old_disks_erase_an_archived_withdrawal.py`.
