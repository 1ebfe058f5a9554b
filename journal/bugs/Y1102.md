# Y1102: a site with `--age-rule` could never delete for room

- **Found by:** a tester of the new `delete`, before its release.
- **Showed:** Each `delete` was refused, since the home had "lost" a day that its rule had removed.
- **Cause:** Only runs are told of the rule, and any lost day stopped all expiry.
- **Fix:** A deletion for room goes by its own day, which it has just read back. Runs still name each lost day, and let none expire unasked.
- **Test:** `test_a_day_that_the_homes_own_rule_has_removed_holds_up_no_deletion`, in `tests/site/test_deleting.py`.
