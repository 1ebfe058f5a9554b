# O313: `cluster revoke` missed a key that a fast clock dated

- **Found by** an independent tester of the operator's tools.
- **How it showed:** With the enrolling clock five hours ahead, the command succeeded, and the worker went on serving.
- **Cause:** Only keys dated up to an hour ahead were revoked.
- **Fix:** The revocation reaches the date of each key that a node of the host has joined with, and the caller's clock up to the week by which clocks may differ. The catalog keeps a key's date when its node moves to another host, or gets a key with an earlier date (`former-key/`). A refused node is told from when a new key is taken.
- **No fix is possible for the rest,** while keys are made without the cluster. That is a key which no catalog of 0.8.0 has seen, and whose date is still ahead of both the cluster's clock and the caller's. A key that a clock five hours fast made before the revocation must be refused. One that a right clock makes five hours after it must be taken. Their certificates say the same. The command names this case, and run on the enrolling machine it reaches that key too.
- **Cost:** A key from a right clock is refused until the old key's date has passed. Each replaced machine leaves one small record.
- **Test:** `tests/simulation/test_revoking.py`. The last case of `test_every_key_so_far_is_refused` is expected to fail.
