# P18: one flipped bit in a compressed file passed for a cut

- **Found by** an independent tester of captures and their compression.
- **How it showed:** An lz4 file of 20,000 packets was acknowledged with none.
- **Cause:** A decoder that wanted more input was believed, so the checksum was never reached.
- **Fix:** A file that ends as a finished one does is refused. For lz4 and zstd, the cut block must decode under a size that ends the frame with the file. bzip2 and xz have end marks, and gzip's trailer has the size. A skippable frame may not run far past the end.
  A flip can also make a zstd run into a stored block, which then seems cut. So such a block is first tried as a run, and the file is refused if the frame's checksum is then right.
- **Cost:** By calculation, about one cut gzip file in 16,000 ends with a likely size by chance, and is refused.
- **Test:** `test_a_flipped_bit_in_compressed_data_with_a_checksum_loses_nothing` in `tests/capture/test_spoiling.py`, and `test_a_large_blocks_length_may_not_point_past_a_finished_frame` in `tests/capture/test_doubts.py`, and the tests of a run in `tests/capture/test_chance.py`.
