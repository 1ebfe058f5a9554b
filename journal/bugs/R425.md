# R425: Choices of a list that 0.7.0 documents are now refused

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** A feed has an address and the URL `http://192.0.2.7/a`. With `:ioc=skip` or `:all`, 0.7.0 selects the address, and the command now exits 1. So does `:1=skip` on a feed with no headings that has only host names that day. It was an empty set, and it has no heading to choose instead.
- **Promise:** Programs that follow the manual of 0.7.0 must keep working. Its docs/lists.md says that `:all` and `=skip` pass over text even if it has an address inside, and that `=skip` leaves host names out.
- **Cause, before the fix:** The fixes of [J306](J306.md) and [P307](P307.md) refuse these on purpose, in `analysis/lists/reader.py`.
- **Fix:** `=skip` is the user's word, so it selects what it did in 0.7.0. A note gives the first line that it passed over and the count, on standard error or among a page's caveats. A feed of only host names, URLs or hashes is an empty set under it, and an error page is still refused.
- **Cost:** `:all` by itself still refuses such text, since passing over it is J306. `:all=skip` selects what it did. The tester's script asked for both, and that one of its three cases is refused on purpose.
- **Test:** `test_skip_passes_it_over_and_says_where` and `test_a_feed_may_have_only_what_is_skipped` in `tests/analysis/test_lists_with_text.py`.
