# R404: `hypersum.read` takes a part of a tar for all of it

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A tar has four matrices of 100 packets each. One byte of its second header is changed, or the file is cut there. `hypersum.read` returns 100 packets, with no error, warning or caveat.
- **Promise:** docs/python.md says that `read` gives the sum of a tar's matrices, and that failures raise `HypersumError`.
- **Cause:** `_add_tar` in `analysis/algebra/foreign.py` lists the members with `tarfile`, which takes a bad or missing header after the first for the archive's end.
- **Fix:** Only zeros may follow the last member, and a tar with an export must have closing blocks. Requiring those of every tar was tried: `pcap2grb` writes none.
- **Cost:** A tar of `pcap2grb` that is cut exactly between members equals a shorter sound one, and is still read.
- **Test:** `tests/exports/test_links_and_tars.py`.
