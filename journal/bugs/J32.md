# J32: a backlog has sound nodes called down

Status: open.

- **Found by** a review of the project's own records.
- **How it showed:** In the [benchmarks](../../docs/benchmarks.md), a backlog with no fault had one sound node called down, on 36 machines and on 120. It cost time, and no answer was wrong.
- **Cause:** Not traced. A node's event loop still opens and removes some files itself, which a busy disk could hold up, but that is a guess.
- **Fix:** None. It has been seen only on saturated machines of their own, and no such machines were at hand to trace it or to show that a change ends it.
- **Test:** An expected failure in `tests/simulation/test_wasted_work.py` shows one way: a node whose echoes lag is called down, though its other calls arrive. It is not known to be what those machines met.
- **In 0.7.0:** On 459 nodes no sound node was called down in one backlog, and one in the next. With 2,000 nodes on the same cores it happened 37 times. On half as many cores it happened 95 times in five minutes, and in [the large site's backlog](../large-site.md) four times. See [the runs on separate machines](../thousand-machines.md).
