# P702: A plain rotation amid a mirror's interleaved copies loses packets

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 has it too, and release 0.7.0 is exact.
- **How it showed:** One real `tcpdump -C` wrote 70 files of a link that gave each packet three times, from four senders. `build` published 1,199,998 of its 1,200,000 packets, with no message. Other runs over the same files were exact, since it takes the later file of one rotation coming first. It takes no restart and no fault. A run with two copies was exact.
- **Promise:** Each packet counts exactly once (the brief), whatever the order of the files. [P525](P525.md) has a test that a rotation among the copies loses none.
- **Cause:** The two files touch in one microsecond, and two packets have copies on both sides. One is paired with its first copy, 7 µs earlier, and the other with one 3 µs earlier. `is_telling` in `plan/matching.py` knows a rotation by a median skew of over half the pairs' length, but takes that length from the upload's side alone. It is 3 µs in one file and 7 µs in the other.
- **Fix:** The rule of [P703](P703.md). Of 2,400 random rotations in either order, 57 had lost packets, and none does now.
- **Attempts before it:** Doubting every run of up to twice the spread of one frame's copies left 3. But it refused three of the random mirrored restarts, and two more of 60 counted twice in `experiments.overlap_rules`. Doubting only runs that share no more time than their median skew left 5, which were wrongly thought to have the bytes of a brief overlap.
- **Test:** `test_a_rotation_amid_a_mirrors_interleaved_copies_loses_none` in `tests/client/test_rotating_writers.py`.
