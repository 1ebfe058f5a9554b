# J28: late files of 4 MB made the nodes write 349 MB

Status: open. Rank 3, promise.

- **Found by** a review of the project's own records.
- **How it shows:** That happened in one close of a large day on 120 nodes, though the changelog said that a late file writes in proportion to itself. On a smaller day, files of 1.2 MB wrote 8.6 MB. No answer was wrong.
- **Cause:** Not traced.
- **Fix:** None. It needs work on speed, on separate machines. The changelog's sentence is corrected, which is no fix.
- **Test:** None. It has been seen only on that day of 120 machines. See [the benchmarks](../figures-of-0.5.0.md#120-nodes).
- **In 0.7.0:** Forty such files still came with 2.4 to 2.8 GB of writes, on 459 and 219 nodes. That counts all work in those seconds, and was not split. See [the runs on separate machines](../thousand-machines.md).
