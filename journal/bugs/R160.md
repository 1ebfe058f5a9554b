# R160: headings that begin with `#` are still lost after a title, and in other shapes

- **Found by** an independent tester of the readers. It is a variant of [R142](R142.md).
- **How it showed:** A spreadsheet's title row `Site inventory,,,` above `#,Name,Size,Network` and `1,office,24,10.0.0.0` selects one address for 256, with no note. So does that table with an indented `#`, with a quoted comma in a heading, or with a first row that is shorter than the headings. With `No` for `#`, each is read whole or refused.
- **Cause:** `_Text._with_marked_headings` in `analysis/lists/grid.py` looks only above the first title that is as wide as the rows, and a spreadsheet pads every title. It also wants `#` as the line's first character, splits without regard to quotes, and wants exactly the first row's width. Without headings, numbers before the address are not weighed.
- **Fix:** Any line before the first row whose first cell is `#` competes for the headings as other titles do, whatever its width. It is cut as CSV. Such a line further down, with other headings, is refused, since its table would be read under the first one's.
- **Cost:** Two such tables need two files.
- **Test:** `test_headings_after_a_hash_are_told_from_remarks` and `test_an_entry_that_may_lack_its_extent_is_refused` in `tests/analysis/test_list_accounts.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
