# P10: a zstd file without a checksum was refused by `build`, and counted by a cluster

- **Found by** an independent tester of captures and their compression.
- **How it showed:** After one flipped bit in the header's window, a cluster acknowledged 20,000 packets.
- **Cause:** The library takes a match from beyond the window if its buffer happens to reach, and a piece's decoder has other bytes there.
- **Fix:** Every reader checks the offsets of such a frame itself. A block's table of offsets nearly always settles it, and otherwise its sequences are read. Counting these frames in one piece would have slowed every sound file from a library.
- **Cost:** About 0.5 ms for each decompressed megabyte of a frame with no checksum, on a busy machine. Many tiny blocks cost more.
- **Test:** `test_no_reader_takes_a_match_from_beyond_the_window_of_a_frame_with_no_checksum` in `tests/capture/test_handover.py`.
