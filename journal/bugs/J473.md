# J473: a restart's five packets counted twice among files with stray times

Status: open. No fix was tried, and it has no test yet.

- **Found by** `python -m bench.restarts`, on 240 nodes.
- **How it showed:** Four of 4,348,668 cells were too high. Files 0000, 0002 and 0001 of its `tap29` show it in one process, in that order. The last two share five packets, and count rightly without the first.
- **Cause:** Since 1f0d5f44, `plan/writers.py` takes those two for writers that run side by side. Strays in the day before may stretch their times back to midnight, but that wasn't checked.
