# T98: a grown file that is compressed again under the same name can't be read back from a folder

- **Found by** an independent tester of the clients and connectors. It is a variant of [T23](T23.md).
- **How it showed:** `gzip -c live.pcap > a.pcap.gz` and `build` were run twice, while the capture grew. The matrix is right. `drill`, `packets` and `--window` then fail for good, with "it has changed since it was counted", though the file has every packet. Running `build` again, as the manual advises, doesn't help.
- **Cause:** `_adopt_beginnings` in `work/folder_intake.py` passes over an early reading that has the same path. That one is still read as the file's first so many bytes, which are no longer its own.
- **Fix:** The longest earlier reading of the same path is checked too. If the file no longer begins with its bytes, the earlier readings are found by their packets instead. The next `build` mends a folder that has the fault.
- **Cost:** A file that has grown since an earlier `build` is read once more, as far as it was then.
- **Test:** `test_a_grown_file_may_be_compressed_again_under_the_same_name`, in `tests/build/test_mishaps.py`.
