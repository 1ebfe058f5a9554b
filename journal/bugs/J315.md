# J315: One lost tile of bytes counts as the loss of the day's matrix

- **Found by** the project's own records, and then an independent tester of the core.
- **How it showed:** A day with expired captures lost a tile of bytes. Its packets were whole, but `delete --captures` was refused, and `health` advised deleting the day.
- **Cause:** The audits didn't tell the blobs of packets from those of bytes and services.
- **Fix:** For a damaged day that can't be made again, `control/upkeep/lost_bytes.py` lists the packets' blobs. If none of those is lost, the passes go on from an earlier version whose later captures are kept. Failing that, `health` names `delete --captures`, which gives up only the bytes and services. That a large backlog's bytes can take over ten minutes is unchanged, but `health` now tells of five minutes without a step.
- **Cost:** One listing of such a day's tiles.
- **Test:** `test_a_lost_blob_of_bytes_costs_no_packets` in `tests/simulation/test_table_losses.py`. All four cases fail without `mend_bytes`.
