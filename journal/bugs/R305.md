# R305: `--by-service` drops links that pass `--min-packets`

- **Found by** an independent tester of the readers.
- **How it showed:** A scan of 1,000 ports was missing from `query` and `export`.
- **Cause:** Each service's row was judged by itself.
- **Fix:** Chunks are cut between links, and each link's sum is judged.
- **Cost:** One link's services are held in memory together.
- **Test:** `test_min_packets_judges_a_link_and_not_its_services` in `tests/measures/test_folders.py`.
