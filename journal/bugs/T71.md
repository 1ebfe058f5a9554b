# T71: `send --remove-sent --done`, run again as it advises, exits 0 and leaves a tap unsigned in silence

- Found by: an independent tester of the clients and connectors.
- Promise: SEND-9. `--done` signs off for each tap, or else says why and exits 1. It is a variant of T27.
- How it showed: The first run sent and removed two taps' files, and signed nothing, since each had a half-made copy: "complete or remove it; then send again". East's was removed and west's completed. The same command then signed off west alone, said nothing of east, and exited 0.
- Cause: `_Batch.sign_off` in `client/sending.py` takes its taps from the files that it finds. A folder that an earlier run has emptied names none.
- Fix: `--done` names each folder that would be a tap's but has no captures, and says to give `--tap`. With `--remove-sent` that is a failure. It doesn't sign such a tap off by itself, since its files may never have arrived.
- Cost: `send --remove-sent --done` without `--tap` exits 1 beside an empty folder, as it already did if all were empty.
- Test: `test_done_names_a_tap_whose_folder_has_no_captures`, in `tests/client/test_sign_off.py`.
