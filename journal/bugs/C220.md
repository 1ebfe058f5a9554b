# C220: `hypersum.read` left a folder that it couldn't list out of the sum

- **Found by** a developer, who looked for the mistake of [C201](C201.md) elsewhere.
- **How it showed:** A folder had two others in it, with Graph Challenge files of 1 and 2 packets. The reader had no right to the second. `read` gave a matrix of 1 packet, and said nothing.
- **Cause:** `Path.rglob` passes over a folder that it can't list.
- **Fix:** `_matrices_in` lists each folder itself, so `read` fails and names the folder. It passes over `lost+found`, which only root may read.
- **Cost:** A tree with a closed folder in it is refused, even if that holds no matrix. Name the other folders instead.
- **Test:** `test_a_folder_that_cannot_be_listed_is_not_left_out_of_a_sum`, in `tests/exports/test_foreign.py`.
