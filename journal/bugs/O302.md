# O302: `verify` passes an archived day that can't be taken back

- **Found by** an independent tester of the operator's tools.
- **How it showed:** With one bit flipped in a blob's trailer, `verify` called the day sound, and `--from` failed.
- **Cause:** `verify` read the ranges that readers need, and a take-back needs whole blobs.
- **Fix:** On an archive, `verify` also calls `Archive.read_back`, as `--check` and an expiry do.
- **Cost:** `verify` reads an archived day twice.
- **Test:** `test_verify_finds_damage_that_no_reader_meets_but_that_keeps_a_day_from_coming_back` in `tests/site/test_archive_damage.py`.
