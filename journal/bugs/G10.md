# G10: two appends of one packet hung every control node

- **Found by** an independent tester of the API's guards.
- **How it showed:** Each append's parent named its day 100,000 times. The coordinator's loop stood still, and so did each successor's.
- **Cause:** Nothing bounded a parent, and the coordinator's work was the product of two parents' lists of days.
- **Fix:** The node that ends an upload refuses a parent with a day twice, over 400 days, or a field that is too long. The bounds are not on the type, so a catalog that holds a padded parent still opens. The coordinator looks at each day once.
- **Cost:** None.
- **Test:** `test_an_append_with_a_padded_parent_is_refused`, in `tests/calls/test_guards.py`.
