# J13: every machine held `ca.key` and the first admin token

- **Found by** a review of the project's own records.
- **How it showed:** Whoever took one machine could act as an admin and as any node, and the manual gave no way to replace the authority.
- **Cause:** One `cluster.toml` and one key serve all machines, so that a new one needs no further step.
- **Fix:** `cluster enroll` gives each machine a key with its role, and `cluster revoke` shuts a worker out. [machine-keys](../machine-keys.md) has the design and its limits.
- **Cost:** One more step for a new machine.
- **Test:** `tests/site/test_keys.py`.

Status: fixed
