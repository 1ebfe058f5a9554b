# R242: A blank cell moves the others in a table that is not lined up on the left

Status: fixed.

- **Found by** a developer, who compared generated tables with what they meant. It is no side effect of a recent fix. It is what remains of [R223](R223.md).
- **How it showed:** In a table that is lined up on the right, or unevenly, a row with a blank `dst` makes `@FILE:src` select its gateway, with no note. Labels move in the same way. If the column under `name` is empty in every row, or its heading is in a remark that isn't taken for headings, the other cells become the label.
- **Cause:** Between spaces a blank leaves no trace. `Places.texts` in `analysis/lists/places.py` cuts a row only where its headings start, and says nothing if that splits a word. The row then looks like one whose last cell is empty, which is common and sound.
- **Tried:** Refusing a row whose chosen word starts under another heading. On paper that refuses sound tables that are not lined up, such as `10.0.0.1  10.0.0.2  5` under `src  dst  packets`. Refusing every short row loses tables with an optional last column.
- **Fix:** Between spaces only the first word can be an entry, and there are no headings: see [the grammar](../list-grammar.md). An empty column of labels is refused.
- **Test:** `test_a_bad_list_is_refused_with_the_cause` and `test_no_other_cell_stands_in_for_a_label` in `tests/analysis/test_lists.py`.
