# O602: A second S3 server takes no copies if its bucket has the home's name

- **Found by** an independent tester of the operator's tools. It came with the fix of [O307](O307.md). Release 0.7.0 copies to both.
- **How it showed:** Two jobs run `archive all --to s3://traffic/site1`, each with another `AWS_ENDPOINT_URL`. The second fails with "is not the archive that was there: check that it is mounted", and advises `--expire-here`. By the code, that would move the home, and make the first job fail instead.
- **Promise:** docs/archive.md says that "any other archive takes copies in the same way".
- **Cause:** `BucketObjects.place` in `archive/objects.py` leaves the server out, so `Expiry` takes the second archive for a home that has lost its id.
- **Fix:** A bucket's place includes `AWS_ENDPOINT_URL`.
- **Cost:** If the home's server gets another name, no day expires until one run has `--expire-here`. Each run says so.
- **Test:** `test_one_url_on_two_servers_is_two_places` in `tests/site/test_archive_home.py`.
