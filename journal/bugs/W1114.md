# W1114: A cloned host signs for both

- **Found by** an independent tester.
- **How it showed:** Half a day was signed off.
- **Cause:** The clone had the state folder's random name, which was all that the cluster knew a ledger by.
- **Fix:** The host is part of that name. A clone with the same host name and machine id still passes for the same.
- **Test:** `test_a_host_with_a_copy_of_anothers_state_folder_signs_for_itself` in `tests/client/test_several_watchers.py`.
