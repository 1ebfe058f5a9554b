# O706: A take-back that doesn't fit stops the uploads, and the days that would fit

- **Found by** an independent tester of the operator's tools.
- **How it showed:** `archive --from` is given more than the disks can hold. It fills them, and then holds its blobs while each write is tried again for 120 s. Meanwhile `health` is critical, and taps are told that "too many disks are full". Three nodes had room for two of six days. The run took four minutes and brought one day, and a second run had brought none after five. An archive of a year would stop the taps for hours. Nothing was lost.
- **Promise:** docs/archive.md says that "a day that fails holds up no other". docs/placement.md has an upload that doesn't fit give up its parts, so that it crowds no other out.
- **Cause:** `take_days_back` copies four days at once, and asks for no room first. `Cluster.put_blob` waits out status 507, while the lease keeps all that has been stored. By the code, no captures go early for a take-back, so a cluster that they keep full can't be mended until some are deleted by hand.
- **Fix:** A day is begun only if it fits beside those under way, with all its copies and a quarter of the reserves to spare (`archive/room.py`). Otherwise it waits while holding nothing, and then fails. A day or a mending that fails ends its lease, so what it stored goes with the next audit.
- **Second fix:** The room was summed over the disks, so one large disk let a day begin that the others couldn't hold. It is now what fits with the copies on different nodes, machines and zones, among the nodes that take data. Writers pass over full slots, so no node's exact share is needed.
- **Not changed:** In a cluster of over nine nodes, room may be scattered so that no group that a writer tries has enough. That write is tried for 120 s as before. No captures go early for a take-back, so the message names `delete --captures`.
- **Cost:** A take-back reads the lists of tiles twice. One that would have fitted only in the last quarter of the reserves is now refused.
- **Tests:** `tests/site/test_room_for_days.py`. Uneven disks are tested on reports, and not on real nodes.
