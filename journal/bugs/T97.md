# T97: a watcher takes a container's local spool for a remote one

- **Found by** an independent tester of the clients and connectors. It is what [T80](T80.md) leaves when the path leads into another mount namespace.
- **How it showed:** Root watched `/proc/PID/root/spool`, on tmpfs. A closed file was not sent until a newer one came, and was never removed: "run as the file's owner, on a local file system". So the spool fills, and no open file is followed.
- **Cause:** `is_local` in `capture/writers.py` looks for the mount's id in its own `mountinfo`, which lacks another namespace's mounts.
- **Fix:** A mount that its own table lacks is looked for in other processes' tables, beginning where it was last found.
- **Cost:** One search of those tables for each such mount.
- **Test:** `test_two_containers_spools_with_one_path_are_both_sent_and_emptied`, in `tests/client/test_removal.py`.
