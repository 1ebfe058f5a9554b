# T98: a grown file that is compressed again under the same name can't be read back from a folder

- **Found by** an independent tester of the clients and connectors. It is a variant of [T23](T23.md).
- **How it showed:** `gzip -c live.pcap > a.pcap.gz` and `build` were run twice, while the capture grew. The matrix is right. `drill`, `packets` and `--window` then fail for good, with "it has changed since it was counted", though the file has every packet. Running `build` again, as the manual advises, doesn't help.
- **Cause:** `_adopt_beginnings` in `work/folder_intake.py` passes over an early reading that has the same path. That one is still read as the file's first so many bytes, which are no longer its own.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t98_recompressed_under_one_name.py`.
