# P704: A duplicate under another name makes two listed taps pass for one

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 doesn't have it, since it came with the fix of [H604](H604.md).
- **How it showed:** The listed taps east and west saw one link, and their files had 3,000 packets in common. East's file was sent once more under west's name, as a wrong `--tap` does, and was "already counted". West's own file then lost its 3,000, so the day had 9,000 packets for 12,000.
  On another day both files had been counted, and were sent again from one backup folder. The second was refused, with the advice to delete the day, which was right as it stood.
- **Promise:** A capture that is sent again, also from another tap, counts once and changes nothing. The same packets in different captures of two listed taps count twice (docs/taps.md), and such files are never compared (docs/captures.md).
- **Cause:** `unnoted` in `plan/duplicates.py` and `Inquiry._collations` take every duplicate for the sender's own file. They don't ask whether the two files are credited to two listed taps.
- **Fix:** No duplicate of a listed tap's file is noted, and two duplicates are never read against each other.
- **Cost:** H604 stays open where the copy's name is a listed tap, since that has the very uploads of this case.
- **Test:** `tests/client/test_overlaps_under_other_names.py`.
