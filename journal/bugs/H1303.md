# H1303 to H1305: Three faults in the copy of a watcher's holds

Status: fixed, before any release.

An independent tester of the fix to [T1401](T1401.md) found them. In each, the state folder is lost. The last three tests of `tests/client/test_lost_state.py` show them.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| H1303 | An open file was cut shorter, and its day was signed off short | The copy wasn't written again as the file grew | It is written whenever a record differs |
| H1304 | The next watcher was given the folder above, and signed a short day off | It read only the copies of the folders that it was given | It takes those of inner folders too, and then removes them. A watcher of only an inner folder needs nothing, since the cluster goes on waiting for the old ledger |
| H1305 | Files that were sent and removed by hand held a whole day | `send` told only the ledger | It strikes them from the copies before it removes them |
