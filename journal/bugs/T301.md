# T301: `send -` discards all of a pipe when `$TMPDIR` fills

- **Found by** an independent tester of the taps.
- **How it showed:** 31 MB were read. Nothing was counted, and the file that was said to keep them was empty.
- **Cause:** A failed upload copied its nameless spool within the folder that the spool had filled.
- **Fix:** The spool has a name from the start, and only an acknowledgement removes it. When it takes no more, the rest of the last chunk stays in memory, the input ends, and what was read is acknowledged. `send` then signs nothing off, and exits with 1. `O_TMPFILE` and `linkat` lost, since NFS lacks them and a kill would still discard the pipe.
- **Cost:** A small pipe needs a file too. A second signal or a kill leaves the file behind. If the folder fills and the upload then fails too, up to 256 KiB that were read are lost, and `send` says so.
- **Test:** `test_a_pipe_that_outgrows_its_room_is_counted_or_kept_as_far_as_it_was_read` in `tests/client/test_pipes.py`.
