# H17: a day was published after a withdrawal, and named the withdrawn tap as signed off

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** The last sign-off was withdrawn during the close. The day was published all the same, with no note.
- **Cause:** A day that fell due became a request, which a withdrawal left standing. The round also used the sign-offs from its start.
- **Fix:** A withdrawal cancels the day's round, and drops a request that nobody made. It also marks the day's snapshots, so that readers of a version that is already published get the note at once. A new version with the note was the other choice. It would have come seconds after the withdrawal was confirmed, and never for a day with lost tiles.
- **Cost:** Two optional fields in a day's record. A round that is under way starts again.
- **Test:** `tests/calls/test_withdrawal.py`, and `test_readers_of_a_published_day_hear_of_a_withdrawal` in `tests/calls/test_outcomes.py`.
