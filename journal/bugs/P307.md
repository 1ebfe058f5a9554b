# P307: An error page passes for an empty feed

- **Found by** an independent tester of captures and lists.
- **How it showed:** `hunt --watch @feed:1` watched nothing, and said nothing.
- **Cause:** Text with no address passed for headings, among which a number could choose.
- **Fix:** Text that gives no address is refused, unless the choice names its heading, or skips its host names ([R425](R425.md)). A web page is always refused, since it may quote the caller's address. A hunt says when `--watch` or `--home` is empty.
- **Cost:** Headings alone are refused under `:1` and `:all`.
- **Test:** `test_an_error_page_is_no_empty_list` in `tests/analysis/test_lists_with_text.py`.
