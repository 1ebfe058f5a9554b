# W1104: One run by hand ends a tap's sign-offs

- **Found by** an independent tester.
- **How it showed:** The service's command was run once as root, with another state folder.
- **Cause:** Two ledgers of one folder that had both reported twice were both waited for.
- **Fix:** One gives way to the other, unless it has reported a lost file.
- **Test:** `test_a_ledger_gives_way_to_one_with_all_its_folders_unless_it_knows_of_a_lost_file` and the next in `tests/client/test_several_watchers.py`.
