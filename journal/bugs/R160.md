# R160: headings that begin with `#` are still lost after a title, and in other shapes

- **Found by** an independent tester of the readers. It is a variant of [R142](R142.md).
- **How it showed:** A spreadsheet's title row `Site inventory,,,` above `#,Name,Size,Network` and `1,office,24,10.0.0.0` selects one address for 256, with no note. So does that table with an indented `#`, with a quoted comma in a heading, or with a first row that is shorter than the headings. With `No` for `#`, each is read whole or refused.
- **Cause:** `_Text._with_marked_headings` in `analysis/lists/grid.py` looks only above the first title that is as wide as the rows, and a spreadsheet pads every title. It also wants `#` as the line's first character, splits without regard to quotes, and wants exactly the first row's width. Without headings, numbers before the address are not weighed.
- **Fix:** None yet.
- **Test:** `tests/finds/lists/r160_headings_after_a_title.py`.
