# C230: `hypersum.read` leaves a linked folder out of the sum

Status: open. Rank 2.

- **Found by** an independent tester of the cluster's core.
- **Promise:** `hypersum.read` takes a folder of the Graph Challenge's files (docs/python.md), and leaves no part of it out in silence ([C220](C220.md)).
- **How it showed:** A folder had a subfolder with a file of 1 packet, and a link to a folder with one of 2 packets. `read` gave 1 packet, and said nothing. So it does if the link leads nowhere, as when a disk isn't mounted. With the folder moved there, it gave 3.
- **Cause:** `_matrices_in` (`analysis/algebra/foreign.py`) looks at each entry with `lstat`, so a link to a folder is neither a matrix nor a folder. It is no side effect of C220's fix, since `Path.rglob` did the same.
- **Fix:** None yet. Refuse a link that leads to nothing, or to a folder that isn't read anyway, and name it. Or follow it, and read each real folder once.
- **Test:** `tests/finds/core/c230_read_leaves_a_linked_folder_out.py`.
