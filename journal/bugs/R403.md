# R403: `hypersum.read` counts a linked matrix twice

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A folder has an export of 100 packets and the link `latest.grb` to it. If that is a hard link, `hypersum.read(folder).sum()` is 200. A tar of the folder gives 200 with either kind of link.
- **Promise:** docs/python.md says that a matrix counts once, however many links name it.
- **Cause:** `_distinct_matrices` in `analysis/algebra/foreign.py` tells files apart by their real paths, which differ for hard links. `_add_tar` reads every member that ends in `.grb`, and `extractfile` follows links.
- **Fix:** A folder's files are told apart by inode, and a tar's by the member that their links lead to. Two different members of one name are refused, since an update and a further window look alike.
- **Cost:** That refusal.
- **Test:** `tests/exports/test_links_and_tars.py`.
