# R432: A finding's command reads a newer version than the finding

- **Found by** an independent tester of the fixes to analysts' answers, as a lead that a test then confirmed.
- **How it showed:** An open Python day was hunted after a late file. Its findings' commands had no `--version`. By reading, it was the same in a console's pinned range.
- **Cause:** Only a version that the selection named was repeated.
- **Fix:** A command names its day's version whenever that is superseded.
- **Cost:** None.
- **Test:** `test_a_finding_of_a_superseded_version_names_it_in_its_command` in `tests/analysis/test_one_version.py`.
