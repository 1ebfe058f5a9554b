# H601: Packets that two overlapping writers date in different days count twice, or in neither day

- **Found by** an independent tester of the core. Release 0.7.0 refuses the overlapping file.
- **How it showed:** Two writers overlapped through midnight at 100,000 packets a second, and stamped each packet 20 µs apart. One rotated at midnight. The two days had 600,002 packets for 600,000. They were exact if it rotated a second later.
  With both files crossing midnight, the days were exact too. The first day was then deleted, and its files were sent again in the other order. The two days had 59,998 packets for 60,000.
- **Promise:** A tap's overlapping files count each packet once, in any order, also if each writer stamps its own (docs/captures.md).
- **Cause:** `holes_of` in `plan/overlaps.py` leaves out a common range if the other file has a receipt in the same day. It doesn't ask in which day the other file dates each packet. So a packet gets no hole if its pair's file ends before midnight. After a deletion, each day can leave a packet to the other.
- **Suggested fix:** Note in the `Common` which pairs lie in different days. Leave such a packet out only if the other day's receipt adds it.
- **Test:** `tests/finds/core/h601_an_overlap_at_a_midnight_rotation_counts_twice.py` shows the double count.
