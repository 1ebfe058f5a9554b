# H131: a coordinator went on answering for a moment after its disk had hung

- **Found by** the project's tests, in which the hung coordinator itself once named its disk.
- **How it showed:** `health` named the hung disk, and the status gave that same node as the coordinator. It resigned a tenth of a second later. No answer was wrong.
- **Cause:** A coordinator looks at its disk every half second, and took calls until that look, though they might never end.
- **Fix:** It takes no call once its disk counts as hung.
- **Cost:** None.
- **Test:** `test_it_answers_no_call_once_its_disk_hangs`, in `tests/simulation/test_hung_coordinator.py`.
