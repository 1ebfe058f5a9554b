# T504: A hold is forgotten if its folder is given through a link of another name

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A watcher of `pcaps/` saw a file go unsent. To name the tap `east`, it was started again on a symbolic link of that name, and signed the day off with 86,370 of 89,370 packets and no caveat. With `--tap east` it holds the day. Release 0.7.0 has it too. In a separate run, a hold that 0.7.0 had noted under a relative path outlasted the upgrade, and was forgotten when the folder above was then watched from another working folder. Nothing had been sent from it by then.
- **Promise:** docs/taps.md says that after a change of folders or `--tap`, whatever held a sign-off in those folders still holds it, also if their paths are spelled otherwise. These are variants of [T421](T421.md) and [T422](T422.md).
- **Cause:** Both spellings have the same notes, and `join_holds` in `client/spool/holds.py` passes only other notes' debts through `_placed`. So the watcher's own keep their old tap, and their relative paths.
- **Fix:** A watcher's own debts follow the rule of [T501](T501.md) at each start. A debt holds its earlier tap as well as its new one, since the same notes may owe a sign-off for both.
- **Cost:** None beyond T501's.
- **Test:** `test_a_link_of_another_name_holds_the_day_under_both_names` and `test_a_hold_with_a_relative_path_is_found_from_the_folder_above` in `tests/client/test_joined_notes.py`.
