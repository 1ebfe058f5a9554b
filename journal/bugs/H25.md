# H25: one `delete` deleted twice if a restore came before its reply

- **Found by** an independent tester of the fixes to requests and nodes.
- **How it showed:** The reply was lost, and so was the catalog. After the restore, the command deleted the day that had been sent anew.
- **Cause:** The journal has the deletion, but not the record of the call.
- **Fix:** Every try carries the commit of the call's first stamp. If the day has been deleted since, a `delete` succeeds and does nothing. A `delete --captures` is refused instead (O60). Since [O110](O110.md), every call that spans a restore is refused.
- **Cost:** Such a repeat reports that it deleted no captures.
- **Test:** `test_a_repeated_delete_whose_outcome_is_forgotten_spares_the_next_life`, in `tests/calls/test_late_calls.py`.
