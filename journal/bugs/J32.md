# J32: a backlog has sound nodes called down

Status: two causes are fixed. Separate machines have not been tried since.

- **Found by** a review of the project's own records.
- **How it showed:** In the [benchmarks](../../docs/benchmarks.md), a backlog with no fault had one sound node called down, on 36 machines and on 120. It cost time, and no answer was wrong.
- **Cause:** Only an echo showed that a node was up, however many of its other calls arrived. A busy node also accepted only one connection in each turn, so a heartbeat that needed a new one could wait behind hundreds ([overload](../overload.md)). Neither is known to be what those machines met.
- **Fix:** In a backlog a node's calls count as late echoes, if it has had a heartbeat within 30 s. The queue of connections is kept short. In a backlog on 60 nodes and four cores, no node was then called down.
- **Cost:** In a backlog, a node that can call but can't be called is found down up to 30 s later.
- **Test:** `tests/simulation/test_wasted_work.py` and `tests/upload/test_accepting.py`.
- **In 0.7.0:** On 459 nodes no sound node was called down in one backlog, and one in the next. With 2,000 nodes on the same cores it happened 37 times. On half as many cores it happened 95 times in five minutes, and in [the large site's backlog](../large-site.md) four times. See [the runs on separate machines](../thousand-machines.md).
