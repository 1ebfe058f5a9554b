# H29: with a small `tile_cells`, one file deposes one coordinator after another

Status: open. Rank 3, hang.

- **Found by** an independent tester of the fixes to requests and nodes.
- **Promise:** A round ends, and service goes on while a majority of control nodes is up. `tile_cells` is a documented setting, and takes any value from 1.
- **How it shows:** Three nodes of one core have `tile_cells` at 4,096. After one file of 1.2 million packets between random IPv6 addresses, the coordinator changes about every 7 s, and calls go unanswered. The day was still not published after 150 s. With the default it is published within 5 s.
- **Cause:** `Band.leaves` adds each sample by copying its leaf's whole tuple, so its time grows with the square of a leaf's samples, and a small `tile_cells` gives many. It runs on the event loop of the band's lead, which here is the coordinator. Five samples of that process's stack all found it there. The next coordinator starts the same round.
- **Suggested fix:** Gather each leaf's samples in a list, and make its tuple once.
- **Script:** `tests/finds/history/h29_small_tiles_depose_coordinators.py`.
