# R624: No choice reads a headed feed of one column on every day

- **Found by** an independent tester of the fixes to the analysts' answers.
- **How it showed:** A feed has the heading `indicator`, and then names and addresses. `:1=skip` is refused on a day with no address, and `:indicator=skip` on a day when a name precedes the first address.
- **Cause:** The fix of [R526](R526.md) makes the first refusal. In one column, `grid_of_text` took the last line above the first address for the heading, which made the second.
- **Fix:** The line that the choice names is the heading, and the lines below it are data. So `:indicator=skip` reads the feed on every day, and a refusal's advice keeps that name.
- **Cost:** None is known. `:1=skip` is still refused on a day with no address, and the refusal says to choose the heading.
- **Tests:** `test_a_chosen_heading_reads_a_feed_of_one_column_on_every_day` and the next in `tests/analysis/test_lists_with_text.py`.
