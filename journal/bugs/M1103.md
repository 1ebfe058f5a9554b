# M1103: A run by hand on an inner folder ends a tap's sign-offs

- **Found by** an independent tester.
- **How it showed:** The service watched the folder above it.
- **Cause:** A ledger reported only the folders that it was given.
- **Fix:** It also reports the tap's named folders within those. A run by hand on a folder above the service's still needs `tap retire --ledger`, since it may have had other files.
- **Test:** `test_a_watcher_takes_the_place_of_one_that_had_an_inner_folder` in `tests/client/test_several_watchers.py`.
