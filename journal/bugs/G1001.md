# G1001: a pinned link's findings changed after a visit to another view

- **Found by** an independent tester, on release 0.10.0.
- **How it showed:** An earlier day had gained a late file. After a click on an address and on the Hunt tab, the scan and its notice had gone, under the same version.
- **Cause:** Views without findings wrote only their own days' versions back into the link.
- **Fix:** They pass on the versions of the baseline that the link names.
- **Test:** `test_a_visit_to_another_view_keeps_the_earlier_days_too` in `tests/console/test_links.py`.
