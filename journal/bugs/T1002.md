# T1002: A stopped watcher's folder holds only the files that it had seen

- **Found by** an independent tester.
- **How it showed:** A day was signed off with 86,400 of 172,800 packets.
- **Cause:** Only the ledger's records were asked about.
- **Fix:** Before a sign-off, the folders of each watcher that hasn't just listed them are listed in its place. See [positive-proof.md](../positive-proof.md).
- **Test:** The first four of `tests/client/test_several_watchers.py`.
