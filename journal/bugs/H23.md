# H23: a `delete` that was held up was carried out after a later `publish`

- **Found by** an independent tester of the fixes to requests and nodes.
- **How it showed:** The operator ended a `delete` whose link had failed. A tap sent another file, which was published, and the link healed within 30 s. The day was deleted with that file.
- **Cause:** Only a deletion outdated a deletion's [stamp](../late-calls.md).
- **Fix:** A later `publish`, `rebuild`, `salvage` or receipt of its day outdates it too. A caller that is still there asks again. Sign-offs don't, since a faulty tap could then keep a day from being deleted.
- **Cost:** None.
- **Test:** `test_a_delete_that_was_given_up_spares_a_file_that_came_since`, in `tests/calls/test_late_calls.py`.
