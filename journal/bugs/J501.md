# J501: Threads that each get every packet count once without `--separate`

- **Found by** a review of the fix of [T429](T429.md). Release 0.7.0 refuses the second file.
- **How it showed:** Two threads of one tap got the same packets within 50 µs. If their first packets differed, the common ones counted once, and nothing asked what was meant.
- **Cause:** Only files with the very same first packet were told from a restart.
- **Fix:** In part. Files that were stamped apart are refused if they begin together, if their names give two interfaces or threads, or once their writers have had the same packets from file to file for ten minutes, or for 12 files under two patterns of names. They are also refused once two patterns have each rotated twice beside the other, which takes the generated taps that were silently short from 158 of 200 to none. A run is now followed through rotations that both writers make at one packet. See [telling writers apart](../telling-writers-apart.md).
- **Still open:** The files before the refusal count once, and so may some after it: up to five under two patterns of names, and ten minutes' under one. Under one pattern, writers that rotate more often than every 10 s are never refused, since a run is followed through only 128 files (it was 12). The first files are byte for byte a restart with a long overlap, so no fix is left for those.
- **Cost:** A restart just after the old writer's rotation can be refused. So is a writer that is left running beside its successor for over ten minutes, once either rotates, or under another pattern of names while each rotates twice.
- **Tests:** `test_a_restart_does_not_last_from_file_to_file_but_slices_may` and the tests around it in `tests/client/test_telling_writers_apart.py`. The staggered case of `test_threads_that_each_get_every_packet_are_no_restart` in `tests/client/test_odd_overlaps.py` is expected to fail.
- **Ended** by [the rule that counts records](../counting-records.md). `tests/client/test_scenes.py` and `test_copies_and_merges.py` replace its test.
