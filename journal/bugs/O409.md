# O409: `archive --check` can't mend a mended blob once the first damaged file has been removed

- **Found by** an independent tester of the operator's tools.
- **How it showed:** `--check` mends a blob, and its damaged file is removed. The copy in `mended/` is later damaged too. Each `--check` then exits 1 with "fails its checksum", though the cluster has the blob. By the code, the day can't expire either.
- **Promise:** docs/archive.md says that `--check` "replaces what is damaged or missing, while the cluster has the day".
- **Cause:** `_copy` in `archive/copying.py` passes `mends=False` for a blob that isn't in `days/`. `Archive.put_blob` then writes under the existing mended name, which is never replaced.
- **Fix:** `Archive.put_blob` gives a new name to any blob that has been mended before.
- **Cost:** None.
- **Test:** `test_a_mended_copy_is_mended_again_though_the_first_has_gone` in `tests/site/test_archive_damage.py`.
