# P18: one flipped bit in a compressed file passed for a cut

Status: open in part. One flip near the end of a zstd file can still pass for a cut, and lose its last record. `test_a_flip_that_makes_a_stored_block_of_the_last_run_of_zstd_loses_nothing`, in `tests/capture/test_chance.py`, is expected to fail.

- **Found by** an independent tester of captures and their compression.
- **How it showed:** An lz4 file of 20,000 packets was acknowledged with none.
- **Cause:** A decoder that wanted more input was believed, so the checksum was never reached.
- **Fix:** A file that ends as a finished one does is refused. For lz4 and zstd, the cut block must decode under a size that ends the frame with the file. bzip2 and xz have end marks, and gzip's trailer has the size. A skippable frame may not run far past the end.
- **Not covered:** a flip that turns a zstd frame's last run of one byte into a stored block, which then seems cut. The last record is dropped, and the file is called cut short. Two of 17 seeds of the test met that.
- **Cost:** By calculation, about one cut gzip file in 16,000 ends with a likely size by chance, and is refused.
- **Test:** `test_a_flipped_bit_in_compressed_data_with_a_checksum_loses_nothing` in `tests/capture/test_spoiling.py`, and `test_a_large_blocks_length_may_not_point_past_a_finished_frame` in `tests/capture/test_doubts.py`.
