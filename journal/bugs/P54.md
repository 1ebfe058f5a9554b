# P54: `verify --deep` calls an untouched capture of 0.4.0 damaged, if its day couldn't be mended

- **Found by** an independent tester of the fixes to taps and captures.
- **How it showed:** Release 0.4.0 had counted a false packet in a file's spoiled end. Another file of that day had gone, or can't be read today, so the migration kept the matrix. `verify --deep` then exits 1 for good: the first file "no longer counts as its receipt says: restore the copies, or rebuild the day". A folder can do neither.
- **Cause:** `_identified` in `work/migrating.py` gives the receipt today's segment, which has a packet fewer, and keeps its old hours. `require_same` in `work/gathering.py` expects as many packets under either rule.
- **Fix:** None yet.
- **Test:** `tests/finds/captures/p54_deep_verify_calls_an_old_capture_changed.py`.
