# J29: readers hold a close up

Status: open. Rank 3, promise.

- **Found by** a review of the project's own records.
- **How it shows:** 30 readers who scanned the whole day made a close on 120 nodes take 16.8 s, against 7.8 s. A drill slowed one too, and [its fix](../drill.md) has not been timed. No answer was wrong.
- **Cause:** Not traced. Those readers ran on the nodes' own cores, where a node can't limit them. On 18 nodes, with the readers elsewhere, a close was hardly slower.
- **Fix:** None. It needs work on speed, on separate machines. The manual's sentence is corrected, which is no fix.
- **Test:** None. On one machine readers always share the nodes' cores, so the two cases can't be told apart.
