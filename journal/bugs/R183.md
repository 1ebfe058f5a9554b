# R183: Threads that first use GraphBLAS together fail

- **Found by** a developer, while taking out the locks of [R173](R173.md), which hid it.
- **How it showed:** Ten threads made a program's first calls of `@`, `to_graphblas` and other conversions. Two runs of five raised "GraphBLAS is already initialized".
- **Cause:** python-graphblas starts itself at its first use, without a lock.
- **Fix:** `extra` in `analysis/algebra/terms.py` makes that first use under a lock of its own. Only a thread that needs GraphBLAS waits for it, and only while it starts.
- **Cost:** None.
- **Test:** `test_threads_start_graphblas_once` in `tests/exports/test_forks.py`.
