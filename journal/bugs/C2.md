# C2: `publish` succeeded although tiles of the version were lost

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Three nodes with a tile died. `publish` exited 0, and `export` failed.
- **Cause:** A round takes its base from memory, and reads no tile that gains no cells.
- **Fix:** Before a version is committed, the holders list the day's folder, and every blob must be seen at its size. Otherwise the day is added up from its leaves, or waits. `publish` of a published day makes the same check.
- **Cost:** One more round trip in each close, and a list from each holder. It was not measured on a large cluster.
- **Test:** `test_a_version_names_no_lost_blob` and `test_publish_of_a_published_day_returns_only_when_it_can_be_read`, in `tests/simulation/test_present_state.py`.
