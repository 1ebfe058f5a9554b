# P33: Every reader's `--tap` fails on a day that 0.5.0 counted, if rule 3 gives one of its packets another key

- Found by: an independent tester of the fixes to taps and captures.
- Promise: READ-20. A kept capture that the new parser reads differently must not jam its day.
- How it showed: After the upgrade, `query --tap` on a day with IPv6 under MPLS says that the captures don't add up to their receipts, and advises `verify --deep`, which says that the day is sound. A cluster and a folder do the same, until the day is rebuilt.
- Cause: `_Sums._checked` in `analysis/kept/tap.py` compares the fingerprints of a new count under rule 3 with those of receipts under rule 2.
- Fix: In an hour that has a receipt of an earlier rule, only the packets must agree.
- Cost: Until such a day is rebuilt, `--tap` gives those packets the keys of rule 3, as `drill` does, and their fingerprints aren't checked.
- Test: `test_a_tap_can_be_chosen_in_a_day_of_an_earlier_rule`, in `tests/releases/test_spoiled.py`.
