# R424: `=inside` takes a URL's path for a prefix length

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** A feed of one column has `192.0.2.8/2/login.php`, or `hxxp[://]192[.]0[.]2[.]8/2/login.php`. `--dst @FEED:all=inside` selects all of 192.0.0.0/2, with no note. With a heading above, the command asks whether a host or a network is meant. Release 0.7.0 has no `=inside`.
- **Promise:** docs/lists.md says that `=inside` selects the addresses that stand inside text, such as a URL.
- **Cause:** `addresses_in` in `analysis/lists/cells.py` takes a slash for the start of a path only if `://`, `@` or two backslashes stand just before the address. `armed` leaves `[://]` as it is.
- **Suggested fix:** Take no length that another slash follows, restore `[://]`, and always ask about a prefix inside text that has host bits.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r424_inside_takes_a_path_for_a_prefix_length.py`.
