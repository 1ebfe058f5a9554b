# B1203: a copy's stated drops were told twice, under a tap that the day didn't have

- **Found by** an independent tester of the fix to [U1003](U1003.md), before its release.
- **How it showed:** A slice that kept its source's closing statistics lay in another folder, and was left out as a copy. Readers were told of 500 drops for each of the two names.
- **Cause:** A copy's statements went to its source's tap only if the two files began alike.
- **Fix:** The proof of a copy names the taps that have its packets. Its statements go to one of those, less what any of them has stated.
- **A copy of several taps' files** still gave the first of them the drops that only it states, as certain. Statistics name no tap, so each of those taps now gets them as an upper bound.
- **Test:** `test_a_copy_s_drops_are_those_of_the_tap_that_has_its_packets` and the next two in `tests/analysis/test_drops.py`.
