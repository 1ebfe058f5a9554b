# F2: a watcher compressed a large file up to twice

- **Found by** CI, in `test_a_large_file_is_compressed_about_once_in_bounded_memory`, then in `tests/upload/test_compressed.py`. A tester traced it.
- **Cause:** The sender held exactly nine pieces of frames, but compressed a batch beyond the ninth. That pushed out the start of a stripe whose parity was unsent. Each frame that was made again pushed out the next, so the whole stripe was repeated. It also began a third stripe while the first one's parity waited.
- **A wrong guess:** the [first attempt](../flaky-tests.md#the-named-test) called the sender right, and moved the count to virtual time. Its cases didn't show the fault, which busy nodes do: 1.84 compressions a frame.
- **Fix:** The sender holds 160 MiB for 144, bounds the batch, and sends a stripe's parity before it reads on. The count is 1.00, and a long file's virtual time changes by under 4%. If a node declines to make the parity late, frames are still made again, by design.
- **Test:** `test_each_frame_of_a_large_file_is_compressed_once` in `tests/upload/test_spreading.py`.
