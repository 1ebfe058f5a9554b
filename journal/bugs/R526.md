# R526: An error message above a URL passes for an empty list

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A feed's file has only the lines `Rate limit exceeded` and `https://feeds.example/help`. With `:1=skip`, `query` takes it for an empty list and exits 0. By the code, a follower then drops the feed's last contents. Release 0.7.0 has it too.
- **Promise:** docs/lists.md says that text with no address is an empty set only if the chosen cells are all host names, URLs or hashes. This is a variant of the error page in [R502](R502.md).
- **Cause:** `_empty_table` in `analysis/lists/reader.py` tries each line as the headings. From the second on, it leaves the first line out of the test, whatever that says.
- **Fix:** Above rows of one cell, a first line of several words is no heading, unless the choice names it.
- **Cost:** An empty feed under such a heading must be chosen by that heading. A message of one word above a URL still can't be told from a heading.
- **Test:** `test_a_sentence_above_a_url_is_no_heading_of_an_empty_list` in `tests/analysis/test_lists_with_text.py`.
