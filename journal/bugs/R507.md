# R507: `diff` divides a new tap's one day by the whole range

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** The tap `west` came a day ago, and a link has 1,440 packets on each of its days. `diff DAY --tap west --against 3d` shows a rise from 480 to 1,440, and no caveat says that two of the three days lack the tap. Release 0.7.0 does the same.
- **Promise:** docs/caveats.md says that a reader is told of every reason for doubt, and has `no_tap` for a tap that the other side lacks. This is a variant of [R429](R429.md).
- **Cause, before the fix:** `unlike_sides` in `analysis/query/diff.py` goes by `known_taps`, which joins the taps of all the days.
- **Fix:** Each day of each side is asked for the selected taps, and a `no_tap` caveat names the days that lack one. The first side had the same fault, where a steady link passed for a fall.
- **Cost:** None.
- **Test:** `test_so_is_one_that_only_some_days_of_a_side_lack` in `tests/analysis/test_one_version.py`.
