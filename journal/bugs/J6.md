# J6: an emptied catalog served after 8 s

- **Found by** a review of the project's own records.
- **How it showed:** With the workers 20 s late, it took a file and published a second, smaller "version 1".
- **Cause:** A timer stood in for the knowledge that the cluster was new.
- **Fix:** An empty catalog serves only after `cluster found`, which works once for each `cluster init` ([false-catalogs](../false-catalogs.md)). `cluster up` founds its own once it has heard every node. The scripts' set-up now runs that command.
- **Cost:** One more step for a new site.
- **Test:** `test_an_emptied_catalog_answers_nothing_however_late_the_workers_come`, in `tests/simulation/test_absent_witnesses.py`, and `test_a_new_site_serves_once_it_is_founded_and_is_founded_only_once` in `tests/ops/test_false_catalogs.py`.
