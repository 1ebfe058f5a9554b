# J306: `:all` passes over addresses inside text

- **Found by** a review of the project's records.
- **How it showed:** A feed with URLs and `NAME|ADDRESS` selected 60 packets of 194.
- **Cause:** `:all` and `=skip` dropped every cell that didn't start with an address.
- **Fix:** `:all` refuses such a cell, and offers `=inside` and `=plain`. `=skip` did too at first, and now gives a note ([R425](R425.md)). Taking them unasked would also take a browser's version, or a remark's address. Of about 41,000 readings of random tables that were not refused, none lost an address.
- **Cost:** Such feeds need one more word.
- **Test:** `test_an_address_inside_text_is_taken_or_passed_over_only_at_the_users_word` in `tests/analysis/test_lists_with_text.py`.
