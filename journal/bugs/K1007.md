# K1007: a day expired into a bare mount point

- **Found by:** a review of the known issues of 0.10.0, with a script.
- **Showed:** The first run met a mount point with a marker file in it. The day left the cluster, and lay under the mount once the disk was back.
- **Cause:** An admin's first run made its archive the home, unless the folder was empty.
- **Fix:** Only `--expire-here` [makes a home](../archive-home.md#only-the-operators-word).
- **Test:** `test_only_the_operators_word_makes_a_home`, in `tests/site/test_archive_home.py`.
