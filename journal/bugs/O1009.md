# O1009: overlapping runs of two sites could lose an expired day

- **Found by:** the project's own list of known issues, by reasoning.
- **Showed:** A run was killed just after writing an entry, while another site removed the blobs that it shared. The next run found the entry, read it back and let the day expire. Or a slow run saw the other site's mark, and took away the entry into which a later run had let the day expire.
- **Cause:** Only the run that wrote an entry looked for marks, and it undid its entry if it found one.
- **Fix:** Every run looks for marks before it relies on an entry, and only then at the blobs. No run takes an entry away. One that has lost blobs is mended by the next run.
- **Test:** `test_no_day_expires_into_a_killed_runs_entry_while_another_site_deletes` and `test_an_entry_that_a_day_has_expired_into_outlasts_another_sites_mark`, in `tests/site/test_policy_and_lives.py`.
