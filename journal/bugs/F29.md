# F29: two imports crossed the layers

Status: fixed.

- **Found by** the full CI, in which `test_a_folder_imports_none_above_it[control]` and `test_no_file_imports_a_test_file` of `tests/test_layers.py` failed each time.
- **Cause:** [G1301](G1301.md)'s fix had a restore import the coordinator's calls, and its test import another test file.
- **Fix:** What both need has moved to a lower folder, and to the tests' support.
