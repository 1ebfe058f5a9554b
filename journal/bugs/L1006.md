# L1006: a catalog of over 256 MiB couldn't be restored

Status: fixed. Rank 1.

- **Found by** a tester of 0.10.0, who backfilled 118 days of 1,920 files and then lost the catalog.
- **How it showed:** `cluster restore` said that the journal had a gap, though every disk was sound. After the `--without 1` that it advised, 15% of the packets were left. `cluster backup` timed out.
- **Cause:** A checkpoint was one blob, and was read in one call. A node answered a call for over 256 MiB with "not found", which the restore took for a missing blob. The catalog was so large because a day of under 2,000 files kept its receipts there until its captures expired.
- **Fix:** [Checkpoints and backups go in parts](../large-catalogs.md), and a long blob is read in stretches, which also rescues the journals that exist. A blob that is listed and can't be read is named, and `--without` lists every day that loses its record or a receipt. The catalog keeps at most 32 MiB of receipts that snapshots list.
- **The same mistake elsewhere:** A list of receipts was one read too, and now ends after 16 MiB. The catalog's note of what the journal lacks grew without a limit, and ended the term at 9 MiB. A member of etcd that checked its own copy read all of it into memory.
- **Tests:** `tests/simulation/test_large_catalogs.py`, `tests/records/test_catalog_parts.py` and `tests/ops/test_large_catalog.py`.
- **What the fix broke in the tests:** `test_a_stale_read_does_not_make_a_member_seem_damaged` mocked the call that read a whole member. `test_every_call_refuses_an_unknown_field_at_any_depth` had no values for the new calls' fields. Both failed every time. The seeded restores now also kill a coordinator while it adds receipts.
