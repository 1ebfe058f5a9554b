# C230: `hypersum.read` leaves a linked folder out of the sum

- **Found by** an independent tester of the cluster's core.
- **Promise:** `hypersum.read` takes a folder of the Graph Challenge's files (docs/python.md), and leaves no part of it out in silence ([C220](C220.md)).
- **How it showed:** A folder had a subfolder with a file of 1 packet, and a link to a folder with one of 2 packets. `read` gave 1 packet, and said nothing. So it does if the link leads nowhere, as when a disk isn't mounted. With the folder moved there, it gave 3.
- **Cause:** `_matrices_in` (`analysis/algebra/foreign.py`) looked at each entry with `lstat`, so a link to a folder was neither a matrix nor a folder. It is no side effect of C220's fix, since `Path.rglob` did the same.
- **Fix:** A link to nothing, or to a folder outside, is refused by name. Following it could add another folder's packets just as silently, as with a link to `..`. The tester also saw that the copies in a hidden `.snapshot` folder counted again, so matrices in a hidden subfolder are refused too.
- **Cost:** Such folders must be named one by one. So must one with an editor's dangling lock link.
- **Test:** `test_a_folder_that_may_or_may_not_belong_to_a_sum_is_refused` in `tests/exports/test_foreign.py`.
