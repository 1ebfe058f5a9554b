# R502: `=inside` takes a prefix before a slash for one host

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A table of sites has the cell `10.1.0.0/16 / 2001:db8:1::/48`. The command refuses it and advises `:nets=inside`. That selects only 10.1.0.0 of the first prefix, so `stats` gives 1 of 101 packets, with no note. `10.1.0.0/16 / 10.3.0.0/16` and `10.1.0.0/16?` do the same, the first even with `=network`. Release 0.7.0 has no `=inside`.
- **Promise:** docs/lists.md says that `=inside` selects the addresses that stand inside text, and that only a URL's path is no prefix length.
- **Cause, before the fix:** It came with the fix of [R424](R424.md). `closed_up` in `analysis/lists/cells.py` removes the spaces around the second slash, and `addresses_in` then takes any length that `/` or `?` follows for a path.
- **Fix:** The guesses by `/`, `?`, `@` and backslashes have gone. A number after a slash is a path after a URL's scheme, and a length if it ends its word. Any other needs `=host` or `=network`, since `10.1.0.0/16?` may be either. A slash before another address parts the two. A lead of the same kind was real too: a JSON error page with a URL passed for an empty list under `:all=skip`. Every chosen cell must now be a host name, a URL or a hash, and not just one.
- **Cost:** A feed of URLs that have no scheme, and a path that starts with a digit, needs `=host`. A table with no address and a column of other text needs its column chosen.
- **Test:** `test_two_entries_in_one_text_are_both_taken_whole`, `test_a_length_inside_text_that_may_be_a_path_is_asked_about` and `test_an_error_page_is_no_empty_list` in `tests/analysis/test_lists_with_text.py`.
