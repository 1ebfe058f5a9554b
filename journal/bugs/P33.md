# P33: Every reader's `--tap` fails on a day that 0.5.0 counted, if rule 3 gives one of its packets another key

Status: open. Rank 3, promise.

- Found by: an independent tester of the fixes to taps and captures.
- Promise: READ-20. A kept capture that the new parser reads differently must not jam its day.
- How it shows: After the upgrade, `query --tap` on a day with IPv6 under MPLS says that the captures don't add up to their receipts, and advises `verify --deep`, which says that the day is sound. A cluster and a folder do the same, until the day is rebuilt.
- Cause: `_Sums._checked` in `analysis/kept/tap.py` compares the fingerprints of a new count under rule 3 with those of receipts under rule 2.
- Suggested fix: Compare only the packets where the rules differ, as `work/gathering.py` does, or advise `rebuild`.
- Script: `tests/finds/captures/p33_tap_fails_on_a_day_of_rule_2.py`.
