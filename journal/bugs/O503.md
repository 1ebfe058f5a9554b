# O503: After a roll-back, `archive --from` silently takes the smaller life, and refuses the larger

- **Found by** an independent tester of the operator's tools. It is a variant of [O311](O311.md). Release 0.7.0 has it too.
- **How it showed:** The archive has version 2, with 600 packets. The site goes back to disks with version 1, and a later run lets that expire, as the life `LIFE.1`. The archive's readers still get 600 packets. `archive DAY --from ARCHIVE` exits 0, and the cluster's readers get 300 with no caveat. `--from ARCHIVE#LIFE` is refused until the day has been given up.
- **Promise:** docs/archive.md says: "If the archive has several lives of a day, the address must choose one."
- **Cause:** `_chosen` in `archive/taking_back.py` weighs only the expired entry's own life, and those that were taken back from it. The life from which `_entry_for` branched is neither.
- **Fix:** The branches of the expired life, and their heirs, are choices too. One that lacks a file of the expired entry still needs `delete --give-up`, since the day's sign-offs rest on those files.
- **Cost:** After a roll-back, the address must name a life.
- **Test:** `test_after_going_back_the_address_chooses_the_life_of_an_expired_day` in `tests/site/test_expired_days.py`.
