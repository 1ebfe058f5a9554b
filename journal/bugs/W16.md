# W16: Host names above a list's first address are passed over silently

- **Found by** a review of the manual's caveats.
- **How it showed:** A list of one column begins with host names. They select nothing and get no word, though the same names further down stop the command.
- **Cause:** Every line above the first address passed for a title or a heading.
- **Fix:** A note gives the first such line and their count. Refusing them would refuse the headings `ip.src` and `source.ip` too, which have the form of a host name.
- **Cost:** Such a heading gets the note too, unless its column is chosen by name.
- **Test:** `test_a_name_that_passes_for_a_heading_is_told` in `tests/analysis/test_lists_with_text.py`.
