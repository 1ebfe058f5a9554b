# R526: An error message above a URL passes for an empty list

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A feed's file has only the lines `Rate limit exceeded` and `https://feeds.example/help`. With `:1=skip`, `query` takes it for an empty list and exits 0. By the code, a follower then drops the feed's last contents. Release 0.7.0 has it too.
- **Promise:** docs/lists.md says that text with no address is an empty set only if the chosen cells are all host names, URLs or hashes. This is a variant of the error page in [R502](R502.md).
- **Cause:** `_empty_table` in `analysis/lists/reader.py` tries each line as the headings. From the second on, it leaves the first line out of the test, whatever that says.
- **Fix:** In text with no address, only the choice can make a line its headings. Every other line is tested as data. A first fix refused only headings of several words, and let `Forbidden` pass.
- **Cost:** A feed that has a heading must be chosen by it, and not by number, to pass on a day when it has no address. The refusal says so.
- **Test:** `test_text_with_no_address_has_only_the_heading_that_the_choice_names` in `tests/analysis/test_lists_with_text.py`.
