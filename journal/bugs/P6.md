# P6: a capture and its `editcap` copy counted twice

Status: open in part. `test_a_copy_of_a_rewritten_copy_counts_once` is expected to fail.

- **Found by** an independent tester of captures and their compression.
- **How it showed:** 38,815 and 40,000 packets for 20,000.
- **Cause:** The identity hashes what `editcap` rewrites: binary times, missing times, and big-endian NFLOG and pflog headers.
- **Fix:** The walk also finds the identity that the copy would have, and a day takes either for the other. Changing the identity itself would have made stored captures count again. Equal hours alone would have merged two taps on one link.
  A copy of another length is found by the first packet that it would have, and is then compared with the identities of the original's copy.
- **Not covered:** an original that was sent as appends or under rule 2, and a copy of a copy in binary times. These still count twice.
- **What failed:** `editcap` rounds binary times down anew in each generation, so no fixed number of identities covers them all. An identity without times would merge two taps on one link. An append would have to carry the second identity in its parent, which was not built.
- **Cost:** Such packets are hashed three times, and pcapng in binary times leaves the quick loop. A census has the new fields `rewritten` and `rewritten_head`.
- **Test:** `tests/build/test_copies.py`.
