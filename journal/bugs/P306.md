# P306: A feed whose address is the second word has no way in

- **Found by** an independent tester of captures and lists.
- **How it showed:** Tor's exits, `uniq -c` and YAML were refused under every choice.
- **Cause:** Between spaces, only the first word could be chosen.
- **Fix:** `:all` is allowed and offered there. A mask after an address is refused. `:2` is still refused, since equal counts of words don't show that no column is blank.
- **Cost:** A router's `network ADDRESS MASK` must still be edited.
- **Test:** `test_a_feed_of_words_has_a_way_in` in `tests/analysis/test_lists_with_text.py`.
