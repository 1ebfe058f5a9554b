# C130: `salvage` left out a lost capture whose leaves were sound

- **Found by** an independent tester of storage, as a lead, and shown by the developer who fixed it.
- **How it showed:** In the simulation, two captures of a day had lost all their copies, and one its leaves too. `salvage` left out both.
- **Cause:** A variant of [C97](C97.md). A round distrusts all leaves of a node that has lost one. It trusted those of missing captures again only if every one of them had its leaves.
- **Fix:** A salvage asks for each lost capture's leaves by themselves (`Runner._add`, in `control/running.py`). Other rounds need them all, and so still ask once.
- **Cost:** A salvage makes one call for each lost capture and node with its leaves.
- **Test:** `test_a_salvage_adds_a_lost_capture_by_its_leaves_though_another_has_lost_those_too`, in `tests/simulation/test_present_state.py`.
