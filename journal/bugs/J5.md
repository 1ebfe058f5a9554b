# J5: a damaged copy counts as sound until it is read, which can take days

Status: open in part.

- **Found by** a review of the project's own records.
- **How it showed:** Fault runs saw `health` overstate redundancy for 19 to 47 s on tiny disks. At the default rate, one pass of the scrub over a terabyte takes nearly six days.
- **Cause:** Audits go by names [and sizes](C59.md), and only reading a copy shows that its bytes have changed.
- **Fix:** Damage seldom comes alone, so each find starts a pass over its whole disk at a quarter of `repair_bytes_per_s`. That is about six times the default rate. A duplicate's stored copies are read before the new bytes are dropped ([C22](C22.md)).
- **What is left:** A disk's first damaged copy still counts until something reads it. No design can know of it sooner without reading more, which is what `scrub_bytes_per_s` sets.
  So `health` says with each "ok" how long ago a copy may last have been read, and `verify` says that it read one copy. That states the gap, and doesn't close it.
- **Cost:** A disk with damage is read at 12.5 MB/s until a pass finds no more.
- **Test:** `test_one_damaged_copy_has_the_rest_of_its_disk_read_at_once`, in `tests/placement/test_bad_disks.py`. `test_a_copy_that_has_rotted_unread_is_not_called_sound` there is expected to fail, and `test_health_says_no_copy_was_read_later_than_it_was` checks the stated time.
