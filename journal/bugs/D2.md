# D2: a disk on which every sync failed passed for sound

- **Found by** a review of the code against the documents of POSIX and aiohttp.
- **How it showed:** `health` said ok, the node kept its slots, and a drain of another node never ended.
- **Cause:** The probe only wrote, which reaches no further than the page cache.
- **Fix:** The probe does all that a commit does, also in any folder where a commit has failed. A new blob whose folder can't be synced is removed.
- **Cost:** Two more syncs every 2 s on each node.
- **Test:** `test_a_disk_that_has_room_but_takes_no_blob_is_named_and_a_drain_ends`, in `tests/placement/test_bad_disks.py`, and `test_a_blob_whose_name_could_not_be_synced_is_no_copy`, in `tests/store/test_bad_disks.py`.
