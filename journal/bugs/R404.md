# R404: `hypersum.read` takes a part of a tar for all of it

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A tar has four matrices of 100 packets each. One byte of its second header is changed, or the file is cut there. `hypersum.read` returns 100 packets, with no error, warning or caveat.
- **Promise:** docs/python.md says that `read` gives the sum of a tar's matrices, and that failures raise `HypersumError`.
- **Cause:** `_add_tar` in `analysis/algebra/foreign.py` lists the members with `tarfile`, which takes a bad or missing header after the first for the archive's end.
- **Suggested fix:** After the last member, require the closing blocks of zeros, and nothing but zeros after them.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r404_read_takes_a_part_of_a_tar_for_all.py`.
