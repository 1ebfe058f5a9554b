# T424: A later file pays for a recorder's lost first file, if the filler has the time of the recorder's start

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** Each file began with one record that had the time of the recorder's start. The watcher saw the first file in an outage, and it went unsent. After the second, longer file, the day was signed off with 86,310 of 89,311 packets and no caveat. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that a seen file which goes unsent holds its day, and that a first record with a wrong time doesn't make two files pass for one ([D309](D309.md)).
- **Cause:** The first file has no jump in time, so its head is the filler's alone. Each later head begins with that, and `Copy.covers` in `client/spool/unsent_files.py` took it for the same head, grown.
- **Fix:** Every head has the identities after the first packet, the second, the first jump and the hundred and first. Marking a head as final, as the tester suggested, would tell apart neither a short first file nor two files with no jump.
- **Cost:** A file that is seen while it is very short has up to four heads, each of which takes a place in the notes. A refused file's corrected copy needs `send --done` if it has the same first packet but differs at one of those places.
- **Test:** `test_no_later_file_pays_for_a_first_one_whose_filler_has_its_time` in `tests/client/test_stray_beginnings.py`.
