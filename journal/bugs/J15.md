# J15: at a peak, small days got no new version for 72.5 s

- **Found by** a review of the project's own records, in the last fault run on 111 machines. The check allows 60 s.
- **How it showed:** Some 60 larger days were waiting for rounds, and the clients' small days got none.
- **Cause:** The day with most to add always went first, and waiting earned a day nothing. That is the likely cause: the run itself was never traced.
- **Fix:** As for [S1](S1.md), the longest wait goes first. A real day that has waited 10 s may also start beside four others.
- **Cost:** Up to six rounds run at once in an overload, where four did.
- **Test:** `test_a_small_day_gets_its_turn_among_large_ones_that_are_always_asked_for`, in `tests/placement/test_turns.py`.

`peak` ran again on one machine, with its limits unchanged: 16 nodes, five of them control nodes, ten `peak` taps and one `clients`, for 175 s at a load average of about 110 on 32 cores.
Two control nodes were killed, then two workers, one of which lost its blobs, and then all nodes. The taps' 311 days of a million packets each were all right, and no promise was broken.
The longest gap in the clients' versions was 13.6 s. That is a far smaller load than the failed run's, and the code before the fix was not run on it, so only the test above shows that the fix matters.
