# P4: whether a flood's file was counted depended on `--jobs`

- **Found by** an independent tester of captures and their compression.
- **How it showed:** `--jobs 4` counted 178,000 packets, and `--jobs 1` and a cluster refused the file.
- **Cause:** The limit on expansion went by the bytes read so far, and readers read ahead by different amounts.
- **Fix:** It goes by the whole file's size. A reader looks ahead as far as it must, up to 256 MiB, and a piece that can't tell has the file counted whole.
- **Cost:** A bomb is refused only after it has given 1 GiB and 500 times its size, which is the work that a file within the limit can cost too.
- **Test:** `test_a_flood_may_come_before_the_bytes_that_make_up_for_it` in `tests/capture/test_compression.py`.
