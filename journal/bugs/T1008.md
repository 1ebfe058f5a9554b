# T1008: Damage that SQLite doesn't notice lifts a hold

- **Found by** an independent tester.
- **How it showed:** One flipped bit let a short day be signed off.
- **Cause:** Rows had no checksum, and the second copy was read only after an error.
- **Fix:** Each row has one, and a start takes from the copy each hold that no sound row speaks of.
- **Cost:** 17 bytes for each row.
- **Test:** `test_damage_that_sqlite_does_not_notice_lifts_no_hold` in `tests/client/test_lasting_holds.py`.
