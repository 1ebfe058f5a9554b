# R424: `=inside` takes a URL's path for a prefix length

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** A feed of one column has `192.0.2.8/2/login.php`, or `hxxp[://]192[.]0[.]2[.]8/2/login.php`. `--dst @FEED:all=inside` selects all of 192.0.0.0/2, with no note. With a heading above, the command asks whether a host or a network is meant. Release 0.7.0 has no `=inside`.
- **Promise:** docs/lists.md says that `=inside` selects the addresses that stand inside text, such as a URL.
- **Cause, before the fix:** `addresses_in` in `analysis/lists/cells.py` takes a slash for the start of a path only if `://`, `@` or two backslashes stand just before the address. `armed` leaves `[://]` as it is.
- **Fix:** A number that `/` or `?` follows is a path, and `[://]` and `[/]` are restored. Any other prefix inside text that has host bits needs `=host` or `=network`. [R502](R502.md) has since replaced the first rule.
- **Cost:** None.
- **Test:** `test_a_length_inside_text_that_may_be_a_path_is_asked_about` and the cases of `INSIDE` in `tests/analysis/test_lists_with_text.py`.
