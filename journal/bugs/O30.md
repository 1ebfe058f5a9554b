# O30: an old catalog of 0.4.0 was restored as it was

- **Found by** an independent tester of the operator's tools.
- **How it showed:** One day had half of its packets, another was gone, and nothing was doubtful.
- **Cause:** Its members had been moved aside, so it passed for proven and was written to the journal. The restore then never looked at the old disks.
- **Fix:** It is proven against its old members first. See also [O16](O16.md). The rerun's copy of the script adds `--no-backup`.
- **Cost:** The upgrade begins only once enough nodes have been heard, as after any restart.
- **Test:** `test_one_that_went_backwards_writes_no_journal_and_is_completed_from_the_disks`, in `tests/releases/test_lost_catalogs.py`.
