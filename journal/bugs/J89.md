# J89: a wrong clock in the fault checks left its node far slower for good

- **Found by** the long fault run, at seed 301.
- **How it showed:** A node was called down six times while nothing ailed it, and had not read its disk through 180 s after bits were flipped there. In three runs, the node that was called down most often had been given a wrong clock.
- **Cause:** libfaketime, which makes that clock, stays in the node until it restarts. By default it makes timed waits on the monotonic clock end at once, so every thread that waits for Python's lock spins. Four counting threads took 9.7 s under it, with 18 s of CPU time and 824,510 context switches, and 1.2 s without it.
- **Fix:** `FAKETIME_FORCE_MONOTONIC_FIX=0`. The four threads then take 1.0 s, and the clock is as wrong as before. The faults, limits and seeds are unchanged.
- **Cost:** None. The checks no longer meet that slowness by accident, but `stutter` and `slow_disk` slow nodes on purpose.
- **Test:** The run is the test. The product is unchanged.
