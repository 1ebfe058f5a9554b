# C305: A round with one of two zones away leaves a day's receipts in the other alone

- **Found by** an independent tester of the core.
- **How it showed:** Zone b was off while a day got a snapshot. It came back, and zone a lost its disks before the repair had ended. The day's receipts were lost, though all its files had been acknowledged in both zones.
- **Cause:** A snapshot was called weak only by the number of its copies. With three in one zone it passed for solid, so the receipts left the catalog, and the snapshot before was dropped.
- **Fix:** Bands and passes report their blobs' holders, and `Layout.were_solid` judges those, under the layouts of the round's start and end. `require_copies` asks for two zones too, so the next snapshot inherits the weakness.
- **Cost:** While only one zone is up, earlier snapshots stay, and a late file of a day with expired captures waits for its bytes.
- **Test:** `tests/simulation/test_one_zone_away.py`.
