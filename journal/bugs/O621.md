# O621: A `PUT` that is partly counted gets 422, and never 424

- **Found by** an independent tester of stray times.
- **How it showed:** A file of 3,000 packets has one more in an expired day. `PUT /v1/captures` answers 422, and the file's main day counts the 3,000. The message is right. Before d7aa55df, nothing of such a file was counted.
- **Promise:** docs/http-api.md says that after 422 nothing was counted, and that this case gets 424.
- **Cause:** `server/routes.py` raises a new `Refused` to add the file's name, and so loses the error's kind. `unless_stripped` in `server/requests.py` does the same.
- **Fix:** Both keep the error's kind. No other place on an upload's way loses it.
- **Cost:** None.
- **Test:** `tests/site/test_archive_home.py`.
