# R32: `verify --tap` reports a sound day as damaged once its captures have expired

Status: open. Rank 3, promise.

- Found by: an independent tester of the clients and connectors.
- Promise: READ-16: `--deep` says how many captures have expired.
- How it shows: After the captures and their leaves have gone, `verify DAY --deep --tap east` exits 1 with `ok: false` and `expired: 0`, and advises to restore the copies or rebuild the day. Without `--tap` the day is sound.
- Cause: `verify` in `analysis/query/verify.py` counts every `NotFound` among its `_FAULTS`, also the one with which a tap's sum says that its captures are no longer kept.
- Suggested fix: Let that error through as it is, or report the captures as expired, with no problem and no advice.
- Script: `tests/finds/readers/r32_verify_tap_calls_expiry_damage.py`.
