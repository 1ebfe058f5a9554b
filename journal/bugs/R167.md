# R167: `hypersum.read` hangs on a query that streams from a day

- **Found by** an independent tester of the readers. It came with the fix of [R173](R173.md).
- **How it showed:** DuckDB filters a stream of Arrow batches, which a generator makes with `day[net, :].to_arrow()`. `hypersum.read` of that query hangs for good. Before that fix, or with a list for the generator, it returns at once.
- **Cause:** `read` in `analysis/algebra/foreign.py` holds `LIBRARIES` while it runs the source, which is code of the caller. DuckDB pulls the batches in a thread of its own, where `to_arrow` waits for that lock.
- **Fix:** The lock is gone.
- **Cost:** [R173](R173.md) is open again in part.
- **Test:** `test_a_thread_that_waits_holds_up_neither_other_threads_nor_a_fork` in `tests/exports/test_forks.py`.
