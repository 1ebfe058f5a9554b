# F17: a test exported to GraphBLAS on a Python that lacks it

Status: fixed, in the test.

- **Found by** a full run of CI. `test_a_file_has_all[grb]` in `tests/analysis/test_every_caveat.py` failed every time on Python 3.14.
- **Cause:** The GraphBLAS library has no wheels for that Python, and the export rightly says that it isn't installed. The test had only been run on 3.11.
- **Fix:** That case carries the same mark as the other tests of this format. It still runs on 3.11.
