# R426: `:all` takes an address from a remark after a name

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** A list has the lines `10.0.0.1` and `scanner.example  # was 10.0.0.9 until May`. `--exclude @LIST:all` now leaves out the packets of 10.0.0.9 too, with no note. Release 0.7.0 kept them. In YAML, the address in `blocked: # last from 10.9.9.9` is selected in the same way.
- **Promise:** Programs that follow the manual of 0.7.0 must keep working, and there `:all` passes over text. The manual names no remark after a name, but [J306](J306.md) says that a remark's address is not to be taken unasked.
- **Cause, before the fix:** `_spaced_words` in `analysis/lists/text.py` lets no remark begin before a line's first address, for the sake of lines such as `Rule #5 192.0.2.7`.
- **Fix:** Before a line's first address, a mark with a space beside it begins a remark, unless it is a number such as `#5`.
- **Cost:** None.
- **Test:** `test_a_remark_after_a_name_selects_nothing` in `tests/analysis/test_lists_with_text.py`.
