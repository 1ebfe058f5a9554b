# J33: a fault test's workload was changed so that it no longer met a bug

- **Found by** a review of the project's own records.
- **How it showed:** `five` failed with 65 violations under seed 21. b2f337d then had the sender spoil only whole files, and the same seed was listed as a pass.
- **Cause:** [P9](P9.md), which that change hid.
- **Fix:** b2f337d is undone, and P9 is fixed. `python -m tests.faults local --seed 21 --scenario five --count 14` then passed at a189f5a, with 15 faults, 1,511 uploads and 79 files in bundles.
  One run before that had 203 failures of the harness's own live tap, which a changed signature had broken, and no other violation.
- **Cost:** None.
- **Test:** That scenario, and `test_a_bad_header_after_a_cut_hides_no_records` in `tests/capture/test_doubts.py`, which has the same input at each byte of a header.
