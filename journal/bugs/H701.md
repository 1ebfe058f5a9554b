# H701: A salvage leaves out a sound file's packets, if a lost file had them too

- **Found by** an independent tester of the core. Release 0.7.0 refuses the second file.
- **How it showed:** A tap sent 20,000 packets from the middle of a capture, and then the whole capture of 30,000. The first file lost all its copies. `salvage` named it as lost, and said that `--so-far` reads the other file. That read 10,000 packets, though the disks had all 30,000 in a sound, acknowledged capture. An operator who exports that sum and gives the day up loses them for good. If the lost file is the whole one's beginning, all 30,000 are read.
  `status --windows` called the sound file included, with the range 0 to 29,999 and nothing under "counted elsewhere". Only its JSON has the `holes`, which no document names. That table is as silent about them without any loss.
- **Promise:** `salvage` lists the lost captures, and adds up the others (docs/recovery.md). Progress says exactly which packets are included (docs/architecture.md).
- **Cause:** A receipt's holes never change (`plan/overlaps.py`). `_share_out_around` in `work/gathering.py` gives a lost receipt's beginning to a longer copy, but leaves the holes that rest on it. `_print_progress` in `cli/status.py` doesn't print them.
- **Fix:** In part. `salvage` names each sound file that lacks packets, with their number, and `status --windows` prints the holes.
- **Still open:** The sum lacks those packets. A salvage could count the sound file without the holes that rest on the lost one. But the round that heals the day adds the lost file to that sum, which would then count them twice. It would have to start afresh, and that fails if another lost capture is only in the sum, where today the day is healed. The other way is to give the healed receipt a hole, which changes what restores and archives rely on. Neither was built, and the second is left to try.
- **Test:** `tests/simulation/test_lost_overlaps.py`, with an expected failure.
- **Ended for new files** by [the rule that counts records](../counting-records.md). Holes that 0.8.0 or 0.9.0 stored still rest on other files.
