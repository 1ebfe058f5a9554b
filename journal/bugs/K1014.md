# K1014: a repeated `delete` over HTTP took newer data

- **Found by:** the project's own review. It was a known issue of 0.10.0.
- **How it showed:** A `delete` without a stamp took effect, but timed out. The day was sent and published again, and the caller's repeat deleted that too.
- **Cause:** The node stamps such a call itself, so each try is a new one.
- **Fix:** It is refused once its day has been deleted and has had files again. To refuse every such call would have broken each script that deletes a day once.
- **Test:** `tests/cluster/test_bad_requests.py::test_a_repeated_delete_without_a_stamp_takes_no_newer_data`. The fault runs' client fetches a stamp when it is told to.
