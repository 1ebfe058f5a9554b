# F14: a simulated node with a damaged label seemed older than its own disk

Status: fixed, in the test's stand-in.

- **Found by** a full run of CI. `test_a_flipped_bit_in_a_label_halts_nothing` failed every time since [Y1110](Y1110.md)'s fix.
- **How it showed:** The node waited for the operator's word, and stayed down.
- **Cause:** A damaged label loses the folder's date, so the node takes its clock's. Of two folders with one time of birth, the older is the replaced one. The simulation dates every word in 2096, so the catalog listed that date, and the node seemed 69 years older.
- **Fix:** That test dates the first words in the past. Its seed, steps and assertions are as before. `test_a_new_node_and_a_disk_with_a_damaged_label_need_no_word`, which has real folders, passed all along.
- **What is left:** A real node with a damaged label also waits if its clock is behind the listed date. Nothing then shows that it isn't the replaced twin, and its message names the command that settles it.
