# O601: A day that comes back from a second archive hides the home's bytes, and is called incomplete

- **Found by** an independent tester of the operator's tools. It is a variant of [O501](O501.md) and [O526](O526.md).
- **How it showed:** A second archive copies a version before its bytes are counted. The home copies it with them, and the day expires. It is taken back from the second archive, without bytes, and `--from HOME` then fails with "the cluster has other captures of this day". After the next `archive --to HOME`, the home's readers too are told that the day has no bytes or services, and that it "may be incomplete". They get that caveat even if the second archive missed only a later sign-off.
- **Promise:** docs/archive.md says that an archive keeps a version's bytes "even if the cluster loses its own", and that a day which is taken back stands in place of the life that it came from.
- **Cause:** `_as_taken` in `archive/copying.py` looks for the origin's very digest, and `Entry.covers` is false for a later entry of the same matrix. So both lives stand, and the newer wins the tie.
- **Fix:** A day that came back from its own cluster's entry counts, in each archive, as taken from that archive's latest entry of the same matrix (`with_latest_origin`). That entry's life is then hidden, and its bytes are kept. If it has a caveat that the cluster lacks, both lives still stand. `--from HOME` brings the bytes back, by the fix of O526.
- **Cost:** A run reads that entry once more.
- **Test:** `test_a_day_that_comes_back_from_a_second_archives_earlier_entry_hides_nothing_of_the_home` in `tests/site/test_archive_home.py`.
