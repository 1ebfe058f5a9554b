# R507: `diff` divides a new tap's one day by the whole range

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** The tap `west` came a day ago, and a link has 1,440 packets on each of its days. `diff DAY --tap west --against 3d` shows a rise from 480 to 1,440, and no caveat says that two of the three days lack the tap. Release 0.7.0 does the same.
- **Promise:** docs/caveats.md says that a reader is told of every reason for doubt, and has `no_tap` for a tap that the other side lacks. This is a variant of [R429](R429.md).
- **Cause:** `unlike_sides` in `analysis/query/diff.py` goes by `known_taps`, which joins the taps of all the days.
- **Suggested fix:** Give the caveat for the days that lack a selected tap, and name them.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r507_diff_divides_a_new_taps_day_by_the_whole_range.py`.
