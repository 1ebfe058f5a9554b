# J29: readers hold a close up

Status: open. Rank 3, promise.

- **Found by** a review of the project's own records.
- **How it shows:** 30 readers who scanned the whole day made a close on 120 nodes take 16.8 s, against 7.8 s. A drill slowed one too, and [its fix](../drill.md) has not been timed. No answer was wrong.
- **Cause:** Not traced. Those readers ran on the nodes' own cores, where a node can't limit them. On 18 nodes, with the readers elsewhere, a close was hardly slower.
- **Fix:** None. It needs work on speed, on separate machines. The manual's sentence is corrected, which is no fix.
- **Test:** None. On one machine readers always share the nodes' cores, so the two cases can't be told apart.
- **In 0.7.0:** With 30 analysts who repeat one scan, a close took 5.3 s against 4.7 on 219 nodes, and 7.4 against 6.9 on 459. Nodes remember a repeated scan, and different ones were not tried. See [the runs on separate machines](../thousand-machines.md).
