# W1105: `--take-over` can't end another user's claim

- **Found by** an independent tester.
- **How it showed:** It failed with "Operation not permitted".
- **Cause:** The claims' folder is sticky, or anybody who may read the spool could end any claim.
- **Fix:** That stays so. The message now says to remove the file as that user or as root.
- **Test:** None.
