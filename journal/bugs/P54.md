# P54: `verify --deep` calls an untouched capture of 0.4.0 damaged, if its day couldn't be mended

- **Found by** an independent tester of the fixes to taps and captures.
- **How it showed:** Release 0.4.0 had counted a false packet in a file's spoiled end. Another file of that day had gone, or can't be read today, so the migration kept the matrix. `verify --deep` then exits 1 for good: the first file "no longer counts as its receipt says: restore the copies, or rebuild the day". A folder can do neither.
- **Cause:** `_identified` in `work/migrating.py` gives the receipt today's segment, which has a packet fewer, and keeps its old hours. `require_same` in `work/gathering.py` expects as many packets under either rule.
- **Fix:** Such a capture is checked against its segment, which has today's count. The matrix keeps the packet that 0.4.0 counted.
- **Cost:** None.
- **Test:** `test_an_untouched_capture_is_sound_in_a_day_that_could_not_be_mended`, in `tests/releases/test_spoiled.py`.
