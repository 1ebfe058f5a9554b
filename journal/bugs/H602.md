# H602: A lost early copy gets an overlapping file refused for good, though the finished file is kept

- **Found by** an independent tester of the core. Release 0.7.0 refuses every such overlap.
- **How it showed:** A file was sent while it grew, and every stored copy of that upload was lost. The finished file was sent, and the day could be published and rebuilt. A restarted writer's file, which overlapped both, was refused with "it shares packets", also after the rebuild. The day had 30,000 packets of 50,000. Without the loss, that file was taken.
- **Promise:** "If a file was sent both while it grew and when it was finished, losing the shorter one holds nothing up" (docs/recovery.md).
- **Cause:** `Inquiry.collations` asks for a reading of every receipt of that time. `collate` in `work/collating.py` refuses the upload if one of them is gone, even if a kept capture begins with all of that one.
- **Suggested fix:** Pass over a receipt whose packets all begin a kept capture of its tap, in the searches too, or read that capture in its place. A lost append and an expired early copy take the same path.
- **Test:** `tests/finds/core/h602_a_lost_early_copy_gets_the_next_file_refused.py`.
