# C90: a file that fits cost captures if anything had it refused twice

- **Found by** a developer who read the fixes of [C80](C80.md) and [C84](C84.md).
- **How it showed:** In the simulation, a file with room to spare asked for room twice, as it does when another upload has taken that room for a moment. The oldest day lost its captures.
- **Cause:** `Wants.ask` took every second refusal for an error of its estimate, and made room for twice the size, and then for four times. Those two fixes each ruled out one other cause of a refusal.
- **Fix:** Room is made only for a file's true size. One that seems to fit and is refused again pauses for 15 s, `health` names it, and a watcher goes on with its other files.
- **Cost:** Where the estimate is too hopeful for good, the file waits until other files fill the disks, or an operator makes room. That was tried on 102 simulated clusters of 3 to 12 nodes, with even and uneven disks, and barely the room that the estimate demands. The file was taken at the first try on 101, and at the second on the other.
- **Test:** `test_a_file_that_seems_to_fit_and_is_refused_again_rests_and_costs_no_capture`, in `tests/placement/test_wants.py`.
