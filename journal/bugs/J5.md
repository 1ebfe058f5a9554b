# J5: a damaged copy counts as sound until it is read, which can take days

Status: closed. What is left is a stated limit (docs/architecture.md), since no fix is possible.

- **Found by** a review of the project's own records.
- **How it showed:** Fault runs saw `health` overstate redundancy for 19 to 47 s on tiny disks. At the default rate, one pass of the scrub over a terabyte takes nearly six days.
- **Cause:** Audits go by names [and sizes](C59.md), and only reading a copy shows that its bytes have changed.
- **Fix:** Damage seldom comes alone, so each find starts a pass over its whole disk at a quarter of `repair_bytes_per_s`. That is about six times the default rate. A duplicate's stored copies are read before the new bytes are dropped ([C22](C22.md)).
- **What is left:** A disk's first damaged copy still counts until something reads it. No design can know of it sooner without reading more, which is what `scrub_bytes_per_s` sets.
  So `health` says with each "ok" how long ago a copy may last have been read, and `verify` says that it read one copy. That states the gap, and doesn't close it.
  Closes no longer slow the scrub ([C191](C191.md)), and a pass that skipped a copy no longer counts ([C192](C192.md)).
- **Why no fix is possible:** Take two disks that differ in one bit of a block that hasn't been read since it changed. Every call but a read of that block gives the same result on both, so any program says the same of both.
  To be right about the damaged one, `health` must read every block at each call, or never call a copy sound. A terabyte takes over an hour at a hard disk's full speed, and the first block may rot before the last is read.
  A file's times would show a write by another program, but rot changes none. The checksums of btrfs and ZFS also speak only when a block is read. Reading each copy back after its write says nothing of later rot.
- **Cost:** A disk with damage is read at 12.5 MB/s until a pass finds no more.
- **Test:** `test_one_damaged_copy_has_the_rest_of_its_disk_read_at_once`, in `tests/placement/test_bad_disks.py`. `test_health_says_no_copy_was_read_later_than_it_was` there checks the stated time.
