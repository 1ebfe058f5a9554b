# O706: A take-back that doesn't fit stops the uploads, and the days that would fit

- **Found by** an independent tester of the operator's tools.
- **How it showed:** `archive --from` is given more than the disks can hold. It fills them, and then holds its blobs while each write is tried again for 120 s. Meanwhile `health` is critical, and taps are told that "too many disks are full". Three nodes had room for two of six days. The run took four minutes and brought one day, and a second run had brought none after five. An archive of a year would stop the taps for hours. Nothing was lost.
- **Promise:** docs/archive.md says that "a day that fails holds up no other". docs/placement.md has an upload that doesn't fit give up its parts, so that it crowds no other out.
- **Cause:** `take_days_back` copies four days at once, and asks for no room first. `Cluster.put_blob` waits out status 507, while the lease keeps all that has been stored. By the code, no captures go early for a take-back, so a cluster that they keep full can't be mended until some are deleted by hand.
- **Suggested fix:** Add up a day's blobs first, and begin it only if it fits beside those under way. On status 507, fail the day and end its lease at once.
- **Test:** `tests/finds/operator/o706_a_take_back_that_does_not_fit_stops_the_uploads.py`.
