# R19: `load()` dropped the caveats, and an empty list of ports selected every packet

- Found by: an independent tester of the readers and exports.
- How it showed: `caveats` was empty after `load()`, and `port=[]` gave all packets.
- Cause: Cells in memory had no caveats, and an empty list was taken for None.
- Fix: They carry their caveats, also from Parquet. An empty list is refused.
- Cost: None.
- Test: `test_caveats_outlast_loading_and_parquet` in `tests/exports/test_foreign.py`, and `test_an_empty_list_does_not_select_every_packet` in `tests/kept/test_refusals.py`.
