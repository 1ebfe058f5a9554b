# J87: a fault check demanded a publication that nobody had asked for

- **Found by** the long fault run, at seed 100.
- **How it showed:** "No publication in 40 s of a tolerated partition." The history has no request to publish for 33 s of them, while the live tap's three requests succeeded.
- **Cause:** The load's publisher draws a day at random, and leaves even days to their taps. It also lost 5 s each time that it asked a node of the zone that was cut off.
- **Fix:** If nothing has been published half way through, the episode asks by itself, and its request must succeed within the same 40 s.
- **Cost:** None.
- **Test:** The check is the test. The product is unchanged.
