# P6: a capture and its `editcap` copy counted twice

Status: open in part. `test_a_rewritten_copy_of_a_files_beginning_counts_once` is expected to fail.

- **Found by** an independent tester of captures and their compression.
- **How it showed:** 38,815 and 40,000 packets for 20,000.
- **Cause:** The identity hashes what `editcap` rewrites: binary times, missing times, and big-endian NFLOG and pflog headers.
- **Fix:** The walk also finds the identity that the copy would have, and a day takes either for the other. Changing the identity itself would have made stored captures count again. Equal hours alone would have merged two taps on one link.
- **Not covered:** an original that was sent as appends or under rule 2, a copy of another length, and a copy of a copy in binary times. These still count twice.
- **Cost:** Such packets are hashed three times, and pcapng in binary times leaves the quick loop. A census has the new field `rewritten`.
- **Test:** `tests/build/test_copies.py`.
