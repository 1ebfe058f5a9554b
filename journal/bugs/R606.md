# R606: An error above a URL with a comma still passes for an empty list

- **Found by** an independent tester of the taps and the analysts' answers.
- **How it showed:** A feed's file has only the lines `Rate limit exceeded` and `https://feeds.example/help?topics=limits,keys`. With `:1=skip`, `query` exits 0, and says only that the list has no address. So it does with a semicolon in the URL. Without either it refuses the file. Release 0.7.0 has it too.
- **Promise:** docs/lists.md says that text with no address is an empty set only if the chosen cells are all host names, URLs or hashes. This is a variant of [R526](R526.md).
- **Cause:** `grid_of_text` cuts such text at every separator, even inside a URL. `is_sentence` in `_empty_table` of `analysis/lists/reader.py` holds only if all later rows have one cell.
- **Fix:** The rule that replaced that guess in R526 ends it: only the choice makes a line a heading.
- **Cost:** None beyond that of R526.
- **Test:** `test_an_error_above_a_url_with_a_separator_is_no_empty_list` in `tests/analysis/test_lists_with_text.py`.
