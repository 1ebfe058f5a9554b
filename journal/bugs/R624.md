# R624: No choice reads a headed feed of one column on every day

- **Found by** an independent tester of the fixes to the analysts' answers.
- **How it showed:** A feed has the heading `indicator`, and then names and addresses. `:1=skip` is refused on a day with no address, and `:indicator=skip` on a day when a name precedes the first address.
- **Cause:** The fix of [R526](R526.md) makes the first refusal. The second has not been traced.
- **Fix:** None yet.
- **Test:** `test_a_chosen_heading_may_have_names_before_its_first_address` in `tests/analysis/test_lists_with_text.py`, which is expected to fail.
