# G8: a padded `parent` bloated the catalog

- **Found by** an independent tester of the API's guards.
- **How it showed:** Twelve packets added 36 MB to the catalog and the journal.
- **Cause:** A parent was recorded as it came.
- **Fix:** The node that ends an upload refuses a parent with a day twice, over 400 days, or a field that is too long. The bounds are not on the type, so a catalog that holds a padded parent still opens. Its framing may have 4 MiB, which the most interfaces that a pcapng file may have can need.
- **Cost:** None.
- **Test:** `test_an_append_with_a_padded_parent_is_refused`, in `tests/calls/test_guards.py`.
