# R410: A download hides a later upload to the same peer

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** An inside host gets 60,000 packets from an outside address in hour 3, and sends it 30,000 in hour 15. `hunt --all` lists only the inbound transfer, with the hours `[3]`. Without the download, the upload is reported.
- **Promise:** docs/hunting.md says that there is one finding for each incident, and that a transfer is reported from 5,000 packets in an hour.
- **Cause:** `transfers` in `analysis/hunt/transfers.py` makes one event of both directions of a link for the whole day. `_one` then keeps only the events of the strongest hour. [R406](R406.md) is the same mistake in another place.
- **Fix:** A link's events are one transfer if they go the same way in the same hours, or have the same peak. Any other is checked against its replies by itself. See [hunt-episodes](../hunt-episodes.md).
- **Cost:** A few more look-ups.
- **Test:** `tests/analysis/test_hunt_episodes.py`.
