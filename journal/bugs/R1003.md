# R1003: `hunt --follow` never told of an overlap

- **Found by:** a tester, on release 0.10.0.
- **How it showed:** two recorders overlapped for an hour. `hunt` listed a transfer with the caveat `overlap`, and `--follow` alerted on it with no word.
- **Cause:** the follower, Python and JSON each picked their own kinds of caveat, and an alert had none.
- **Fix:** `View.surprises` gives a view's doubts, less the sign-offs that a filling day awaits. The follower, Python's warnings and status 3 all start from it. Each alert has the caveats of its day and baseline, in its JSON and in its words.
- **Elsewhere:** Python didn't warn of `retracted`. With `--skip-missing`, a line of `manifest` or `verify` lacked the skipped days. A part of the packets from `packets` had no note of that beside it. Parquet kept only one of a day's two lists of gaps under `--new-since`. An empty `diff --tap` lost its `no_tap` caveat.
- **Test:** `tests/analysis/test_every_caveat.py` gives a day one caveat of each kind, and looks for them in each command, file, Python result, console answer and alert. A new kind is in it by itself.
