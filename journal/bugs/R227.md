# R227: A chosen key still takes both ends of a link under other names

- **Found by** an independent tester of the readers. It is a variant of [R202](R202.md), and no side effect of its fix. 0.5.0 has it too.
- **How it showed:** `@FILE:ip` selects both `src_endpoint.ip` and `dst_endpoint.ip`, or both `attacker.ip` and `victim.ip`, with no note. Under `source` and `destination` it is refused. The manual names only those two.
- **Cause:** `are_two_sides` in `analysis/lists/headings.py` needs headings that are made wholly of known words.
- **Fix:** `may_be_two_sides` also takes two keys for sides if one has a word such as `src` or `attacker`, and the other one such as `dst` or `victim`. An inner address that only adds a port to the outer one is no longer refused.
- **Cost:** Sides under other words are still both read.
- **Test:** `test_a_chosen_key_that_names_both_ends_is_refused` and `test_a_chosen_key_is_read_in_every_row` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
