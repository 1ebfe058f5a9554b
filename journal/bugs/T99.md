# T99: a folder of 0.4.0 never finds a capture again that was moved or compressed before its migration

- **Found by** an independent tester of the clients and connectors. It is a variant of [T23](T23.md).
- **How it showed:** Release 0.4.0 built a folder, and the capture was then gzipped. `build` was run on it twice, as the manual advises. `drill` and `--tap` still fail, with "no longer where `build` read it", and the day keeps rule 1. The matrix is right. If the file is gzipped after the migration, `build` finds it again.
- **Cause:** `judge` in `plan/admission.py` takes an equal receipt of format 1 with nothing stored for one whose bytes were let go, so it isn't pointed at the new file. `_adopt_beginnings` in `work/folder_intake.py` passes over such receipts too.
- **Fix:** A receipt of format 1 that has a path is pointed at an equal file, as a cluster's is at new bytes, or at a longer one that begins with its content.
- **Not covered:** The day keeps the rule that first counted it, and says so. A converted copy doesn't stand in, since format 1 knew a capture only by its bytes.
- **Cost:** None.
- **Test:** `test_a_released_build_folder_finds_a_capture_that_was_compressed_before_it_was_opened` and the one after it, in `tests/releases/test_releases.py`.
