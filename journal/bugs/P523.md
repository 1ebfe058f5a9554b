# P523: Overlapping time slices of a dumpcap file with two interfaces are refused

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** `dumpcap -i A -i B` wrote a file, which `editcap -B` and `-A` cut into two slices with 0.1 s in common. `build` refused one, and the day lacked 3,038 of 12,000 packets. With 0, 1 or 2 s in common the count was right. Release 0.7.0 took that pair and counted 31 packets twice. It refuses one of the script's files too.
- **Promise:** A capture's time slices count their common packets once, and there is no limit to another order (docs/captures.md).
- **Cause:** By reading: dumpcap writes each interface's packets in turns, so packets from outside the common time lie between the common ones. `Side.unpaired` in `plan/matching.py` counts those as drops, since it excuses only times outside the file's own. So `is_whole` fails, and the files pass for shared.
- **Suggested fix:** Don't count a packet as dropped if its time is outside the other file's.
- **Fix:** Between two pairs, only a packet of the common time is a drop.
- **Test:** `test_time_slices_of_a_file_whose_interfaces_take_turns_count_once` in `tests/client/test_telling_writers_apart.py`.
