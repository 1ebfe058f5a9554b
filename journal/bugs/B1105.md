# B1105: nodes went on reading the old home

- **Found by:** a tester of the operator's tools, before 0.11.0.
- **Showed:** After the home had moved and its old bucket refused the keys, questions about expired days failed and named the old bucket.
- **Cause:** A node asked for the home again only after an object was missing or damaged.
- **Fix:** It asks after any failure, and tries again if the home has changed.
- **Test:** `tests/site/test_moved_home.py`.
