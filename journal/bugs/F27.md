# F27: two simulated tests went by the phase of a timer

Status: fixed.

[E1301](E1301.md)'s fix made a failed read a few turns longer, and both tests then failed each time.

- **A day's failure named its remedy only part of the time.** With tiles and expired captures lost, a day's tries take turns at the two, and only the second failure says `archive --from`. The coordinator kept that reason through one kind of failure at the tiles, and not through the other. `test_an_expired_file_is_acknowledged_again_only_while_the_matrix_has_its_packets` looked at one moment. The reason is now kept through any failure at the tiles, and `test_a_day_whose_tries_take_turns_at_tiles_and_captures_always_names_the_remedy` looks 120 times. It fails without the fix.
- **A count of a close's fetched leaves took in the table's.** In `test_a_dead_gatherers_slices_go_to_its_twin`, a step of the table asks the dead node for a leaf twice a second, from before the close until it hears of that. One such read now fell 0.19 s into the close. The table's leaves are never pushed, so the tests of `test_stalls.py` now count only the links'.
