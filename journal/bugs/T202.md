# T202: a refused file doesn't hold its day once it is removed, if its first packet couldn't be read

- **Found by** an independent tester of the taps. It is a case that the fix of [T161](T161.md) leaves.
- **How it showed:** One bit was flipped in the header of a closed pcap. The watcher reported the refusal and held the day. The file was then removed, as a ring or a cleanup job does, and the watcher signed the day off with 1,000 of 2,000 packets. With the bit in a later record, it goes on holding the day. [Taps](../../docs/taps.md#what---watch-does) promises that a refused file holds its days "even once it is removed".
- **Cause:** `Sight.of` in `client/owed.py` gives such a file the time 0, as it gives an empty one. `Owed.note` makes no debt for a closed file with that time, so `note_refusal` has none to mark, and `look` would drop it. By reading, the same goes for an unsupported link type, for a holed file, and for an archive.
- **Fix:** `Owed.note_refusal` makes a debt for such a file. Once it has gone, it holds the days up to that of its last change, as it did while it was there. A file of its name settles it, compressed or not, unless that begins after this change, as a ring's next file does.
- **Cost:** Removing a stray file that was refused as a capture no longer frees those days, so they need `send --done`. A damaged file that goes before it has been refused still holds nothing.
- **Test:** `test_a_refused_file_without_a_first_packet_holds_its_day_until_it_is_corrected`, in `tests/client/test_lost_files.py`. The tester's script passes.
