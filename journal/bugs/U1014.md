# U1014: the advice for a `--group` table named `--labels`

- **Found by** an independent tester, on release 0.10.0.
- **How it showed:** `export` has no such option, and in `top` the refusal stayed.
- **Cause:** Both are read as files of labels, and the advice went by that.
- **Fix:** Only `--labels` is named. For the three options of groups the advice is the file with its choice.
- **Test:** `test_labels_get_the_same_refusals_and_choices` in `tests/analysis/test_lists.py`.
