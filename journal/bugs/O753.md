# O753: A restore offers `--separate` for a file that it will refuse all the same

- **Found by** a developer, from an independent tester's lead.
- **How it showed:** Both histories follow one file, and one lets its captures go. The other's appends can't be compared, and the restore says that `--separate` counts them. It doesn't: the command fails again.
  The lead feared that the beginning then counts twice. It didn't on real programs, or in 600 random pairs of histories, since the refusal of [T308](T308.md) holds in a restore too.
- **Cause:** The restore offered `--separate` for every `MayRepeat`.
- **Fix:** A known common beginning raises `BeginsAlike`, for which it isn't offered. For a file of under 100 packets it may still be offered once in vain.
- **Test:** `test_no_word_is_asked_for_a_file_that_begins_like_a_gone_one` in `tests/client/test_restored_overlaps.py`.
