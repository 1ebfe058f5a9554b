# J1306: the check of fstab misses two bare mount points, and refuses a sound disk

Status: fixed.

- **Found by** an independent tester of the fix for [N1203](N1203.md), before its release.
- **How it showed:** A new node started on a bare folder if `/etc/fstab` named its mount point through a link, or bound a bare mount point onto it. `cluster new-disk` wrote to one. And an unused line for `/mnt`, as cloud images have, stopped a node whose own disk was mounted at `/mnt/a`.
- **Cause:** The check compared the listed paths as text, and asked for every listed mount above the folder.
- **Fix:** It goes up from the folder to the first real mount, and on from that one's source if it is bound. Listed paths are resolved, except a server's. `new-disk` checks too. `node --check` still leaves the data folder alone.
- **Tests:** `test_no_node_starts_without_a_mount_that_its_machine_lists` and `test_a_node_leaves_a_bare_mount_point_of_its_fstab_untouched`.
