# O313: `cluster revoke` misses a key that a fast clock dated

- **Found by** an independent tester of the operator's tools.
- **How it showed:** With the enrolling clock five hours ahead, the command succeeded, and the worker went on serving.
- **Cause:** Only keys dated up to an hour ahead were revoked.
- **Fix:** The revocation reaches the date of each key that a node of the host has joined with, and the caller's clock up to the week by which clocks may differ. The command says from when a new key is taken. One case is left, and the command names it: no node has the host any more, and the key's date is still ahead of both the cluster's clock and the caller's. Nothing records that date.
- **Cost:** A key from a right clock is refused until the old key's date has passed.
- **Test:** `tests/simulation/test_revoking.py`.
- **Expected failure:** The last case of `test_every_key_so_far_is_refused`, in the same file.
