# R403: `hypersum.read` counts a linked matrix twice

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A folder has an export of 100 packets and the link `latest.grb` to it. If that is a hard link, `hypersum.read(folder).sum()` is 200. A tar of the folder gives 200 with either kind of link.
- **Promise:** docs/python.md says that a matrix counts once, however many links name it.
- **Cause:** `_distinct_matrices` in `analysis/algebra/foreign.py` tells files apart by their real paths, which differ for hard links. `_add_tar` reads every member that ends in `.grb`, and `extractfile` follows links.
- **Suggested fix:** Tell a folder's files apart by device and inode too. In a tar, resolve each link, and read each regular member once. Of members with one name, as `tar -u` leaves them, take the last.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r403_read_counts_a_linked_matrix_twice.py`.
