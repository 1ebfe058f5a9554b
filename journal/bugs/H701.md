# H701: A salvage leaves out a sound file's packets, if a lost file had them too

- **Found by** an independent tester of the core. Release 0.7.0 refuses the second file.
- **How it showed:** A tap sent 20,000 packets from the middle of a capture, and then the whole capture of 30,000. The first file lost all its copies. `salvage` named it as lost, and said that `--so-far` reads the other file. That read 10,000 packets, though the disks had all 30,000 in a sound, acknowledged capture. An operator who exports that sum and gives the day up loses them for good. If the lost file is the whole one's beginning, all 30,000 are read.
  `status --windows` called the sound file included, with the range 0 to 29,999 and nothing under "counted elsewhere". Only its JSON has the `holes`, which no document names. That table is as silent about them without any loss.
- **Promise:** `salvage` lists the lost captures, and adds up the others (docs/recovery.md). Progress says exactly which packets are included (docs/architecture.md).
- **Cause:** A receipt's holes never change (`plan/overlaps.py`). `_share_out_around` in `work/gathering.py` gives a lost receipt's beginning to a longer copy, but leaves the holes that rest on it. `_print_progress` in `cli/status.py` doesn't print them.
- **Suggested fix:** Have a round fill the holes whose packets only lost receipts have, which would also let such a day be published. At the least, have `salvage` name each sound file that lacks packets, and print the holes under "counted elsewhere".
- **Test:** `tests/finds/core/h701_a_salvage_drops_packets_of_a_sound_file.py`.
