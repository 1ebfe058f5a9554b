# R429: `diff` refuses to show what a late tap has added

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** The tap `west` sends its first file after version 1 of a day. `diff DAY --tap west --against-version 1` exits 1, and says that the day has no tap `west`, though `query` reads it. Release 0.7.0 lists the tap's links. `--tap east --tap west --against OTHER` now fails too, if `west` is new.
- **Promise:** Programs that follow the manual of 0.7.0 must keep working. There every command with a selection takes `--tap`, and the selection applies to both sides. That manual's `diff DAY --so-far --against DAY` exits 1 as well, as [R307](R307.md) records.
- **Cause, before the fix:** `open_against` in `analysis/query/diff.py` requires the other side to know each tap, though the first side already shows that no name is mistyped.
- **Fix:** It answers, with a caveat of the kind `no_tap`. R307's refusal stays, since that command's answer was always empty.
- **Cost:** None.
- **Test:** `test_a_tap_that_the_other_side_lacks_is_named` in `tests/analysis/test_one_version.py`.
