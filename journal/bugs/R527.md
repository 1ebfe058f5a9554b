# R527: `=host` drops an IPv4 address that follows a slash

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A table has the cells `10.8.0.1/24` and `pair 10.1.0.1/10.1.0.2`, and so needs `=host=inside`. That selects 10.1.0.1 and not 10.1.0.2, with no note. With spaces around the slash it selects both. Release 0.7.0 has no `=inside`.
- **Promise:** docs/lists.md says that `=inside` takes whatever has the form of an address, and the fix of [R502](R502.md) that a slash before another address parts the two.
- **Cause:** `_V4_INSIDE` in `analysis/lists/cells.py` lacks the test `_NO_ADDRESS`, which `_V6_INSIDE` has. So the second address passes for a mask, and `=host` drops it unread.
- **Fix:** `_V4_INSIDE` has the test too, so the slash parts the two unless the second is written as a mask.
- **Cost:** With `=inside`, a mask with a mistyped first number is taken as an address.
- **Test:** `test_an_address_after_a_slash_is_no_mask` in `tests/analysis/test_lists_with_text.py`.
