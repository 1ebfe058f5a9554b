# H601: Packets that two overlapping writers date in different days count twice, or in neither day

- **Found by** an independent tester of the core. Release 0.7.0 refuses the overlapping file.
- **How it showed:** Two writers overlapped through midnight at 100,000 packets a second, and stamped each packet 20 µs apart. One rotated at midnight. The two days had 600,002 packets for 600,000. They were exact if it rotated a second later.
  With both files crossing midnight, the days were exact too. The first day was then deleted, and its files were sent again in the other order. The two days had 59,998 packets for 60,000.
- **Promise:** A tap's overlapping files count each packet once, in any order, also if each writer stamps its own (docs/captures.md).
- **Cause:** `holes_of` in `plan/overlaps.py` leaves out a common range if the other file has a receipt in the same day. It doesn't ask in which day the other file dates each packet. So a packet gets no hole if its pair's file ends before midnight. After a deletion, each day can leave a packet to the other.
- **Fix:** A `Common` notes the pairs that lie in different days, as its `crossings`. Such a packet is left out only if the other file's receipt in the other day adds its pair (`plan/crossings.py`).
- **Wrong guess:** That the receipts which were read for it need alone keep the note. After both days had been deleted and filled in turn, neither had it. So a day that is filled again copies it.
- **Cost:** An optional field in the receipts of such files. Overlaps that release 0.8.0 took have none, and are judged as before.
- **Still open:** If both writers rotate at midnight, the two files that have those packets have no day in common, and aren't compared. So it is with two appends that end and begin there. Comparing them would load the day before for each file that begins at midnight, and a rotation between a mirror's copies looks the same. That wasn't built.
- **Test:** `tests/client/test_overlaps_at_midnight.py`, whose last case is an expected failure.
- **Redefined, and not mended,** by [the rule that counts records](../counting-records.md): the frames still count twice, as two records. Its test has gone.
