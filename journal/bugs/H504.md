# H504: A small merge of many rotations takes minutes to be acknowledged

- **Found by** an independent tester of the core. Release 0.7.0 refuses such a merge within seconds.
- **How it showed:** A tap had sent 287 of a day's 288 rotations, and then sent their merge. On four busy cores, 13 MB took 152 s, and 127 MB took 397 s. Each lost its work once to a read that timed out. As 7.5 MB of zstd, the larger had no answer after 400 s. The same 13 MB take 2 s if one file has the common packets. `send` gives up after `--timeout`, since the readings don't count as progress.
- **Promise:** Rotations count once with their merge (docs/captures.md), and `send` gives up only if an upload gets no further (docs/taps.md).
- **Cause:** `collate` in `work/collating.py` reads the upload again for each other file, one after another. Each reading decodes its piece from the start. It also hashes every packet there that is over an hour from the common time, since `_Reader` asks for those as possible strays. A new try keeps nothing.
- **Suggested fix:** Read each piece of the upload once for all the files that it meets, and tell the sender of the progress.
- **Fix:** Not enough yet. Packets in the hours that run into the common time are no longer hashed, but the script still has no answer after 30 s. Each other file still costs a decoding of the upload's piece, and most cost a search too.
  Each reading now counts as progress, so `send` no longer gives up on such a merge (`tests/upload/test_giving_up.py`). Reading the upload only once was not tried.
- **Test:** `tests/finds/core/h504_a_merge_of_many_rotations_takes_minutes.py`.
- **Ended** by [the rule that counts records](../counting-records.md): such a merge is refused in a second. `test_copies_and_merges.py` counts its readings.
