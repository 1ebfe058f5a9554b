# C22: A file that is sent again is acknowledged and dropped, though its stored copies are damaged

Status: open. Rank 2, loss.

An independent tester of the cluster's core found it, from an earlier tester's lead.

- Promise: B1, CORE-5 and API-1. An acknowledged file is stored so that it outlasts any two machines, and the tap may delete it.
- Shows: one bit was flipped in each copy of an unpublished capture, and nothing had read them yet. The tap sent the file again, and got an acknowledgement as a duplicate. `rebuild` then found no copy of it.
  With the copies removed instead, the same upload healed the day. By the code, one damaged copy is enough to leave the newly acknowledged file with two.
- Cause: `NodePieces.on_has_blobs` (`node/recounting.py`) only opens the blobs. So `is_whole` says yes, `judge` keeps the old bytes, and the sound new ones are deleted as garbage.
- Suggested fix: have `is_whole` verify the copies. Or always let the new upload's bytes replace the old, since they have just been checked.
- Script: `tests/finds/core/c22_resend_of_damaged_capture_dropped.py`, 30 s. It showed in 3 runs of 3, and the control gave 0.
