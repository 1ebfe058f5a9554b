# C801: moving data apart can make a capture go one file sooner

Status: fixed. What was left was chance in its test.

- **Found by** `test_uploads_get_the_room_that_they_would_have_had_and_then_go_on`. With its folders on ext4, the first capture went after 9 files, and after 10 with moving switched off. On tmpfs both runs took 12, with the same seed.
- **Cause:** The full disk had given back every moved copy, so the first guess was wrong. But moves make commits, and the journal keeps each commit's batch until they reach 4 MiB. It took a tenth of these small disks, and up to 10 kB more after moves. Over seven seeds, moving cost a file three times and never gained one.
- **Fix:** When the disks become crowded in a cluster whose nodes share machines, a checkpoint replaces the journal's batches, which then go as garbage before any capture does. Over ten seeds, moving now never cost a file. Both kinds of run take two to seven files more than before.
- **Not for every cluster:** There it would free at most 4 MiB or the catalog's size, for a checkpoint at every shortage. Eight simulated scenarios then had no full disks.
- **A second fault:** The file system changed the schedule, through the order in which `Blobs.inventory` listed a folder. It and `paths.listed` now sort. The same seed leaves the same bytes on ext4 and on tmpfs.
- **Tests:** The same, unchanged and without its mark, and two beside it for the journal and the order.
- **Limit:** The two runs still place the open day's tiles by chance, so their full disks differ by up to 2 kB either way, where a file takes 20.
- **Seen again** at 6c569324, as 9 files against 10, and gone with the next change of schedule. The full disk held the same bytes of captures, leaves, tiles and lists in both runs, and no moved copy. It differed by 100 bytes of checkpoint and by one batch of 739, and was 13 bytes over. After the checkpoint, the open day's record went to the journal twice in one run and once in the other, and no batch told of a move. A second checkpoint just before a capture goes would win that kilobyte, but not the tiles' chance, so neither the system nor the test has changed. About one schedule in twenty should fail so (projected from 1 kB in 20).
- **Seen a third time,** as 19 files against 20. The full disk again held no moved copy, and was 398 bytes over. The test compared two runs whose new tiles fall differently, in whole files, so it failed whenever that noise crossed a file's edge.
- **The test now** looks at one run, and counts bytes: when the first capture goes, no full disk may hold any copy that moving brought it, and one of them must have had some. It also keeps the comparison, with one file of slack, which two testers asked for. It fails if moved copies are never given back. The test beside it still checks the journal's batches.
- **With no slack:** `test_moving_apart_costs_not_one_file_if_what_falls_by_chance_takes_no_room` makes the same comparison on disks that don't charge for the new files' tiles and leaves, or for the journal. It passed for 15 seeds of 15. If moved copies are never given back, it fails for three of three, by 7 to 16 files.
- **Its neighbour,** `test_a_stripes_added_copies_are_all_given_back_before_a_capture_goes_early`, counted machines for a while, because a stalled swap of slots kept a second copy on one. That is [fixed](C180.md), and it counts nodes again. It passed for 19 seeds of 19, and fails for 4 of 18 without that fix.
