# P702: A plain rotation amid a mirror's interleaved copies loses packets

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 has it too, and release 0.7.0 is exact.
- **How it showed:** One real `tcpdump -C` wrote 70 files of a link that gave each packet three times, from four senders. `build` published 1,199,998 of its 1,200,000 packets, with no message. Other runs over the same files were exact, since it takes the later file of one rotation coming first. It takes no restart and no fault. A run with two copies was exact.
- **Promise:** Each packet counts exactly once (the brief), whatever the order of the files. [P525](P525.md) has a test that a rotation among the copies loses none.
- **Cause:** The two files touch in one microsecond, and two packets have copies on both sides. One is paired with its first copy, 7 µs earlier, and the other with one 3 µs earlier. `is_telling` in `plan/matching.py` knows a rotation by a median skew of over half the pairs' length, but takes that length from the upload's side alone. It is 3 µs in one file and 7 µs in the other.
- **Fix:** Pairs with different stamps are no overlap if the frames around them are mirrored, and the pairs share no more time than their median skew (`_may_be_copies`). Of 2,400 random rotations in either order, 57 had lost packets, and 5 still do.
- **First attempt:** Doubting every run of up to twice the spread of one frame's copies left only 3. But it refused three of the random mirrored restarts, and two more of 60 counted twice in `experiments.overlap_rules`.
- **Cost:** Behind a mirror, a real overlap that is as brief as that counts twice.
- **Still open:** Those 5 were written out of order, with copies of equal or nearly equal stamps on both sides. They are byte for byte a brief overlap, so no fix is left.
- **Test:** `test_a_rotation_amid_a_mirrors_interleaved_copies_loses_none` in `tests/client/test_rotating_writers.py`, with an expected failure.
