# P525: A restart's overlap counts twice behind a mirror that gives each packet three times

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** A mirror of several ports gives each packet three or four times within 15 µs. A restarted writer stamps them 1 µs apart from the old one. `build` published 10,500 of 9,000 packets, with no message, though the overlap has 500 different frames. Of five such restarts of real tcpdumps, two were right and three left a whole file out of the day. Those that were looked into had about ten equal stamps, of which eight refuse a file. Release 0.7.0 counts twice too.
- **Promise:** An overlap counts once, and packets that a mirror repeats within it count each time (docs/captures.md). That page does ask for equal times if all the frames repeat, but its list of what counts twice names only frames that repeat as keepalives do.
- **Cause:** `Side.take` in `plan/matching.py` takes a frame that comes more than `MIRRORED` times for a flood's. With no rare frame, neither `is_telling` nor `are_shared` has any evidence.
- **Suggested fix:** Call a frame rare if all its copies lie in one short burst, however many they are.
- **Fix:** A frame that comes up to 16 times within 1 ms, and not all at one time, is no flood's. Beyond that it counts as one. Where a run has equal stamps, a copy from before it is no longer paired with one from after it, which lost packets in 10 of 66 slices amid six copies.
- **Still open:** If each writer stamps its own, an overlap that begins and ends amid one packet's copies can lose a few of them. Those files are byte for byte a mirror with fewer copies and a writer that stamps a little later, so no fix is left. Asking for one of each pair to lie in the common time didn't help, and made random slices count twice. `test_files_may_overlap_amid_a_mirrors_copies` has expected failures for it.
- **Test:** `test_an_overlap_behind_a_mirror_of_several_ports_counts_once` in `tests/client/test_rotating_writers.py`. The test after it shows that a rotation among the copies loses none.
- **Ended** by [the rule that counts records](../counting-records.md). `tests/client/test_scenes.py` and `test_copies_and_merges.py` replace its test.
